package raft

// RequestTakeover is SendTimeoutNow for a voter that lacks the uncommitted entries. If it wins, they
// are discarded. It requires a leader.
func (n *Node) RequestTakeover(to uint32) {
	n.host.Send(Message{Type: MsgTimeoutNow, From: n.id, To: to, Term: n.log.Term, Position: n.log.GetPosition(n.log.Commit)})
}
