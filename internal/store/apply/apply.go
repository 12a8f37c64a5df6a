package apply

import (
	"errors"
	"fmt"
	"math"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/versionedkeys"
)

// Outcome is the effect of one log entry. Every replica computes the same one.
type Outcome struct {
	// State is a new value. It shares the descriptor of the previous state if that is unchanged.
	State *wire.RangeState
	// IsRejected means that the entry changed only the applied position.
	IsRejected bool
	// IsImportRefused means that the run is fenced or blocked, or that a condition of wire.ImportedFiles did not hold.
	IsImportRefused bool
	// Results has one element per write, if they were requested and the entry is not rejected.
	Results []*wire.WriteResult
	// DeleteCount counts the records that the writes have deleted, and DeletedKeyBytes the bytes of their keys and of promoted objects.
	DeleteCount, DeletedKeyBytes int
	// Children are the ranges that a split created, in key order.
	Children []*wire.RangeState
}

// Apply applies the entry at position to the range whose state is current. command is nil for an
// empty entry. For a merge, absorbed is the local state of the frozen right range. Conditions see
// the earlier writes of the batch. The batch retains no bytes of command.Writes.
//
// An error, such as a failed lookup, is local to this replica and ends the batch without effect.
// The exception is knownfields.ErrUnknown, which leaves the batch as it was.
func (b *Batch) Apply(
	current *wire.RangeState, position routing.Position, command *wire.Command, absorbed *wire.RangeState, returnsResults bool,
) (Outcome, error) {
	if b.err != nil {
		return Outcome{}, b.err
	}
	if err := checkEntry(current, command); err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{
		State: &wire.RangeState{
			Range: current.Range, AppliedPosition: uint64(position), LastVersion: current.LastVersion, ImportHistory: current.ImportHistory, VersionedBounds: current.VersionedBounds,
		},
		IsRejected: isRejected(current.Range, command),
	}
	b.states[current.Range.RangeId] = outcome.State

	var err error
	switch {
	case current.LacksKeys || absorbed.GetLacksKeys():
		err = errLacksKeys
	case outcome.IsRejected:
	case command.GetImport().GetFiles() != nil:
		outcome.IsImportRefused, err = b.applyImportedFiles(outcome.State, command)
	case command.GetChange() != nil:
		recordUpgrade(outcome.State, command)
		outcome.Children, err = b.applyChange(outcome.State, command.Change, absorbed)
	case command.GetImport() != nil:
		outcome.IsImportRefused, err = b.applyImportedRecords(outcome.State, command.Import)
	case len(command.GetWrites()) > 0:
		err = b.applyWrites(&outcome, command, returnsResults)
	}
	if err != nil {
		b.endOnError(fmt.Errorf("apply entry %v of range %d: %w", position, current.Range.RangeId, err))
		return Outcome{}, b.err
	}
	return outcome, nil
}

// isRejected reports whether command was proposed for a descriptor that d has superseded.
func isRejected(d *wire.Descriptor, command *wire.Command) bool {
	if change := command.GetChange(); change != nil {
		return change.BaseGeneration != d.Generation
	}
	if load := command.GetImport(); load != nil {
		return load.Generation != d.Generation
	}
	if len(command.GetWrites()) == 0 {
		return false
	}
	return command.WitnessEpoch != d.WitnessEpoch || d.FrozenFor != nil ||
		slices.ContainsFunc(command.Writes, func(write *wire.Write) bool { return !routing.ContainsKey(d, write.Key) })
}

// applyChange updates state and returns the states of the children.
func (b *Batch) applyChange(state *wire.RangeState, change *wire.Change, absorbed *wire.RangeState) ([]*wire.RangeState, error) {
	if change.Range.GetRangeId() != state.Range.RangeId {
		return nil, fmt.Errorf("the change has a descriptor of range %d", change.Range.GetRangeId())
	}
	if right := change.Absorbed; right != nil {
		if local := absorbed.GetRange(); local.GetRangeId() != right.RangeId || local.GetFrozenFor() == nil {
			return nil, fmt.Errorf("the merge requires a frozen local replica of range %d", right.RangeId)
		}
		state.LastVersion = max(state.LastVersion, absorbed.LastVersion)
		state.ImportHistory = importhistory.Merge(state.ImportHistory, absorbed.ImportHistory)
		state.VersionedBounds = versionedkeys.Set(state.VersionedBounds).Union(absorbed.VersionedBounds)
		b.deleteRange(right, math.MaxUint32)
	}
	history, versioned := state.ImportHistory, versionedkeys.Set(state.VersionedBounds)
	state.VersionedBounds = versioned.Restrict(GetSpan(change.Range))
	state.Range, state.ImportHistory = change.Range, importhistory.Restrict(history, GetSpans(change.Range))
	err := b.putRange(state)

	var children []*wire.RangeState
	for _, d := range change.Children {
		child := &wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition), LastVersion: state.LastVersion}
		child.ImportHistory, child.VersionedBounds = importhistory.Restrict(history, GetSpans(d)), versioned.Restrict(GetSpan(d))
		children = append(children, child)
		err = errors.Join(err, b.putRange(child))
	}
	return children, err
}
