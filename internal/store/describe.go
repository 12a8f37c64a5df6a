package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
)

const describedReplicasPerPage = 1000

// handleDescribe answers from local state alone, so that it works when no range has a quorum.
func (q *requestDispatcher) handleDescribe(c call, query *wire.Describe) {
	identity := q.config.Identity.Get()
	description := &wire.StoreDescription{
		Store: q.self, Cell: q.config.Node.Cell, Name: q.config.Node.Name,
		ControllerAddresses: q.link.GetControllerAddresses(),
		Incarnation:         identity.Incarnation, Machine: q.config.Node.Machine, Zone: q.config.Node.Zone, ClusterVersion: q.config.Identity.GetClusterVersion().Encode(),
		Settings: identity.Settings, SystemEpochs: q.controllers.epochs, EpochFence: identity.EpochFence,
		LastIssuedId: q.peers.GetLastIssuedID(), PositionHolders: q.recovery.ListHolders(), WitnessAddresses: identity.WitnessAddresses,
		LivePeers: q.peers.ListLivePeers(), ReachesController: q.link.ReachesController(), RootRange: identity.RootRange,
		HearsRoot: q.loop.Now() < q.controllers.rootHeardUntil, IsReplaying: q.replicas.isReplaying(),
		KnownAddresses: slices.Concat(q.config.JoinAddresses, identity.Bootstrap.GetJoinAddresses(), q.link.ListKnownStores(), q.controllers.searchingAddresses),
	}
	for index, r := range q.replicas.listFrom(query.GetStartKey(), describedReplicasPerPage+1) {
		if index == describedReplicasPerPage {
			description.NextKey = r.GetDescriptor().StartKey
			break
		}
		description.Replicas = append(description.Replicas, r.GetRoute())
		if r.IsStopped() || r.NeedsSnapshot() || routing.IsSystem(r.GetDescriptor()) && q.hasDamagedKeys(r) {
			description.StoppedRangeIds = append(description.StoppedRangeIds, r.GetDescriptor().RangeId)
		}
	}
	systemStart, systemEnd := keys.GetSystemSpan(description.Cell)
	var recordPrefixes [][]byte
	for _, prefix := range query.GetRecordPrefixes() {
		recordPrefixes = append(recordPrefixes, slices.Concat(systemStart, []byte(prefix)))
	}
	q.workers.Run(func() error {
		source, err := q.machine.NewReader(storage.Span{Start: systemStart, End: systemEnd})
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
			q.logger.Warn("cannot read the records of the system range", "error", err)
		}
		c.Reply(&wire.Message{Body: &wire.Message_StoreDescription{StoreDescription: description}})
	})
}
