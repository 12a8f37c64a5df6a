package cache

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/store/readpath"
)

// rangeState is what one loop knows about a range under one tag. The tag fixes the range's bounds
// and witnesses; its replicas and leader may change.
type rangeState struct {
	tag routing.Tag
	// lineage ends with tag. Entries under its other tags may be inherited.
	lineage []routing.Tag
	route   *wire.Route
	cell    uint32 // of route
	// witnesses is sorted by ID, so that ranges with the same set ask the same two. It is empty
	// for a range that is read through ReadIndex.
	witnesses []*witnessClient
	replicas  []*storeClient // learners excluded
	// leaderIndex is the replica to try first: the hinted leader, or the successor of one that failed.
	leaderIndex int

	// knownPosition is the highest applied position that a replica has reported under tag. It never
	// comes from a witness, whose positions may belong to entries that will not commit.
	knownPosition routing.Position
	// quorumLostAt is when a check first found no quorum, or 0 if the last one found a quorum.
	quorumLostAt time.Duration
	// localReplica is what localReader.findReplica has found through localReader, under route.
	localReader  *readpath.Reader
	localReplica *readpath.Replica
	// Until lagPenaltyEnd, no read waits for the replica in this process.
	lagPenaltyEnd time.Duration
	lateAnswer    lateAnswer
	// silentSince has, by method.Kind, when an operation was first late after the last answer, or 0.
	silentSince [method.KindWrite + 1]time.Duration
	// slowUntil is when the range no longer counts as one that answers with long gaps.
	slowUntil time.Duration
	// mismatchCount counts the errors since the last success that showed route to be wrong.
	mismatchCount int
	isUsed        bool // since the last sweep

	// The batches that this iteration is filling.
	openReads []*readBatch
	openWrite *writeBatch

	// These back the slices, if they are large enough, so that one prefetch covers them.
	witnessStorage  [routing.WitnessCount]*witnessClient
	replicaStorage  [3]*storeClient
	openReadStorage [2]*readBatch
}

func (s *rangeState) setRoute(route *wire.Route, r *router) {
	s.route, s.cell, s.replicas, s.witnesses, s.leaderIndex = route, route.Range.Cell, s.replicaStorage[:0], s.witnessStorage[:0], 0
	s.lineage, s.localReader, s.localReplica = routing.GetLineage(route.Range), nil, nil
	for _, replica := range route.Range.Replicas {
		if replica.Role == wire.ReplicaRole_REPLICA_ROLE_LEARNER {
			continue
		}
		if replica.Store.GetId() == route.LeaderStoreId {
			s.leaderIndex = len(s.replicas)
		}
		s.replicas = append(s.replicas, r.getStore(replica.Store))
	}
	if len(route.Range.Witnesses) == routing.WitnessCount {
		for _, witness := range route.Range.Witnesses {
			s.witnesses = append(s.witnesses, r.getWitness(witness))
		}
		slices.SortFunc(s.witnesses, func(a, b *witnessClient) int { return cmp.Compare(a.id, b.id) })
	}
}

// isDenied reports whether the replicas keep saying that this route is wrong, or cannot be reached.
func (s *rangeState) isDenied() bool { return s.mismatchCount >= len(s.replicas) }

// isOutdatedBy reports whether route has a later tag of the same range.
func (s *rangeState) isOutdatedBy(route *wire.Route) bool {
	return route.GetRange().GetRangeId() == s.tag.RangeID && route.GetRange().GetWitnessEpoch() > s.tag.WitnessEpoch
}

// recordPosition notes a position that a replica has applied under the tag.
func (s *rangeState) recordPosition(position routing.Position) {
	s.knownPosition = max(s.knownPosition, position)
}

// getScanReplicaIndex spreads scans over the replicas. Those with one start key go to one replica,
// so that the stores' page caches hold different data.
func (s *rangeState) getScanReplicaIndex(startKey []byte) int {
	return int(keys.Hash(startKey) >> 32 * uint64(len(s.replicas)) >> 32)
}

// pickReplica returns the first acceptable replica, starting at firstIndex, or nil.
func (s *rangeState) pickReplica(firstIndex int, isAcceptable func(*storeClient) bool) *storeClient {
	for offset := range s.replicas {
		if store := s.replicas[(firstIndex+offset)%len(s.replicas)]; isAcceptable(store) {
			return store
		}
	}
	return nil
}

// pickLeader returns the presumed leader, or, if that is unresponsive, a replica that can name its
// successor. It returns nil if no replica is responsive.
func (s *rangeState) pickLeader() *storeClient {
	return s.pickReplica(s.leaderIndex, func(store *storeClient) bool { return store.peer.CheckResponsiveness() })
}

// isUnreachable reports whether the leader that the route names, or most of the replicas, have not answered for minOutage.
func (s *rangeState) isUnreachable(minOutage time.Duration) bool {
	count := 0
	for _, store := range s.replicas {
		if store.peer.GetOutage() >= minOutage {
			if count++; store.id == s.route.LeaderStoreId {
				return true
			}
		}
	}
	return 2*count > len(s.replicas)
}

// checkMajority reports whether most replicas are responsive. Otherwise the route counts as denied until
// the next success, because the range may have left the cell and its old stores may be gone.
func (s *rangeState) checkMajority() bool {
	count := 0
	for _, store := range s.replicas {
		if store.peer.CheckResponsiveness() {
			count++
		}
	}
	if 2*count > len(s.replicas) {
		return true
	}
	s.mismatchCount = len(s.replicas)
	return false
}

// describeCutOff explains the lack of a responsive majority by the first failed connection, if any.
func (s *rangeState) describeCutOff() string {
	const summary = "the cache reaches no majority of the range's replicas"
	for _, store := range s.replicas {
		if err := store.peer.GetLastError(); err != nil {
			return summary + "; connection to " + store.peer.Address() + ": " + err.Error()
		}
	}
	return summary
}

// skipReplica makes pickLeader move on from store. A late error from another store changes nothing.
func (s *rangeState) skipReplica(store *storeClient) {
	if s.pickLeader() == store {
		s.leaderIndex = (slices.Index(s.replicas, store) + 1) % len(s.replicas)
	}
}
