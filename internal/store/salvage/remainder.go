package salvage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// This file applies the writes that follow a lost entry. That entry may have written any key and issued any
// number of versions. So the only condition with a known outcome is if_absent, on a key that the same
// sequence of consecutive entries has deleted.

// remainder is the end of the log of a range.
type remainder struct {
	rangeID uint64
	entries []raft.Entry
}

// entrySequence is consecutive entries of one log, between which no other range and no import has written.
type entrySequence struct {
	// descriptor is nil unless a change has shown it since the last lost entry.
	descriptor *wire.Descriptor
	// isPresent has the keys whose state is known.
	isPresent map[string]bool
}

type remainingCommand struct {
	*wire.Command
	position *zephyrv1.RangePosition
	sequence *entrySequence
	// sortTime is the highest time of the log up to the entry.
	sortTime int64
	// isStored is set if the state is known to include the entry.
	isStored bool
}

// addUnclaimedLogs adds the logs that no range has replayed, if isIncluded accepts them.
func (r *replayer) addUnclaimedLogs(isIncluded func(raftlog.GroupID) bool) {
	for _, id := range slices.SortedFunc(maps.Keys(r.groups), func(a, b raftlog.GroupID) int {
		return cmp.Or(cmp.Compare(a.RangeID, b.RangeID), cmp.Compare(a.ReplicaID, b.ReplicaID))
	}) {
		if isIncluded(id) && r.copies[id.RangeID] == nil && !r.isSuperseded(r.groups[id]) {
			r.remainders = append(r.remainders, remainder{id.RangeID, r.groups[id].Entries})
			delete(r.groups, id)
		}
	}
}

// isSuperseded reports whether a copy is later than the last descriptor in log, as after a merge. The
// tombstone that says so may be damaged.
func (r *replayer) isSuperseded(log *raftlog.IntactGroup) bool {
	for _, entry := range slices.Backward(log.Entries) {
		command, _ := replica.DecodeCommand(&wire.Command{}, entry) // listRemainingCommands reports the error.
		if last := command.GetChange().GetRange(); last != nil {
			return slices.ContainsFunc(r.listCopies(), func(c *rangeCopy) bool {
				return c.state.Range.Generation > last.Generation && apply.GetSpan(c.state.Range).Overlaps(apply.GetSpan(last))
			})
		}
	}
	return false
}

// listRemainingCommands returns the commands in the order of each log, and else of their leaders' clocks.
func (r *replayer) listRemainingCommands() (commands []remainingCommand, _ error) {
	for ; len(r.remainders) > 0; r.remainders = r.remainders[1:] {
		rangeID, entries := r.remainders[0].rangeID, r.remainders[0].entries
		var lastTime int64
		var generation uint64
		var sequence *entrySequence
		for index, entry := range entries {
			command, err := replica.DecodeCommand(&wire.Command{}, entry)
			if err != nil {
				return nil, fmt.Errorf("decode entry %s: %w", entry.Position, err)
			}
			switch {
			case index == 0 || entry.Position.Index() != entries[index-1].Position.Index()+1:
				sequence = &entrySequence{isPresent: map[string]bool{}}
			case command.GetImport() != nil:
				sequence = &entrySequence{sequence.descriptor, map[string]bool{}}
			}
			if command == nil || sequence.descriptor != nil && apply.IsRejected(sequence.descriptor, command) {
				continue
			}
			if change := command.Change; change != nil {
				sequence, generation = &entrySequence{change.Range, map[string]bool{}}, change.Range.Generation
				r.followChange(rangeID, change)
			}
			lastTime = max(lastTime, command.UnixNanoseconds)
			position := &zephyrv1.RangePosition{RangeId: rangeID, Generation: generation, Position: uint64(entry.Position)}
			commands = append(commands, remainingCommand{Command: command, position: position, sequence: sequence, sortTime: lastTime})
		}
	}
	slices.SortStableFunc(commands, func(a, b remainingCommand) int { return cmp.Compare(a.sortTime, b.sortTime) })
	return commands, nil
}

