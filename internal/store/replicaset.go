package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/google/btree"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// busyReplicaTimeout is how long an operation waits for a replica that is applying entries or has an
// admin entry in flight. Either takes a few round trips.
const busyReplicaTimeout = time.Second

// replicaSet indexes the local replicas. No two of them share a key.
type replicaSet struct {
	byID  intmap.Map[*localReplica]
	byKey *btree.BTreeG[replicaItem]
	// tombstones holds, per range, the highest replica ID that this store has destroyed.
	tombstones map[uint64]uint32
	// recoveredLogs holds the logs that were found at boot and have no replica yet. Replaying a
	// split that was not flushed creates such a replica, and so does a snapshot.
	recoveredLogs map[raftlog.GroupID]*raftlog.Recovered
	// replaying holds the replicas that may not have reached their replayIndex.
	replaying []*localReplica
	// reserved has the spans that a worker is replacing or deleting. No snapshot may install into them.
	reserved []*wire.Descriptor
	// changed is signaled when a replica is added, removed or stopped, has applied entries or computed a
	// checksum, when its leadership or a member's liveness changes, and when a reservation ends.
	changed *event.Condition
}

type replicaItem struct {
	startKey []byte
	replica  *localReplica
}

func newReplicaSet(loop event.Loop, tombstones map[uint64]uint32, logs map[raftlog.GroupID]*raftlog.Recovered) *replicaSet {
	return &replicaSet{
		byKey: btree.NewG(16, func(a, b replicaItem) bool {
			return bytes.Compare(a.startKey, b.startKey) < 0
		}),
		tombstones: tombstones, recoveredLogs: logs, changed: event.NewCondition(loop),
	}
}

func (s *replicaSet) get(rangeID uint64) *localReplica { return s.byID.Get(rangeID) }

// getAndPrefetch is get for a caller that is about to use several fields.
func (s *replicaSet) getAndPrefetch(rangeID uint64) *localReplica {
	r := s.byID.Get(rangeID)
	if r != nil {
		r.prefetch()
	}
	return r
}

func (s *replicaSet) add(r *localReplica) {
	s.byID.Set(r.GetRangeID(), r)
	s.byKey.ReplaceOrInsert(replicaItem{r.GetDescriptor().StartKey, r})
	s.changed.Signal()
}

func (s *replicaSet) remove(r *localReplica, tombstone uint32) {
	s.byID.Set(r.GetRangeID(), nil)
	s.byKey.Delete(replicaItem{startKey: r.GetDescriptor().StartKey})
	if tombstone > s.tombstones[r.GetRangeID()] {
		s.tombstones[r.GetRangeID()] = tombstone
	}
	s.changed.Signal()
}

func (s *replicaSet) reserve(span *wire.Descriptor) { s.reserved = append(s.reserved, span) }

func (s *replicaSet) endReservation(span *wire.Descriptor) {
	s.reserved = slices.DeleteFunc(s.reserved, func(other *wire.Descriptor) bool { return other == span })
	s.changed.Signal()
}

// isReserved reports whether any key of span is reserved.
func (s *replicaSet) isReserved(span *wire.Descriptor) bool {
	return slices.ContainsFunc(s.reserved, func(other *wire.Descriptor) bool { return routing.IsOverlapping(other, span) })
}

// list returns all replicas in key order.
func (s *replicaSet) list() []*localReplica { return s.listFrom(nil, s.byID.Len()) }

// listFrom returns up to limit replicas that start at or after startKey.
func (s *replicaSet) listFrom(startKey []byte, limit int) []*localReplica {
	replicas := make([]*localReplica, 0, min(limit, s.byID.Len()))
	s.byKey.AscendGreaterOrEqual(replicaItem{startKey: startKey}, func(item replicaItem) bool {
		replicas = append(replicas, item.replica)
		return len(replicas) < limit
	})
	return replicas
}

func (s *replicaSet) findByKey(key []byte) (found *localReplica) {
	s.byKey.DescendLessOrEqual(replicaItem{startKey: key}, func(item replicaItem) bool {
		if routing.ContainsKey(item.replica.GetDescriptor(), key) {
			found = item.replica
		}
		return false
	})
	return found
}

// findBefore returns the last replica that starts before key, or nil.
func (s *replicaSet) findBefore(key []byte) (found *localReplica) {
	s.byKey.DescendLessOrEqual(replicaItem{startKey: key}, func(item replicaItem) bool {
		if bytes.Compare(item.startKey, key) < 0 {
			found = item.replica
		}
		return found == nil
	})
	return found
}

// findRouteBefore is findBefore for the replica's route.
func (s *replicaSet) findRouteBefore(key []byte) *wire.Route {
	if r := s.findBefore(key); r != nil {
		return r.GetRoute()
	}
	return nil
}

// findOverlapping returns the replicas that share a key with d.
func (s *replicaSet) findOverlapping(d *wire.Descriptor) (found []*localReplica) {
	start := d.StartKey
	if first := s.findByKey(start); first != nil {
		start = first.GetDescriptor().StartKey
	}
	s.byKey.AscendRange(replicaItem{startKey: start}, replicaItem{startKey: d.EndKey}, func(item replicaItem) bool {
		found = append(found, item.replica)
		return true
	})
	return found
}

// redirect refuses the call with what the store knows about rangeID and the ranges of storageKeys.
func (s *replicaSet) redirect(c call, code wire.Code, rangeID uint64, storageKeys ...[]byte) {
	const maxRoutes = 16
	failure := &wire.Error{Code: code, Message: "the store has no replica that matches the request"}
	if code == wire.Code_CODE_NOT_LEADER {
		failure.Message = "the store does not lead the range"
	}
	addRoute := func(r *localReplica) {
		for _, route := range failure.Routes {
			if route.Range == r.GetDescriptor() {
				return
			}
		}
		if len(failure.Routes) < maxRoutes {
			failure.Routes = append(failure.Routes, r.GetRoute())
		}
	}
	if r := s.get(rangeID); r != nil {
		addRoute(r)
	}
	for _, key := range storageKeys {
		if r := s.findByKey(key); r != nil {
			addRoute(r)
		}
	}
	c.Reply(rpc.WrapError(failure))
}
