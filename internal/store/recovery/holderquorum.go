package recovery

// HolderTally counts the responses of one set of position holders to a request.
type HolderTally struct {
	// Total is the size of the set. An empty set has every quorum.
	Total int
	// Responded counts the holders that have answered under their IDs, and Lost the others that never will.
	Responded, Lost int
	// Retired counts the rest that the controller no longer lists. They may still have their disks, so they count
	// only if every other holder has responded or is lost.
	Retired int
}

// HasMajority reports whether the responses include a holder of every write quorum with a response.
func (t HolderTally) HasMajority() bool { return 2*t.Responded > t.Total }

// HasWriteQuorum reports whether a position is replicated. A lost holder counts, because it is part of no later majority.
func (t HolderTally) HasWriteQuorum() bool {
	return 2*(t.Responded+t.Lost) > t.Total && t.Responded > 0 || t.isComplete()
}

// HasReadQuorum reports whether a booting store has seen every position that it can expect to see.
func (t HolderTally) HasReadQuorum() bool { return t.HasMajority() || t.isComplete() }

func (t HolderTally) isComplete() bool { return t.Responded+t.Lost+t.Retired == t.Total }
