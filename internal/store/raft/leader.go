package raft

import (
	"fmt"
	"math"
)

const (
	// HeartbeatTicks is the interval between a leader's heartbeats.
	HeartbeatTicks = 2
	// QuorumTicks is how long a leader stays without responses from a quorum, and how long a transfer may take.
	QuorumTicks = 24
)

// leaderState is the zero value in any other role. The methods in this file require a leader, unless they say otherwise.
type leaderState struct {
	// firstIndex is that of the term's first entry.
	firstIndex uint64
	// commitLimit is the highest index that may commit.
	commitLimit uint64
	// readRound is the newest one that has started.
	readRound uint64
	// appendRound counts the calls of DiscardAcknowledgements. Appends carry it, and their responses echo it.
	appendRound uint32
	// successorID is the target of a transfer, or 0.
	successorID                 uint32
	heartbeatTicks, quorumTicks uint8
	// needsProtection lasts from the election or RequestProtection until every voter has a newly committed entry.
	needsProtection bool
	// hasUnprotectedMember means that progress.hasSentUnprotected has been set in this term.
	hasUnprotectedMember bool
}

func (n *Node) becomeLeader() {
	n.setRole(roleLeader)
	n.leaderID, n.firstIndex, n.commitLimit = n.id, n.log.GetLastIndex()+1, n.log.Commit
	n.needsProtection = true
	for follower := range n.listFollowers {
		// Most followers have the same log, and the others lose only the term's first entry.
		follower.state, follower.sentIndex, follower.matchOffset = stateStreaming, n.log.GetLastIndex(), n.log.lastOffset
	}
	n.Propose(nil)
}

// CanPropose reports whether the node leads and is not transferring its leadership.
func (n *Node) CanPropose() bool { return n.role == roleLeader && n.successorID == 0 }

// Propose appends an entry and replicates it. It requires CanPropose, and takes ownership of data.
func (n *Node) Propose(data []byte) {
	if !n.CanPropose() {
		panic(fmt.Sprintf("replica %d cannot propose in term %d: the leader is %d and its successor %d", n.id, n.log.Term, n.leaderID, n.successorID))
	}
	n.appendEntries([]Entry{{Position: n.getNextPosition(), Data: data}})
	for follower := range n.listFollowers {
		n.sendEntries(follower)
	}
}

// RaiseCommitLimit lets the entries up to index commit. The limit starts at the commit index in each term.
func (n *Node) RaiseCommitLimit(index uint64) {
	n.commitLimit = max(n.commitLimit, index)
	n.AdvanceCommit()
}

// AdvanceCommit commits what a quorum has. The host calls it when a member may no longer be ignored.
// Followers learn of the commit with the next append or heartbeat, or from BroadcastCommit or SendCommitNotice.
func (n *Node) AdvanceCommit() {
	commit := n.log.Commit
	for index := range n.members {
		for _, acknowledged := range [...]uint64{n.members[index].matchIndex, n.members[index].protectedIndex} {
			if candidate := min(acknowledged, n.commitLimit); candidate > commit && candidate >= n.firstIndex && n.IsDurable(candidate) {
				commit = candidate
			}
			if !n.hasUnprotectedMember { // Both indexes are the same.
				break
			}
		}
	}
	if commit > n.log.Commit {
		n.needsProtection = n.needsProtection && !n.isUnanimous(commit)
		n.commitTo(commit)
		n.continueTransfer()
	}
}

// DiscardAcknowledgements makes the followers acknowledge the uncommitted entries again. Responses that
// are in flight no longer count either.
func (n *Node) DiscardAcknowledgements() {
	if n.log.Commit == n.log.GetLastIndex() {
		return
	}
	n.appendRound++
	for follower := range n.listFollowers {
		if follower.matchIndex > n.log.Commit {
			follower.matchIndex, follower.matchOffset = n.log.Commit, n.log.getOffset(n.log.Commit)
		}
		n.sendEmptyAppend(follower)
	}
}

// BroadcastCommit sends the commit index to the followers now, which acknowledge it.
func (n *Node) BroadcastCommit() {
	for follower := range n.listFollowers {
		n.sendEmptyAppend(follower)
	}
}

