package raft

// ForceCommit commits the entries up to index without a quorum. It is only for a node that is about
// to replace its group.
func (n *Node) ForceCommit(index uint64) { n.commitTo(index) }
