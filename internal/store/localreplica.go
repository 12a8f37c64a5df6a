package store

import (
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/readpath"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// localReplica is a replica together with what the components of its store keep about it. They share
// one allocation, so that an event costs few CPU cache misses.
type localReplica struct {
	replica.Replica
	executor executor
	// leader is set from the action StartLeadership to the action EndLeadership.
	leader *leadership
	// lastWrite numbers the log batch that holds the newest entry, term or vote of this replica.
	lastWrite uint64
	// replayIndex is the commit index of the log that was recovered at boot.
	replayIndex uint64
	apply       applyQueue
	// published is what the readers of all loops know of the replica.
	published    *readpath.Replica
	checksum     *checksumResult
	survivorScan *survivorScan
	// isReadable repeats that of published, whose memory other CPUs hold.
	isReadable bool
	// isTicking records membership in the scheduler's list.
	isTicking bool
	// lacksKeys repeats that of the state. See discardOutdatedKeys.
	lacksKeys bool
}

// executor carries out the actions of replicas.
type executor func(r *localReplica, actions replica.Actions)

// execute carries out the result of an event of r.
func (r *localReplica) execute(actions replica.Actions) { r.executor(r, actions) }

func (r *localReplica) setReadable(isReadable bool) {
	if isReadable != r.isReadable {
		r.isReadable = isReadable
		r.published.SetReadable(isReadable)
	}
}

func (r *localReplica) stop() { r.execute(r.Stop()) }

func (r *localReplica) getGroupID() raftlog.GroupID {
	return raftlog.GroupID{RangeID: r.GetRangeID(), ReplicaID: r.GetID()}
}

func (r *localReplica) hasWaitingRequests() bool {
	return r.published.HasWaitingReads() || r.leader != nil && (len(r.leader.writes.pending) > 0 || len(r.leader.readIndex.waiting) > 0)
}