// followChange includes the ranges that change, in the remainder of rangeID, absorbs or creates.
func (r *replayer) followChange(rangeID uint64, change *wire.Change) {
	for _, id := range []uint64{rangeID, change.Absorbed.GetRangeId()} {
		if c := r.copies[id]; c != nil {
			c.markEndUnknown()
		}
	}
	for _, child := range change.Children {
		r.addUnclaimedLogs(func(id raftlog.GroupID) bool { return id.RangeID == child.RangeId })
	}
}

// applyRemainders applies each write with a known outcome to the incomplete copy that has its key. A lost entry
// may be a split or a merge, so the descriptors no longer tell the range of a key.
func (r *replayer) applyRemainders(ctx context.Context) error {
	commands, err := r.listRemainingCommands()
	if err == nil && r.copies[0] != nil {
		err = r.markStoredCommands(commands)
	}
	copies := slices.DeleteFunc(r.listCopies(), func(c *rangeCopy) bool { return c.lastExact == nil })
	for _, command := range commands {
		for _, write := range command.Writes {
			index := sort.Search(len(copies), func(index int) bool { return bytes.Compare(copies[index].state.Range.EndKey, write.Key) > 0 })
			if err == nil && index < len(copies) && routing.ContainsKey(copies[index].state.Range, write.Key) {
				err = cmp.Or(r.applyRemainingWrite(copies[index], command, write), context.Cause(ctx))
			}
		}
	}
	for _, c := range copies {
		c.skipVersions() // A restored cluster must start above the versions of the lost entries.
	}
	return err
}

// decideWrite returns write without its conditions, or nil unless it is known to have applied.
func (s *entrySequence) decideWrite(write *wire.Write) *wire.Write {
	isPresent, isKnown := s.isPresent[string(write.Key)]
	switch {
	case write.AcknowledgesGarbage:
		return write
	case !isConditional(write), isKnown && !isPresent && write.IfVersion == 0:
		s.isPresent[string(write.Key)] = !write.IsDelete
		return removeConditions(write, isKnown)
	case isPresent && !write.IfAbsent:
		delete(s.isPresent, string(write.Key))
	}
	return nil
}

func (r *replayer) applyRemainingWrite(c *rangeCopy, command remainingCommand, write *wire.Write) error {
	d, position := c.state.Range, proto.CloneOf(command.position)
	if position.Generation = max(position.Generation, d.Generation); position.RangeId != d.RangeId {
		c.markEndUnknown()
		position.Generation = max(position.Generation, d.Generation+1)
	}
	if command.isStored {
		// A delete changes nothing, but another copy may lack it.
		if value, isDamaged, err := r.readValue(write.Key); err != nil || !isDamaged && (len(value) > 0 || !write.IsDelete) {
			return err
		}
	}
	if write = command.sequence.decideWrite(write); write == nil {
		return nil
	}
	if c.skipVersions(); d.FrozenFor != nil {
		c.state.Range = d.CloneVT()
		c.state.Range.FrozenFor = nil
	}
	return r.commitWrites(c, routing.Position(c.state.AppliedPosition), []*wire.Write{write}, command.UnixNanoseconds, position)
}

// markStoredCommands finds the commands that a state without range records includes: in each log, those up to
// the last one whose time an object or a garbage record has.
func (r *replayer) markStoredCommands(commands []remainingCommand) (err error) {
	hasStoredEntry := map[uint64]bool{}
	for index, command := range slices.Backward(commands) {
		isStored := hasStoredEntry[command.position.RangeId]
		for _, write := range command.Writes {
			if !isStored && err == nil {
				isStored, err = r.hasRecordFrom(write, command.UnixNanoseconds)
			}
		}
		commands[index].isStored, hasStoredEntry[command.position.RangeId] = isStored, isStored
	}
	return err
}

// hasRecordFrom reports whether the key of write has an object or a garbage record from unixNanoseconds.
func (r *replayer) hasRecordFrom(write *wire.Write, unixNanoseconds int64) (bool, error) {
	value, _, err := r.readValue(write.Key)
	if err != nil || len(value) > 0 && getModifiedTime(value) == unixNanoseconds {
		return err == nil, err
	}
	return hasGarbage(r.engine, write.Key, func(replaced []byte, replacedAt time.Time) bool {
		return getModifiedTime(replaced) == unixNanoseconds || replacedAt.UnixNano() == unixNanoseconds
	})
}
