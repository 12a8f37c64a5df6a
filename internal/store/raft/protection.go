package raft

// This file has the leader's rules for unprotected acknowledgements. All methods require a leader.

// IsDurable reports whether a quorum has synced the log up to index, and would still have it after an unnoticed
// rollback of one disk.
func (n *Node) IsDurable(index uint64) bool {
	isUnanimous := n.hasUnprotectedMember && n.isUnanimous(index)
	return n.members.hasQuorum(func(member *progress) bool {
		return member.matchIndex >= index && (member.protectedIndex >= index || isUnanimous) && !n.host.IsIgnored(member.ID)
	})
}

func (n *Node) isUnanimous(index uint64) bool {
	return n.members.isUnanimous(func(member *progress) bool { return member.matchIndex >= index })
}

// GetUnprotectedIndex returns the highest index that a quorum has synced, if that entry waits for the other
// voters and protection has not been requested. Otherwise it returns 0.
func (n *Node) GetUnprotectedIndex() uint64 {
	if n.needsProtection || !n.hasUnprotectedMember {
		return 0
	}
	quorumIndex := n.log.Commit
	for i := range n.members {
		index := n.members[i].matchIndex
		if index > quorumIndex && n.members.hasQuorum(func(member *progress) bool { return member.matchIndex >= index }) {
			quorumIndex = index
		}
	}
	if quorumIndex == n.log.Commit || n.IsDurable(quorumIndex) {
		return 0
	}
	return quorumIndex
}

// RequestProtection asks the voters for protected acknowledgements, until all of them keep up again.
func (n *Node) RequestProtection() {
	if n.needsProtection {
		return
	}
	n.needsProtection = true
	for i := range n.members {
		n.requestProtectionOf(&n.members[i])
	}
}

func (n *Node) requestProtectionOf(member *progress) {
	switch {
	case !n.lacksProtection(member):
	case member.ID == n.id:
		n.awaitOwnSync()
	default:
		n.sendEmptyAppend(member)
	}
}

// lacksProtection reports whether an uncommitted entry needs a protected acknowledgement of member.
func (n *Node) lacksProtection(member *progress) bool {
	return n.needsProtection && member.hasSentUnprotected && member.isVoter() && max(member.protectedIndex, n.log.Commit) < n.log.GetLastIndex()
}

// recordProtection takes an acknowledgement of member, and reports whether its protectedIndex has risen.
func (n *Node) recordProtection(member *progress, m Message) (hasRisen bool) {
	if !m.IsUnprotected {
		hasRisen = m.Index > member.protectedIndex
		member.protectedIndex = max(member.protectedIndex, m.Index)
	} else if !member.hasSentUnprotected {
		member.hasSentUnprotected, n.hasUnprotectedMember = true, true
		n.requestProtectionOf(member)
	}
	return hasRisen
}
