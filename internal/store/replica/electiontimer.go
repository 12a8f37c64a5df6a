package replica

import (
	"math/rand/v2"

	"github.com/zephyrline/zephyr/internal/store/raft"
)

// A replica campaigns at once when its leader's store fails, and after a timeout when a leader whose
// store is live goes silent.
const (
	leaderTimeoutTicks = 30
	// retryTicks doubles with each failed campaign, up to maxRetryDoublings times.
	retryTicks        = 3
	maxRetryDoublings = 4
	// transferVoteTicks replaces retryTicks during a transfer. Its one candidate cannot split the
	// vote, so on a busy store an early retry would only start the election over.
	transferVoteTicks = 10
	// transferWaitTicks ends before the leader proposes again. A later campaign would depose it, and
	// then lose for lack of its entries.
	transferWaitTicks = raft.QuorumTicks / 2
	// A vote is synced by its candidate and then by the voter, and each may first wait for a running sync.
	syncsPerElection = 4
	// maxVoteProtectionTicks outlasts two syncs of a position holder whose disk does not count as stalled.
	maxVoteProtectionTicks = 50
)

type electionCause uint8

const (
	causeFailover electionCause = iota
	// causeSplit means that the replica is the first candidate of a new range.
	causeSplit
	// causeTransfer means that the replica is the candidate of a transfer, or was asked to vote for it.
	causeTransfer
)

// electionTimer decides when a replica that does not lead campaigns. A new leader resets it to the zero value.
type electionTimer struct {
	ticksLeft    int
	failureCount int
	cause        electionCause
	// protectionTicksLeft is positive while the replica's vote waits for the store's position holders.
	protectionTicksLeft int
	// evidenceRequesters has a bit for each index in the descriptor whose replica has asked for evidence.
	evidenceRequesters uint32
	// isLeaderQuiescent means that the leader has announced the end of its heartbeats.
	isLeaderQuiescent bool
	// hasIgnoredCandidate means that a vote request has arrived since the leader's last message.
	hasIgnoredCandidate bool
	transfer            *pendingTransfer
}

// pendingTransfer is a MsgTimeoutNow that waits until the replica has the leader's log and has applied
// commitIndex, so that it wins and can take writes at once.
type pendingTransfer struct {
	request     raft.Message
	commitIndex uint64
	ticksLeft   int
}

// setTimeout lets the timer expire after ticks, plus a jitter of less than as many.
func (t *electionTimer) setTimeout(ticks int, random *rand.Rand) {
	t.ticksLeft = ticks + random.IntN(ticks)
}

// getRetryTicks returns the timeout of a replica that knows no leader.
func (t *electionTimer) getRetryTicks() int {
	if t.cause == causeTransfer {
		return transferVoteTicks
	}
	return retryTicks << min(t.failureCount, maxRetryDoublings)
}

// recordVote notes that the replica's vote in its current term is synced, or later that it is protected.
func (t *electionTimer) recordVote(isUnprotected bool) {
	if t.protectionTicksLeft = 0; isUnprotected {
		t.protectionTicksLeft = maxVoteProtectionTicks
	}
}

// tickTimeout reports whether the replica must campaign. A campaign would end an election that only waits for
// position holders, and the other votes take about as long as the replica's own. So that wait extends the timeout.
func (t *electionTimer) tickTimeout(canProtect func() bool) (isExpired bool) {
	if t.protectionTicksLeft > 0 && canProtect() {
		t.protectionTicksLeft--
		t.ticksLeft++
		return false
	}
	t.ticksLeft--
	if t.ticksLeft > 0 {
		return false
	}
	t.cause = causeFailover
	return true
}

// tickTransfer drops a pending transfer after transferWaitTicks.
func (t *electionTimer) tickTransfer() {
	if t.transfer == nil {
		return
	}
	t.transfer.ticksLeft--
	if t.transfer.ticksLeft == 0 {
		t.transfer = nil
	}
}
