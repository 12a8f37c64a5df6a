package salvage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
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
	// base is that of the whole log.
	base    routing.Position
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
	// sortTime is the entry's time, or else the lowest one above those of the entries that are known to precede it.
	sortTime int64
	// isStored is set if the state is known to include the entry.
	isStored bool
}

// isObsolete reports whether the command is from a range that had its keys before that of d, and would count as later
// if it were replayed. A stored command with a generation would not, and another copy may lack its deletes.
func (c remainingCommand) isObsolete(d *wire.Descriptor) bool {
	if d.RangeId == 0 || c.position.RangeId == d.RangeId {
		return false
	}
	if c.Generation == 0 {
		return c.isStored
	}
	return !c.isStored && c.Generation <= d.Generation
}

// addUnclaimedLogs adds the logs that no range has replayed, if isIncluded accepts them.
func (r *replayer) addUnclaimedLogs(isIncluded func(raftlog.GroupID) bool) {
	for _, id := range slices.SortedFunc(maps.Keys(r.groups), func(a, b raftlog.GroupID) int {
		return cmp.Or(cmp.Compare(a.RangeID, b.RangeID), cmp.Compare(a.ReplicaID, b.ReplicaID))
	}) {
		if isIncluded(id) && r.copies[id.RangeID] == nil && !r.isSuperseded(r.groups[id]) {
			r.addWholeLog(id)
		}
	}
}

func (r *replayer) addWholeLog(id raftlog.GroupID) {
	r.remainders = append(r.remainders, remainder{id.RangeID, r.groups[id].Base, r.groups[id].Entries})
	for _, position := range listCommittedPositions(r.groups[id]) {
		r.committedPositions = append(r.committedPositions, &zephyrv1.RangePosition{RangeId: id.RangeID, Position: uint64(position)})
	}
	delete(r.groups, id)
}

// listCommittedPositions returns the last position of each term that log shows to be committed.
func listCommittedPositions(log *raftlog.IntactGroup) []routing.Position {
	positions := []routing.Position{log.Base}
	for _, entry := range log.Entries {
		switch last := &positions[len(positions)-1]; {
		case entry.Position.Index() > log.Commit:
		case entry.Position.Term() == last.Term():
			*last = entry.Position
		default:
			positions = append(positions, entry.Position)
		}
	}
	return positions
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

// listRemainingCommands returns the commands of one log after another.
func (r *replayer) listRemainingCommands() (commands []remainingCommand, _ error) {
	for logIndex := 0; logIndex < len(r.remainders); logIndex++ { //nolint:intrange // followChange adds logs.
		rangeID, entries := r.remainders[logIndex].rangeID, r.remainders[logIndex].entries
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
			position := &zephyrv1.RangePosition{RangeId: rangeID, Generation: max(generation, command.Generation), Position: uint64(entry.Position)}
			commands = append(commands, remainingCommand{Command: command, position: position, sequence: sequence, sortTime: command.UnixNanoseconds})
		}
	}
	return commands, nil
}

// sortCommands puts commands, which are from logCount logs, in the order of each log and of the splits and merges
// between them, and else of their leaders' clocks. It also passes the generation of a split on to the children.
func sortCommands(commands []remainingCommand, logCount int) {
	splits, endTimes := map[uint64]*remainingCommand{}, map[uint64]int64{}
	// Each pass follows at least one more split or merge.
	for pass, isChanged := 0, true; isChanged && pass < logCount; pass++ {
		lastTimes, splitCount := map[uint64]int64{}, len(splits)
		for index := range commands {
			command := &commands[index]
			rangeID := command.position.RangeId
			command.sortTime = max(command.sortTime, lastTimes[rangeID]+1, endTimes[command.Change.GetAbsorbed().GetRangeId()]+1)
			if split := splits[rangeID]; split != nil {
				command.sortTime, command.position.Generation = max(command.sortTime, split.sortTime+1), max(command.position.Generation, split.position.Generation)
			}
			for _, child := range command.Change.GetChildren() {
				splits[child.RangeId] = command
			}
			lastTimes[rangeID] = command.sortTime
		}
		isChanged, endTimes = len(splits) != splitCount || !maps.Equal(lastTimes, endTimes), lastTimes
	}
	slices.SortStableFunc(commands, func(a, b remainingCommand) int { return cmp.Compare(a.sortTime, b.sortTime) })
}

