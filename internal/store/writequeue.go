package store

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

type indexedProposal struct {
	*proposal
	index uint64
}

// writeQueue holds a leader's writes from admission until they are applied.
type writeQueue struct {
	pending []*writeBatch
	// proposals is in log order.
	proposals   []indexedProposal
	isScheduled bool
	// pauseEnd is set by startMove.
	pauseEnd time.Duration
	// pipeline bounds runningCost, the cost of pending and proposals, by the rate at which the quorum applies them.
	pipeline    admission.CommitPipeline
	runningCost int
	// These back the slices, if they are large enough.
	pendingStorage  [2]*writeBatch
	proposalStorage [2]indexedProposal
}

// checkFullness reports whether the range may admit no further write. It takes at most as much as it leaves of the store's
// freeCost, so that a range that cannot commit blocks no other.
func (q *writeQueue) checkFullness(freeCost int, now time.Duration) bool {
	return q.pipeline.CheckFullness(q.runningCost, now) || q.runningCost >= freeCost
}

// releaseMemory requires that the queue is empty.
func (q *writeQueue) releaseMemory() {
	q.pendingStorage, q.proposalStorage = [2]*writeBatch{}, [2]indexedProposal{}
	q.pending, q.proposals = q.pendingStorage[:0], q.proposalStorage[:0]
}

// findProposal returns the writes that this leader proposed at index, or nil.
func (q *writeQueue) findProposal(index uint64) *proposal {
	for _, entry := range q.proposals {
		if entry.index == index {
			return entry.proposal
		}
	}
	return nil
}
