package store

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

func (s *Store) handleProbe(c call) {
	identity := s.config.Identity.Get()
	c.Reply(&wire.Message{Body: &wire.Message_ProbeResponse{ProbeResponse: &wire.ProbeResponse{
		Address: s.self.Address, Cell: identity.Cell, Incarnation: identity.Incarnation,
		ClusterId: identity.ClusterId, Bootstrap: identity.Bootstrap, HasQuarantinedData: s.hasQuarantinedData,
		SupportedVersion: clusterversion.Latest.Encode(), ClusterVersion: s.config.Identity.GetClusterVersion().Encode(),
	}}})
}

func (s *Store) handleBootstrap(c call, bootstrap *wire.Bootstrap) {
	identity := proto.CloneOf(s.config.Identity.Get())
	index := slices.Index(bootstrap.GetIncarnations(), identity.Incarnation)
	switch {
	case identity.Bootstrap != nil && identity.Bootstrap.EqualVT(bootstrap):
		c.Reply(&wire.Message{})
		return
	case identity.NodeId != 0:
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "store %s already belongs to cluster %016x", s.self.Address, identity.ClusterId)
		return
	case s.config.ClusterID != 0 && s.config.ClusterID != bootstrap.GetClusterId():
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "store %s has --cluster-id %016x, and the cell would belong to cluster %016x",
			s.self.Address, s.config.ClusterID, bootstrap.GetClusterId())
		return
	case index < 0:
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "the data directory of store %s is not the one that was probed", s.self.Address)
		return
	case len(bootstrap.Stores) < replica.MinVoterCount || len(bootstrap.Stores) != len(bootstrap.Incarnations):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "a cell needs at least %d founding stores, got %d", replica.MinVoterCount, len(bootstrap.Stores))
		return
	case bootstrap.Cell != identity.Cell:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "store %s is in cell %d, not %d", s.self.Address, identity.Cell, bootstrap.Cell)
		return
	}
	identity.ClusterId, identity.NodeId, identity.Bootstrap = bootstrap.ClusterId, bootstrap.Stores[index].Id, bootstrap
	identity.FormatVersion = max(identity.FormatVersion, bootstrap.ClusterVersion)
	for _, founder := range bootstrap.Stores {
		identity.ControllerAddresses = append(identity.ControllerAddresses, founder.Address)
	}
	if err := s.config.Identity.Save(identity); err != nil {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "save the identity of store %s: %v", s.self.Address, err)
		return
	}
	s.adoptIdentity()
	s.publishClusterVersion()
	s.createFoundingRanges()
	c.Reply(&wire.Message{})
}

// openReplicas starts the replicas that were found on disk.
func (s *Store) openReplicas(ranges []*wire.RangeState) {
	for _, rangeState := range ranges {
		s.adoptClusterVersion(clusterversion.GetRangeVersion(rangeState.Range)) // The identity file may be an older copy.
		s.addReplica(rangeState, nil, recovery.VoteConstraint{})
	}
	s.createFoundingRanges()
}

// createFoundingRanges creates the ranges of the store's bootstrap record that have never been
// flushed. It runs at every boot, so the identity file alone makes a bootstrap durable.
func (s *Store) createFoundingRanges() {
	bootstrap := s.config.Identity.Get().Bootstrap
	if bootstrap == nil {
		return
	}
	for _, d := range routing.GetFoundingDescriptors(bootstrap) {
		if s.replicas.get(d.RangeId) != nil || s.replicas.tombstones[d.RangeId] != 0 {
			continue
		}
		rangeState, err := s.writeFoundingState(d, bootstrap)
		if err != nil {
			s.fail(fmt.Errorf("create range %d: %w", d.RangeId, err))
			return
		}
		s.addReplica(rangeState, nil, recovery.VoteConstraint{})
	}
}

// writeFoundingState stores the bootstrap record under the start key of a system range, where a
// controller on any store finds it.
func (s *Store) writeFoundingState(d *wire.Descriptor, bootstrap *wire.Bootstrap) (*wire.RangeState, error) {
	var records []*wire.SystemRecord
	if routing.IsSystem(d) {
		record, err := bootstrap.MarshalVT()
		if err != nil {
			return nil, err
		}
		records = append(records, &wire.SystemRecord{Value: record})
	}
	return s.writeInitialState(d, records)
}

// writeInitialState creates a range that has only records.
func (s *Store) writeInitialState(d *wire.Descriptor, records []*wire.SystemRecord) (*wire.RangeState, error) {
	command := &wire.Command{WitnessEpoch: d.WitnessEpoch}
	for _, record := range records {
		command.Writes = append(command.Writes, &wire.Write{Key: slices.Concat(d.StartKey, record.Key), Body: record.Value})
	}
	batch := s.machine.NewBatch()
	empty := &wire.RangeState{Range: d}
	batch.CreateRange(empty)
	outcome, err := batch.Apply(empty, routing.InitialPosition, command, nil, false)
	if err != nil {
		return nil, err
	}
	return outcome.State, batch.Commit()
}