// followChange includes the ranges that change, in the remainder of rangeID, absorbs or creates.
func (r *replayer) followChange(rangeID uint64, change *wire.Change) {
	for _, id := range []uint64{rangeID, change.Absorbed.GetRangeId()} {
		if c := r.copies[id]; c != nil {
			c.markEndUnknown()
		}
	}
	if c := r.copies[rangeID]; c != nil && change.Range.Generation <= c.state.Range.Generation {
		return // The state has the children, unless they have been destroyed.
	}
	for _, child := range change.Children {
		r.addUnclaimedLogs(func(id raftlog.GroupID) bool {
			return id.RangeID == child.RangeId && (r.estimate == nil || id.ReplicaID > r.estimate.Tombstones[id.RangeID])
		})
	}
}

// applyRemainders applies each write with a known outcome to the incomplete copy that has its key. A lost entry
// may be a split or a merge, so the descriptors no longer tell the range of a key.
func (r *replayer) applyRemainders(ctx context.Context) error {
	commands, err := r.listRemainingCommands()
	if sortCommands(commands, len(r.remainders)); err == nil && r.estimate != nil {
		removeRefusedUploads(commands)
		if err = r.markStoredCommands(commands); err == nil {
			r.counters, err = r.newVersionCounters(commands)
			r.raiseLastVersion(commands)
		}
	}
	copies := slices.DeleteFunc(r.listCopies(), func(c *rangeCopy) bool { return c.lastExact == nil })
	for _, command := range commands {
		if counter := r.counters[command.position.RangeId]; counter != nil && !command.isStored {
			counter.readProposerCounter(routing.Position(command.position.Position).Index(), command.Command)
		}
		if err == nil && command.Import != nil && !command.isStored {
			err = cmp.Or(r.applyRemainingImport(copies, command), context.Cause(ctx))
		}
		for _, write := range command.Writes {
			if c := findCopy(copies, write.Key); err == nil && c != nil {
				err = cmp.Or(r.applyRemainingWrite(c, command, write), context.Cause(ctx))
			}
		}
		r.followCommand(command)
	}
	for _, c := range copies {
		c.skipVersions() // A restored cluster must start above the versions of the lost entries.
	}
	if err != nil || len(commands) == 0 {
		return err
	}
	return deleteLiveGarbage(r.engine, func(key, _ []byte) bool { return r.keys[string(key)] != nil && findCopy(copies, key) != nil })
}

