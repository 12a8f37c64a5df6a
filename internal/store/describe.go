package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

const describedReplicasPerPage = 1000

// handleDescribe answers from local state alone, so that it works when no range has a quorum.
func (s *Store) handleDescribe(c call, query *wire.Describe) {
	identity := s.config.Identity.Get()
	description := &wire.StoreDescription{
		Store: s.self, Cell: s.config.Node.Cell, Name: s.config.Node.Name,
		ControllerAddresses: s.link.GetControllerAddresses(),
		Incarnation:         identity.Incarnation, Machine: s.config.Node.Machine, Zone: s.config.Node.Zone, ClusterVersion: s.config.Identity.GetClusterVersion().Encode(),
		Settings: identity.Settings, SystemEpochs: s.controllers.epochs, EpochFence: identity.EpochFence,
		LastIssuedId: s.peers.GetLastIssuedID(), PositionHolders: s.recovery.ListHolders(), WitnessAddresses: identity.WitnessAddresses,
	}
	for index, r := range s.replicas.listFrom(query.GetStartKey(), describedReplicasPerPage+1) {
		if index == describedReplicasPerPage {
			description.NextKey = r.GetDescriptor().StartKey
		} else {
			description.Replicas = append(description.Replicas, r.GetRoute())
		}
	}
	systemStart, systemEnd := keys.GetSystemSpan(description.Cell)
	var recordPrefixes [][]byte
	for _, prefix := range query.GetRecordPrefixes() {
		recordPrefixes = append(recordPrefixes, slices.Concat(systemStart, []byte(prefix)))
	}
	s.workers.Run(func() error {
		source, err := s.machine.NewReader(storage.Span{Start: systemStart, End: systemEnd})
		if err != nil {
			return err
		}
		defer source.Close()
		for _, prefix := range recordPrefixes {
			if err := source.ScanRaw(prefix, keys.GetPrefixEnd(prefix), func(key, value []byte) {
				record := &wire.SystemRecord{Key: slices.Clone(key[len(systemStart):]), Value: slices.Clone(value)}
				description.Records = append(description.Records, record)
			}); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		if err != nil {
			s.logger.Warn("cannot read the records of the system range", "error", err)
		}
		c.Reply(&wire.Message{Body: &wire.Message_StoreDescription{StoreDescription: description}})
	})
}
