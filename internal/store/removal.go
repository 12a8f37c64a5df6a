package store

import (
	"math"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// destroyTimeout is how long a removal waits for a busy replica. The notice is repeated.
const destroyTimeout = time.Second

func (s *Store) sendRemovalNotice(storeID, replicaID uint32, d *wire.Descriptor) {
	s.peers.SendNotice(storeID, &wire.RaftMessage{RangeId: d.RangeId, To: replicaID, RemovedBy: d})
}

// handleRemove destroys the replica if evidence proves it obsolete.
func (r *replica) handleRemove(c call, evidence *wire.Descriptor) {
	if evidence == nil || !routing.IsReplicaObsolete(r.descriptor(), r.store.self.Id, evidence) {
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "the given descriptor does not prove the replica of range %d obsolete", r.getRangeID())
		return
	}
	r.destroyWhenIdle(r.getTombstone(evidence))
	c.Reply(&wire.Message{})
}

// getTombstone returns the highest replica ID that is dead once successor replaces r.
func (r *replica) getTombstone(successor *wire.Descriptor) uint32 {
	if successor.RangeId != r.getRangeID() {
		return math.MaxUint32
	}
	return r.id
}

// destroyWhenIdle first lets the replica apply what it knows to be committed: that may be a split
// whose new ranges still belong on this store, and whose votes are already in the log.
func (r *replica) destroyWhenIdle(tombstone uint32) {
	r.store.pollUntil(r.store.loop.Now()+destroyTimeout, func() bool {
		if r.isStopped {
			return true
		}
		if !r.isIdle() || r.getAbsorber() != nil {
			return false
		}
		r.destroy(tombstone)
		return true
	}, func() {})
}

// destroyIfRemoved destroys a replica whose own applied descriptor does not list it.
func (r *replica) destroyIfRemoved() {
	if d := r.descriptor(); routing.FindReplica(d, r.id) == nil {
		r.destroy(d.NextReplicaId - 1)
	}
}

func (r *replica) destroy(tombstone uint32) {
	s, d := r.store, r.descriptor()
	r.stop()
	s.workers.MustRun("destroy a replica", func() error {
		batch := s.machine.NewBatch()
		batch.DestroyRange(d, tombstone, true)
		return batch.Commit()
	}, func() {
		s.forgetReplica(r, tombstone)
	})
}
