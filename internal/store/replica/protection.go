package replica

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// This file decides which messages wait for the store's position holders. Package recovery describes the protocol.

// ProtectionDelay is how long an entry that a quorum has synced waits for the other voters, before its leader asks
// for protected acknowledgements. It may wait twice as long. Those cost another round trip and fsync.
const ProtectionDelay = 4 * time.Millisecond

// unprotectedTicks separates the attempts of a leader that cannot protect an entry to hand off its range.
const unprotectedTicks = 10

// protectionTimer runs while an entry waits for every voter.
type protectionTimer struct {
	isRunning bool
	// awaitedIndex is the index that was waiting at the last timeout, or 0.
	awaitedIndex uint64
}

// HandleUnprotectedSync takes the message of an [AwaitSync] action, which a rollback could still take back unnoticed.
func (r *Replica) HandleUnprotectedSync(message *raft.Message) Actions {
	isVote := message.Type == raft.MsgVoteResponse
	if !message.IsRejection && (isVote || message.Type == raft.MsgAppendResponse || message.Type == raft.MsgSynced) {
		if isVote || message.NeedsProtection {
			r.outbox.add(AwaitProtection{*message})
		}
		message.IsUnprotected = true
	}
	return r.HandleSynced(message)
}

// canWinElection reports whether the store's own vote would count.
func (r *Replica) canWinElection() bool { return r.env.CanProtect() || r.areAllVotersLive() }

func (l *Leader) startProtectionTimer() {
	if !l.protection.isRunning && l.replica.raft.GetUnprotectedIndex() != 0 {
		l.protection = protectionTimer{isRunning: true}
		l.replica.outbox.add(SetProtectionTimer{})
	}
}

// HandleProtectionTimer follows a [SetProtectionTimer] action.
func (l *Leader) HandleProtectionTimer() Actions {
	r := l.replica
	if l.HasEnded() {
		return r.getActions()
	}
	if index := l.protection.awaitedIndex; index > r.log.Commit && !r.raft.IsDurable(index) {
		r.raft.RequestProtection()
	}
	index := r.raft.GetUnprotectedIndex()
	if l.protection = (protectionTimer{isRunning: index != 0, awaitedIndex: index}); l.protection.isRunning {
		r.outbox.add(SetProtectionTimer{})
	}
	return r.getActions()
}

// hasVoterWithoutHolders reports whether a live voter would need evidence from all others after a boot.
func (r *Replica) hasVoterWithoutHolders() bool {
	return slices.ContainsFunc(r.GetDescriptor().Replicas, func(member *wire.Replica) bool {
		return routing.IsVoter(member) && r.isLive(member) && !r.env.Peers.HasPositionHolders(member.Store.Id)
	})
}
