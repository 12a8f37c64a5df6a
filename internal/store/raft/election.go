package raft

// Campaign starts a pre-vote, which becomes an election if a quorum would grant its vote. It has no
// effect on a leader or a learner.
func (n *Node) Campaign() {
	if n.role != roleLeader && n.isVoter(n.id) {
		n.setRole(rolePreCandidate)
		n.requestVotes(Message{Type: MsgPreVote, Term: n.log.Term + 1})
	}
}

func (n *Node) startElection(isTransfer bool) {
	if !n.isVoter(n.id) {
		return
	}
	n.log.Term, n.log.Vote = n.log.Term+1, n.id
	n.host.SaveHardState(true)
	n.setRole(roleCandidate)
	n.requestVotes(Message{Type: MsgVote, Term: n.log.Term, IsTransfer: isTransfer})
}

func (n *Node) requestVotes(request Message) {
	request.From, request.Position = n.id, n.log.GetLastPosition()
	for follower := range n.listFollowers {
		switch request.To = follower.ID; {
		case !follower.isVoter():
		case request.Type == MsgPreVote:
			n.host.Send(request)
		default:
			n.host.SendAfterSync(request)
		}
	}
	n.respondAfterSync(request, Message{Type: request.Type.GetResponseType(), Term: request.Term})
}

func (n *Node) handleVoteRequest(m Message) {
	if m.Term > n.log.Term && n.leaderID != 0 && !m.IsTransfer {
		return
	}
	if m.Type == MsgVote {
		n.AdoptTerm(m.Term)
	}
	isVoteAvailable := m.Term > n.log.Term || m.Term == n.log.Term && (n.log.Vote == m.From || n.log.Vote == 0 && n.leaderID == 0)
	if !isVoteAvailable || m.Position < n.log.GetLastPosition() {
		n.respondAfterSync(m, Message{Type: m.Type.GetResponseType(), Term: n.log.Term, IsRejection: true})
		return
	}
	// Pre-candidates that granted each other's requests would split the vote, so only the lowest ID continues.
	if n.role == rolePreCandidate && m.Type == MsgPreVote && m.From < n.id && m.Position == n.log.GetLastPosition() {
		n.setRole(roleFollower)
	}
	if m.Type == MsgVote && n.log.Vote == 0 {
		n.log.Vote = m.From
		n.host.SaveHardState(true)
	}
	grant := Message{Type: m.Type.GetResponseType(), Term: m.Term}
	if m.Type == MsgVote {
		grant.Position = m.Position
	}
	n.respondAfterSync(m, grant)
}

func (n *Node) countVote(voter *progress, grant Message) {
	// A grant for another position answers a request that a rollback of this node has taken back.
	if n.host.IsIgnored(voter.ID) || grant.Position != 0 && grant.Position != n.log.GetLastPosition() {
		return
	}
	voter.hasGrantedVote, voter.hasProtectedVote = true, voter.hasProtectedVote || !grant.IsUnprotected
	switch {
	case !n.members.hasQuorum(func(member *progress) bool { return member.hasProtectedVote }) &&
		!n.members.isUnanimous(func(member *progress) bool { return member.hasGrantedVote }):
	case n.role == rolePreCandidate:
		n.startElection(false)
	default:
		n.becomeLeader()
	}
}
