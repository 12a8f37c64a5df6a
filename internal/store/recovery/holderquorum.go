package recovery

// HolderTally counts the responses of one set of position holders to a request.
type HolderTally struct {
	// Total is the size of the set. An empty set has every quorum.
	Total int
	// Responded counts the holders that have answered under their IDs.
	Responded int
	// Lost counts the others that are not expected to: another ID answers at their address, an operator has removed
	// them, or the controller no longer lists them. Each of them may still have its disk, and return.
	Lost int
}

// HasMajority reports whether the responses include a holder of every quorum of which less than a majority of the set was lost.
func (t HolderTally) HasMajority() bool { return 2*t.Responded > t.Total }

// HasQuorum reports whether a position is replicated, or a booting store has seen every position that it can expect to see.
// Lost holders count only if all others have responded. A majority without the responses then consists of lost holders alone.
func (t HolderTally) HasQuorum() bool { return t.HasMajority() || t.Responded+t.Lost == t.Total }
