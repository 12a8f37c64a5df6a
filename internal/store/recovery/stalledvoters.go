package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// A store whose disk hangs answers from its memory, and takes no part in Raft. Its answer is as true as
// any other. But it cannot pass on a log that only it has, or end a replay, so then it is as good as silent.

// isStalled reports whether store answers, and has been live for no store for Config.SkipTicks.
func (c *Manager) isStalled(store *wire.Member) bool {
	s := c.findSource(store)
	return s != nil && s.hasAnswered && !s.isFailing && !c.IsLost(store) && c.config.CountDownTicks(store.Id) >= c.config.SkipTicks
}

// evaluateAnswers is evaluate, with the stalled voters timed out if the range would otherwise wait for them.
func (c *Manager) evaluateAnswers(answers answerList) evaluationResult {
	complete := evaluate(answers, c.getVoterState)
	if !slices.ContainsFunc(complete.voters, c.isStalled) {
		return complete
	}
	skipping := evaluate(answers, func(store *wire.Member) storeState {
		if c.isStalled(store) {
			return storeTimedOut
		}
		return c.getVoterState(store)
	})
	if complete.constraint.IsAdmitted && complete.constraint.Floor <= max(skipping.constraint.Floor, routing.Position(answers[0].LastPosition)) {
		return complete
	}
	return skipping
}

// listStalledWaits returns the stalled voters that the witnesses do not let the replica skip.
func (attempt *RecoveryAttempt) listStalledWaits() (waits []Wait) {
	for _, store := range attempt.timedOut {
		if attempt.blockingReason != "" && attempt.manager.isStalled(store) {
			waits = append(waits, Wait{Store: store, BlockingReason: attempt.blockingReason + "; the store runs but takes no part in Raft, so stop it first"})
		}
	}
	return waits
}
