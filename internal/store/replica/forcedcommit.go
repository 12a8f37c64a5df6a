package replica

// ForceCommit commits the end of the log without a quorum, for a recovery: the lost replicas may have
// acknowledged it. It stops before a split, merge or move, or an entry that may be one. No write follows one of those
// in a log that does not know it to be committed.
func (r *Replica) ForceCommit() Actions {
	index := r.log.Commit
	for _, entry := range r.log.GetEntriesAfter(index) {
		if hasUnknownKind(entry) {
			break
		}
		if command := MustDecodeCommand(entry); command.GetChange() != nil && command.Import == nil {
			break
		}
		index++
	}
	r.raft.ForceCommit(index)
	r.handleRaftChanges()
	return r.getActions()
}