// findCopy returns the one of copies, which are in key order, that has the object or garbage record with key, or nil.
func findCopy(copies []*rangeCopy, key []byte) *rangeCopy {
	if keys.IsGarbage(key) {
		key = keys.DecodeGarbageKey(key)
	}
	index := sort.Search(len(copies), func(index int) bool { return bytes.Compare(copies[index].state.Range.EndKey, key) > 0 })
	if index == len(copies) || !routing.ContainsKey(copies[index].state.Range, key) {
		return nil
	}
	return copies[index]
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

// newLoggedWrite returns, without a value, the record that orders the write of key in command against another copy.
// previous is the value that it replaces. If command is from another range than c, the end of c becomes unknown.
func (r *replayer) newLoggedWrite(c *rangeCopy, command remainingCommand, key, previous []byte) *zephyrv1.LoggedWrite {
	d, position := c.state.Range, proto.CloneOf(command.position)
	minGeneration := d.Generation
	if position.RangeId != d.RangeId {
		c.markEndUnknown()
		minGeneration++
	}
	logged := &zephyrv1.LoggedWrite{Key: key, Position: position, UnixNanoseconds: command.UnixNanoseconds}
	if position.LastVersion = command.LastVersion; command.Generation == 0 {
		position.Generation, logged.HasUnknownOrder = max(position.Generation, minGeneration), d.RangeId == 0
	}
	if command.isStored {
		return logged // The versions of the state may be later.
	}
	if d.RangeId != 0 {
		position.LastVersion = max(position.LastVersion, c.committedVersion)
	} else {
		position.LastVersion = max(position.LastVersion, r.estimate.Applied[position.RangeId].GetLastVersion(), r.getPrecedingVersion(key, previous))
	}
	if counter := r.counters[position.RangeId]; counter != nil {
		if lowest, highest := counter.lastVersion.getBounds(); lowest == highest {
			logged.NextVersion = lowest + 1
		}
	}
	return logged
}

func (r *replayer) applyRemainingWrite(c *rangeCopy, command remainingCommand, write *wire.Write) (err error) {
	d := c.state.Range
	if command.isObsolete(d) {
		return nil
	}
	var value []byte
	var isDamaged bool
	if key := r.keys[string(write.Key)]; key != nil && key.isDamaged {
		isDamaged = true
	} else if r.estimate != nil {
		value, isDamaged, err = readValue(r.engine, write.Key)
	}
	logged := r.newLoggedWrite(c, command, write.Key, value)
	position := logged.Position
	if isDamaged && r.estimate.Applied[position.RangeId] == nil {
		position.LastVersion, logged.NextVersion = command.LastVersion, 0 // The damage may hide that the state includes the write.
	}
	switch {
	// A stored delete changes nothing, but another copy may lack it.
	case err != nil, command.isStored && !isDamaged && (len(value) > 0 || !write.IsDelete):
		return err
	case command.isStored && isDamaged:
		key := r.getLoggedKey(write.Key)
		key.isUnknown, key.isDamaged = true, true
	case command.isStored && d.RangeId == 0 && !write.AcknowledgesGarbage:
		if counter := r.counters[position.RangeId]; counter != nil {
			counter.recordDelete(write.Key)
		}
		// The condition may have failed, and the key have left the store. The version that it names is gone either way.
		if key := r.keys[string(write.Key)]; write.IfVersion != 0 && (key == nil || key.lastWrite.GetPosition().GetRangeId() == 0) {
			position.RangeId, position.LastVersion, logged.HasUnknownOrder = 0, write.IfVersion, true
			if key = r.getLoggedKey(write.Key); write.IfVersion >= key.lastWrite.GetPosition().GetLastVersion() {
				key.lastWrite = logged
			}
			return nil
		}
	}
	if write, err = r.decideRemainingWrite(command, write); write == nil {
		return err
	}
	if c.skipVersions(); d.FrozenFor != nil {
		c.state.Range = d.CloneVT()
		c.state.Range.FrozenFor = nil
	}
	err = r.commitWrites(c, routing.Position(c.state.AppliedPosition), []*wire.Write{write}, command.UnixNanoseconds, position)
	if err == nil && !write.AcknowledgesGarbage {
		key := r.getLoggedKey(write.Key)
		logged.Value, logged.EarlierPutTimes, key.lastWrite = key.lastWrite.Value, key.putTimes, logged
		if command.Generation == 0 && !write.IsDelete {
			key.putTimes = append(key.putTimes, command.UnixNanoseconds)
		}
	}
	return err
}

// getPrecedingVersion returns the highest true version that is known to precede the next write of key, which has value.
func (r *replayer) getPrecedingVersion(key, value []byte) uint64 {
	if logged := r.keys[string(key)]; logged != nil && logged.lastWrite.GetPosition().GetRangeId() != 0 {
		return logged.lastWrite.Position.LastVersion
	}
	return keys.GetVersion(value)
}
