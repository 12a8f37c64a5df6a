package salvage

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// replayer applies the whole log of a store, without Raft.
//
// That includes the entries beyond the commit index: a write is acknowledged once a majority has it, which
// a follower learns only later. The others among them belong to writes whose outcome no client knows.
type replayer struct {
	machine *apply.StateMachine
	groups  map[raftlog.GroupID]*raftlog.Recovered
	// states has the newest state of each user range, by its ID.
	states map[uint64]*wire.RangeState
	// failures has an error for each range whose replay has ended early.
	failures []error
}

// replayLog returns the states of the user ranges after all entries, in key order.
func (r *replayer) replayLog() ([]*wire.RangeState, error) {
	ranges, tombstones, err := r.machine.Load()
	if err != nil {
		return nil, err
	}
	ranges = slices.DeleteFunc(ranges, func(state *wire.RangeState) bool { return routing.IsSystem(state.Range) })
	// Until its first flush, a store that has founded the cluster has nothing but its log.
	if len(ranges) == 0 && tombstones[routing.FirstUserRangeID] == 0 && r.findLog(routing.FirstUserRangeID, routing.InitialPosition) != nil {
		d := &wire.Descriptor{RangeId: routing.FirstUserRangeID, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd), Generation: 1, WitnessEpoch: 1}
		ranges = append(ranges, &wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition)})
		batch := r.machine.NewBatch()
		batch.CreateRange(ranges[0])
		if err := batch.Commit(); err != nil {
			return nil, err
		}
	}
	r.states = map[uint64]*wire.RangeState{}
	r.replayRanges(ranges)
	return slices.SortedFunc(maps.Values(r.states), func(a, b *wire.RangeState) int { return bytes.Compare(a.Range.StartKey, b.Range.StartKey) }), nil
}

// replayRanges goes from right to left, so that a range is complete before its left neighbour absorbs it.
func (r *replayer) replayRanges(ranges []*wire.RangeState) {
	for _, state := range slices.Backward(ranges) {
		r.states[state.Range.RangeId] = state
		if err := r.replayRange(state); err != nil {
			r.failures = append(r.failures, err)
		}
	}
}

// findLog returns the log that continues from applied, or nil. The store may have had earlier replicas of the range.
func (r *replayer) findLog(rangeID uint64, applied routing.Position) (found *raftlog.Recovered) {
	var foundID uint32
	for id, log := range r.groups {
		if id.RangeID == rangeID && id.ReplicaID > foundID && log.ContainsPosition(applied) {
			found, foundID = log, id.ReplicaID
		}
	}
	return found
}

func (r *replayer) replayRange(state *wire.RangeState) error {
	applied, rangeID := routing.Position(state.AppliedPosition), state.Range.RangeId
	log := r.findLog(rangeID, applied)
	if log == nil {
		return nil
	}
	for entries := log.Entries[applied.Index()-log.Base.Index():]; len(entries) > 0; entries = entries[1:] {
		command, err := replica.DecodeCommand(&wire.Command{}, entries[0])
		if err != nil {
			return fmt.Errorf("decode entry %s of range %d: %w", entries[0].Position, rangeID, err)
		}
		// A change that never commits must not raise the generation, by which the disks of several
		// survivors are compared. The keys are the same without it.
		if change := command.GetChange(); change != nil && !r.isCommitted(change, log, entries) {
			command.Change = &wire.Change{BaseGeneration: change.BaseGeneration, Range: r.states[rangeID].Range}
		}
		if err := r.applyEntry(rangeID, entries[0].Position, command); err != nil {
			return err
		}
	}
	return nil
}

// isCommitted reports whether change, the first of entries, is known to be committed. The commit index
// on disk lags, but nothing is proposed behind a change, or in a range that it creates, before it applies.
func (r *replayer) isCommitted(change *wire.Change, log *raftlog.Recovered, entries []raft.Entry) bool {
	return entries[0].Position.Index() <= log.Commit ||
		slices.ContainsFunc(entries[1:], func(entry raft.Entry) bool { return len(entry.Data) > 0 }) ||
		slices.ContainsFunc(change.Children, func(child *wire.Descriptor) bool { return r.findLog(child.RangeId, routing.InitialPosition) != nil })
}

func (r *replayer) applyEntry(rangeID uint64, position routing.Position, command *wire.Command) error {
	absorbedID := command.GetChange().GetAbsorbed().GetRangeId()
	batch := r.machine.NewBatch()
	defer batch.Abort()
	outcome, err := batch.Apply(r.states[rangeID], position, command, r.states[absorbedID], false)
	if err == nil {
		err = batch.Commit()
	}
	if err != nil {
		return err
	}
	if r.states[rangeID] = outcome.State; !outcome.IsRejected {
		delete(r.states, absorbedID)
	}
	r.replayRanges(outcome.Children)
	return nil
}