// SendCommitNotice sends the commit index to one follower, or to all if to is 0. One that is up to date does not respond.
func (n *Node) SendCommitNotice(to uint32) {
	for follower := range n.listFollowers {
		switch {
		case to != 0 && follower.ID != to:
		case follower.state != stateStreaming || follower.sentIndex < n.log.base.Index():
			n.sendEmptyAppend(follower)
		default:
			message := n.newAppend(follower, nil)
			message.IsCommitNotice = !message.NeedsProtection
			n.host.Send(message)
		}
	}
}

// GetMatchIndex returns the index up to which a member has acknowledged the log in this term, or 0.
func (n *Node) GetMatchIndex(id uint32) uint64 {
	if member := n.members.find(id); member != nil {
		return member.matchIndex
	}
	return 0
}

// GetReplicatedIndex returns the lowest GetMatchIndex of all members.
func (n *Node) GetReplicatedIndex() uint64 {
	replicatedIndex := uint64(math.MaxUint64)
	for index := range n.members {
		replicatedIndex = min(replicatedIndex, n.members[index].matchIndex)
	}
	return replicatedIndex
}

// Tick advances the leader's timers. It steps down if no quorum has responded for QuorumTicks.
func (n *Node) Tick() {
	n.quorumTicks++
	if n.quorumTicks >= QuorumTicks {
		if !n.members.hasQuorum(func(member *progress) bool { return member.isActive || member.ID == n.id }) {
			n.setRole(roleFollower)
			return
		}
		n.quorumTicks, n.successorID = 0, 0
		for follower := range n.listFollowers {
			follower.isActive = false
		}
	}
	n.heartbeatTicks++
	if n.heartbeatTicks < HeartbeatTicks {
		return
	}
	n.heartbeatTicks = 0
	n.requestProtectionOf(n.members.find(n.id)) // The host may have dropped the last request.
	for follower := range n.listFollowers {
		// An acknowledged append has done all that a heartbeat would, except to confirm a read.
		if !follower.hasAdvanced || follower.readRound < n.readRound {
			n.sendHeartbeat(follower, false)
		}
		follower.hasAdvanced = false
	}
}

// Quiesce tells the followers that have the committed log to expect no more heartbeats, and resets the timers.
func (n *Node) Quiesce() {
	n.heartbeatTicks, n.quorumTicks = 0, 0
	for follower := range n.listFollowers {
		follower.hasAdvanced = false
		if follower.matchIndex == n.log.Commit {
			n.sendHeartbeat(follower, true)
		}
	}
}

func (n *Node) sendHeartbeat(follower *progress, isQuiescing bool) {
	n.host.Send(Message{
		Type: MsgHeartbeat, From: n.id, To: follower.ID, Term: n.log.Term,
		Commit: min(follower.matchIndex, n.log.Commit), ReadRound: n.readRound, IsQuiescing: isQuiescing,
	})
}

// StartReadRound asks the followers to confirm the term. It requires a committed entry of this term.
// The commit index at this moment covers all earlier commits once IsReadRoundConfirmed.
func (n *Node) StartReadRound() {
	n.readRound++
	n.members.find(n.id).readRound = n.readRound
	for follower := range n.listFollowers {
		n.sendHeartbeat(follower, false)
	}
}

// IsReadRoundConfirmed reports whether a quorum was still in this term after the last StartReadRound.
func (n *Node) IsReadRoundConfirmed() bool {
	return n.members.hasQuorum(func(member *progress) bool { return member.readRound == n.readRound })
}

// TransferLeadership makes a voter campaign as soon as the whole log is committed and the voter has it.
// The node proposes nothing meanwhile. It gives each of the two steps QuorumTicks.
func (n *Node) TransferLeadership(successorID uint32) {
	if successorID != n.id && n.isVoter(successorID) {
		n.successorID, n.quorumTicks = successorID, 0
		n.continueTransfer()
	}
}

func (n *Node) continueTransfer() {
	if n.successorID == 0 || n.log.Commit < n.log.GetLastIndex() {
		return
	}
	if successor := n.members.find(n.successorID); successor.matchIndex == n.log.Commit {
		n.quorumTicks = 0
		n.SendTimeoutNow(successor.ID)
	}
}

// SendTimeoutNow asks a voter to campaign. The node remains the leader if it does not.
func (n *Node) SendTimeoutNow(to uint32) {
	if successor := n.members.find(to); successor != nil && to != n.id {
		n.sendHeartbeat(successor, false) // The commit index may make it a voter.
		n.host.Send(Message{Type: MsgTimeoutNow, From: n.id, To: to, Term: n.log.Term, Position: n.log.GetLastPosition()})
	}
}
