package writeop

import (
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Evaluation is the state that an operation sees. It includes the effects of all earlier operations.
type Evaluation struct {
	// Previous is the stored value at the anchor, or empty if there is no object. It is set only
	// for Cost.ReadsPrevious, and valid only during Evaluate.
	Previous []byte
	// UnixNanoseconds is the time of the log entry.
	UnixNanoseconds int64
	// LastVersion is the range's counter, which Evaluate may advance.
	LastVersion uint64
	// RangeVersion is the version of the range's state machine.
	RangeVersion clusterversion.Version

	// These are memory for the result of Evaluate.
	mutations []Mutation
	suffix    []byte
	change    changeBuffers
}

// Mutation is the next state of one record that the anchor owns.
type Mutation struct {
	Keyspace *keys.Keyspace
	// Suffix ends the key of a dependent record.
	Suffix []byte
	// The value is the result of keys.AppendRevisedValue for these, or Body itself if Version is 0.
	Version, Revision       uint64
	ModifiedUnixNanoseconds int64
	Body                    []byte
	IsDelete                bool
	// EnqueuesPrevious puts the replaced object into the garbage queue, unless the mutation keeps its location.
	// It requires Cost.ReadsPrevious.
	EnqueuesPrevious bool
}

// takeVersion returns a version or revision above all that the range has assigned.
func (e *Evaluation) takeVersion() uint64 {
	e.LastVersion++
	return e.LastVersion
}

// listMutation returns a list of one mutation, without allocating.
func (e *Evaluation) listMutation(m Mutation) []Mutation {
	e.mutations = append(e.mutations[:0], m)
	return e.mutations
}

// addMutation extends the list that Evaluate returns.
func (e *Evaluation) addMutation(m Mutation) { e.mutations = append(e.mutations, m) }
