package raft

const (
	maxAppendBytes = 32 << 10
	// maxInflightBytes bounds what a follower has been sent and has not acknowledged.
	maxInflightBytes = 4 << 20
	// That would limit a follower with slow syncs to a rate below its disk's. So one that the quorum is ahead of gets
	// roundTripFactor times the bytes that are proposed in its round trip, up to maxExtendedInflightBytes.
	roundTripFactor, maxExtendedInflightBytes = 2, 32 << 20
	// A follower that catches up gets only catchUpBytes, because encoding a whole window at once delays the
	// leader's requests. catchUpFactor times the bytes that are proposed in a round trip are added, so that it gains on
	// any write rate. That round trip is its own, or the quorum's if that is longer.
	catchUpBytes  = 256 << 10
	catchUpFactor = 4
)

// sendEntries sends a matched follower what it has not been sent, as far as the window and the host permit.
func (n *Node) sendEntries(follower *progress) (isSent bool) {
	for follower.state == stateStreaming && follower.sentIndex < n.log.GetLastIndex() {
		if follower.sentIndex < n.log.base.Index() {
			n.sendEmptyAppend(follower)
			return true
		}
		if n.log.getOffset(follower.sentIndex)-follower.matchOffset >= n.getWindowBytes(follower) {
			break
		}
		entries := n.log.getBatch(follower.sentIndex, maxAppendBytes)
		if !n.host.Send(n.newAppend(follower, entries)) {
			break
		}
		follower.sentIndex, isSent = follower.sentIndex+uint64(len(entries)), true
	}
	return isSent
}

func (n *Node) getWindowBytes(follower *progress) int {
	maxBytes := maxInflightBytes
	if follower.matchIndex < n.log.Commit {
		maxBytes = max(maxBytes, min(roundTripFactor*follower.roundBytes, maxExtendedInflightBytes))
	}
	if follower.sentIndex >= n.log.Commit {
		return maxBytes
	}
	uncommittedBytes := n.log.lastOffset - n.log.getOffset(n.log.Commit)
	return min(catchUpBytes+catchUpFactor*max(uncommittedBytes, follower.roundBytes), maxBytes)
}

// sendEmptyAppend carries the commit index. The follower rejects it if it lacks an entry that was sent.
func (n *Node) sendEmptyAppend(follower *progress) {
	if follower.state == stateSnapshot {
		return
	}
	if base := n.log.base.Index(); follower.sentIndex < base {
		follower.state, follower.sentIndex = stateProbing, base
	}
	n.host.Send(n.newAppend(follower, nil))
}

func (n *Node) newAppend(follower *progress, entries []Entry) Message {
	return Message{
		Type: MsgAppend, From: n.id, To: follower.ID, Term: n.log.Term,
		Position: n.log.GetPosition(follower.sentIndex), Entries: entries, Commit: n.log.Commit, ReadRound: uint64(n.appendRound),
		NeedsProtection: n.needsProtection && follower.hasSentUnprotected,
	}
}

func (n *Node) handleAppendResponse(follower *progress, m Message) {
	follower.isActive = true
	if m.IsRejection {
		n.handleRejection(follower, m)
		return
	}
	if m.ReadRound != uint64(n.appendRound) && m.Index > n.log.Commit {
		return
	}
	if m.Index > n.log.GetLastIndex() {
		return
	}
	hasAdvanced, isCurrent := m.Index > follower.matchIndex, m.Index >= follower.matchIndex
	if isCurrent {
		n.recordMatch(follower, m.Index)
	}
	if hasAdvanced {
		follower.hasAdvanced = true
		if follower.ID == n.successorID {
			n.continueTransfer()
		}
	}
	if hasProtectedMore := n.recordProtection(follower, m); hasAdvanced || hasProtectedMore {
		n.AdvanceCommit()
	}
	if isCurrent {
		n.sendEntries(follower)
		n.measureRoundTrip(follower)
	}
}

func (n *Node) measureRoundTrip(follower *progress) {
	if follower.matchIndex >= follower.roundIndex {
		if follower.roundIndex > 0 {
			follower.roundBytes = n.log.lastOffset - follower.roundOffset
		}
		follower.roundIndex, follower.roundOffset = follower.sentIndex, n.log.lastOffset
	}
}

func (n *Node) recordMatch(follower *progress, index uint64) {
	follower.matchIndex, follower.matchOffset = index, n.log.getOffset(index)
	if follower.state != stateStreaming && index >= n.log.base.Index() {
		follower.state, follower.sentIndex, follower.roundIndex, follower.roundBytes = stateStreaming, index, 0, 0
	}
	follower.sentIndex = max(follower.sentIndex, index)
}

// handleRejection probes further back, unless the rejected append has been superseded.
func (n *Node) handleRejection(follower *progress, m Message) {
	if m.Index <= follower.matchIndex || follower.state == stateSnapshot || follower.state == stateProbing && m.Index != follower.sentIndex {
		return
	}
	index := max(follower.matchIndex, min(n.log.findPossibleMatch(m.Position), m.Index-1))
	if index < n.log.base.Index() {
		follower.state = stateSnapshot
		n.host.SendSnapshot(follower.ID)
		return
	}
	follower.state, follower.sentIndex = stateProbing, index
	n.sendEmptyAppend(follower)
}

func (n *Node) handleHeartbeatResponse(follower *progress, m Message) {
	follower.isActive, follower.readRound = true, max(follower.readRound, m.ReadRound)
	if (follower.matchIndex < n.log.GetLastIndex() || follower.state == stateProbing || n.lacksProtection(follower)) && !n.sendEntries(follower) {
		n.sendEmptyAppend(follower)
	}
}

// ReportUnreachable reports that the appends in flight to a member may be lost. Any role may call it.
func (n *Node) ReportUnreachable(id uint32) {
	if follower := n.members.find(id); follower != nil && follower.state == stateStreaming && follower.sentIndex > follower.matchIndex {
		follower.state = stateProbing
	}
}

// FinishSnapshot reports the end of a transfer to a member. After a failure, the member's response to the
// next heartbeat leads to another one. Any role may call it.
func (n *Node) FinishSnapshot(id uint32, isInstalled bool) {
	follower := n.members.find(id)
	if n.role != roleLeader || follower == nil {
		return
	}
	follower.state, follower.sentIndex = stateProbing, n.log.GetLastIndex()
	if isInstalled {
		n.sendEmptyAppend(follower)
	}
}
