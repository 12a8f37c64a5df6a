package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// This file connects the store and its replicas to package staging.

// snapshotRequestInterval is how often a replica that lacks the files of an import asks for a snapshot.
const snapshotRequestInterval = 250 * time.Millisecond

// stagingHost implements staging.Host.
type stagingHost struct {
	replicas *replicaSet
	calls    *rpc.Pool
	disk     *diskMonitor
}

func (h stagingHost) FindDescriptor(rangeID uint64) *wire.Descriptor {
	if r := h.replicas.get(rangeID); r != nil {
		return r.GetDescriptor()
	}
	return nil
}

func (h stagingHost) RequestGenerationEnd(d *wire.Descriptor, generation uint64) {
	request := &wire.StoreRequest{RangeId: d.RangeId, Operation: &wire.StoreRequest_Import{Import: &wire.Import{Generation: generation}}}
	for _, member := range d.Replicas {
		h.calls.GetMember(member.Store).Send(wrapStoreRequest(request))
	}
}

func (h stagingHost) IsDiskFull() bool { return h.disk.isFull }

func (h stagingHost) IsReplaying() bool { return h.replicas.isReplaying() }

// awaitSnapshot replaces the state of a replica that lacks the files of its next entry.
func (m *replicaLifecycle) awaitSnapshot(r *localReplica) {
	if m.workers.IsHalted() || r.IsStopped() {
		return
	}
	if !r.NeedsSnapshot() || !m.receiver.IsReceivingRange(r.GetRangeID()) {
		r.execute(r.RequestSnapshot())
		m.reporter.markChanged(r.GetRangeID())
		m.replicas.changed.Signal() // It now counts as idle.
	}
	if r.leader != nil {
		if successor := r.leader.ChooseSuccessor(0); successor != nil {
			r.execute(r.leader.TransferTo(successor))
		}
	}
	m.loop.After(snapshotRequestInterval, func() { m.awaitSnapshot(r) })
}
