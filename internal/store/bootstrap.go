package store

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// bootstrapper founds a cell, and starts the replicas at a boot.
type bootstrapper struct {
	*resources
	identity  *identityKeeper
	lifecycle *replicaLifecycle
	fail      func(err error)

	// hasQuarantinedData is that of datadir.Data at boot.
	hasQuarantinedData bool
}

func (b *bootstrapper) handleProbe(c call) {
	identity := b.config.Identity.Get()
	c.Reply(&wire.Message{Body: &wire.Message_ProbeResponse{ProbeResponse: &wire.ProbeResponse{
		Address: b.self.Address, Cell: identity.Cell, Incarnation: identity.Incarnation,
		ClusterId: identity.ClusterId, Bootstrap: identity.Bootstrap, HasQuarantinedData: b.hasQuarantinedData,
		SupportedVersion: clusterversion.Latest.Encode(), ClusterVersion: b.config.Identity.GetClusterVersion().Encode(),
	}}})
}

func (b *bootstrapper) handleBootstrap(c call, bootstrap *wire.Bootstrap) {
	identity := proto.CloneOf(b.config.Identity.Get())
	index := slices.Index(bootstrap.GetIncarnations(), identity.Incarnation)
	switch {
	case identity.Bootstrap != nil && identity.Bootstrap.EqualVT(bootstrap):
		c.Reply(&wire.Message{})
		return
	case identity.NodeId != 0:
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "store %s already belongs to cluster %016x", b.self.Address, identity.ClusterId)
		return
	case b.config.ClusterID != 0 && b.config.ClusterID != bootstrap.GetClusterId():
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "store %s has --cluster-id %016x, and the cell would belong to cluster %016x",
			b.self.Address, b.config.ClusterID, bootstrap.GetClusterId())
		return
	case index < 0:
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "the data directory of store %s is not the one that was probed", b.self.Address)
		return
	case len(bootstrap.Stores) < replica.MinVoterCount || len(bootstrap.Stores) != len(bootstrap.Incarnations):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "a cell needs at least %d founding stores, got %d", replica.MinVoterCount, len(bootstrap.Stores))
		return
	case bootstrap.Cell != identity.Cell:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "store %s is in cell %d, not %d", b.self.Address, identity.Cell, bootstrap.Cell)
		return
	}
	identity.ClusterId, identity.NodeId, identity.Bootstrap = bootstrap.ClusterId, bootstrap.Stores[index].Id, bootstrap
	identity.FormatVersion = max(identity.FormatVersion, bootstrap.ClusterVersion)
	for _, founder := range bootstrap.Stores {
		identity.ControllerAddresses = append(identity.ControllerAddresses, founder.Address)
	}
	if err := b.config.Identity.Save(identity); err != nil {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "save the identity of store %s: %v", b.self.Address, err)
		return
	}
	b.identity.adoptIdentity()
	b.identity.publishClusterVersion()
	b.createFoundingRanges()
	c.Reply(&wire.Message{})
}

// openReplicas starts the replicas that were found on disk.
func (b *bootstrapper) openReplicas(ranges []*wire.RangeState) {
	for _, rangeState := range ranges {
		b.identity.adoptClusterVersion(clusterversion.GetRangeVersion(rangeState.Range)) // The identity file may be an older copy.
		b.lifecycle.addReplica(rangeState, nil, recovery.VoteConstraint{})
	}
	b.createFoundingRanges()
}

// createFoundingRanges creates the ranges of the store's bootstrap record that have never been
// flushed. It runs at every boot, so the identity file alone makes a bootstrap durable.
func (b *bootstrapper) createFoundingRanges() {
	bootstrap := b.config.Identity.Get().Bootstrap
	if bootstrap == nil {
		return
	}
	for _, d := range routing.GetFoundingDescriptors(bootstrap) {
		if b.replicas.get(d.RangeId) != nil || b.replicas.tombstones[d.RangeId] != 0 {
			continue
		}
		rangeState, err := b.writeFoundingState(d, bootstrap)
		if err != nil {
			b.fail(fmt.Errorf("create range %d: %w", d.RangeId, err))
			return
		}
		b.lifecycle.addReplica(rangeState, nil, recovery.VoteConstraint{})
	}
}

// writeFoundingState stores the bootstrap record under the start key of a system range, where a
// controller on any store finds it.
func (b *bootstrapper) writeFoundingState(d *wire.Descriptor, bootstrap *wire.Bootstrap) (*wire.RangeState, error) {
	var records []*wire.SystemRecord
	if routing.IsSystem(d) {
		record, err := bootstrap.MarshalVT()
		if err != nil {
			return nil, err
		}
		records = append(records, &wire.SystemRecord{Value: record})
	}
	return writeInitialState(b.machine, d, records)
}

// writeInitialState creates a range that has only records.
func writeInitialState(machine *apply.StateMachine, d *wire.Descriptor, records []*wire.SystemRecord) (*wire.RangeState, error) {
	command := &wire.Command{WitnessEpoch: d.WitnessEpoch}
	for _, record := range records {
		command.Writes = append(command.Writes, &wire.Write{Key: slices.Concat(d.StartKey, record.Key), Body: record.Value})
	}
	batch := machine.NewBatch()
	empty := &wire.RangeState{Range: d}
	batch.CreateRange(empty)
	outcome, err := batch.Apply(empty, routing.InitialPosition, command, nil, false)
	if err != nil {
		return nil, err
	}
	return outcome.State, batch.Commit()
}
