package writeop

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// HasChangeLabel reports whether write adds a record to the change queue if it succeeds.
func HasChangeLabel(write *wire.Write) bool { return len(write.Arguments.GetChangeLabel()) > 0 }

// encodeChangeLabel follows the encoding of the other arguments of write.
func encodeChangeLabel(write *wire.Write, label string) {
	if label == "" {
		return
	}
	if write.Arguments == nil {
		write.Arguments = &wire.WriteArguments{}
	}
	write.Arguments.ChangeLabel = []byte(label)
}

// recordChange adds the change record of write, if that has a label. A successful operation calls it once, after its
// other mutations, and returns the result. object is the mutation with the object that it has stored, or nil. previous is
// the stored value that it has replaced or removed, or empty. With neither, nothing has changed and nothing is recorded.
func (e *Evaluation) recordChange(write *wire.Write, kind zephyrv1.ChangeKind, object *Mutation, previous []byte) []Mutation {
	if !HasChangeLabel(write) || object == nil && len(previous) == 0 {
		return e.mutations
	}
	change := keys.Change{Kind: kind, Previous: previous, Label: write.Arguments.ChangeLabel}
	if e.RangeVersion >= clusterversion.V6 {
		if len(previous) == 0 {
			change.Previous = e.removedNullVersion
		} else {
			change.RemovedNullVersion = e.removedNullVersion
		}
	}
	if object == nil {
		change.Revision = e.takeVersion()
	} else {
		change.Object = e.retainAppended(keys.AppendRevisedValue(e.arena, object.Version, object.Revision, object.ModifiedUnixNanoseconds, object.Body))
		change.Revision = keys.GetRevision(change.Object)
	}
	suffix := e.retainAppended(keys.AppendGarbageSuffix(e.arena, change.Revision))
	return e.addMutation(Mutation{Keyspace: keys.Changes, Suffix: suffix, Body: e.retainAppended(change.AppendValue(e.arena, e.UnixNanoseconds))})
}
