package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// This file applies the writes that follow a lost entry.

// lostVersionCount exceeds the versions that lost entries can have issued. The true versions of the later
// writes are unknown, and theirs must not be any that a client holds for other content.
const lostVersionCount = 1 << 36

// addUnclaimedLogs adds the logs of the ranges that only a lost split would have created.
func (r *replayer) addUnclaimedLogs(tombstones map[uint64]uint32) {
	for _, id := range slices.SortedFunc(maps.Keys(r.groups), func(a, b raftlog.GroupID) int {
		return cmp.Or(cmp.Compare(a.RangeID, b.RangeID), cmp.Compare(a.ReplicaID, b.ReplicaID))
	}) {
		if id.ReplicaID > tombstones[id.RangeID] && r.copies[id.RangeID] == nil {
			r.remainders = append(r.remainders, r.groups[id].Entries)
		}
	}
}

// listRemainingCommands returns the commands in the order of each log, and else of their leaders' clocks.
func (r *replayer) listRemainingCommands() (commands []*wire.Command, _ error) {
	for _, entries := range r.remainders {
		var lastTime int64
		for _, entry := range entries {
			command, err := replica.DecodeCommand(&wire.Command{}, entry)
			if err != nil {
				return nil, fmt.Errorf("decode entry %s: %w", entry.Position, err)
			}
			if command != nil {
				lastTime = max(lastTime, command.UnixNanoseconds)
				commands, command.UnixNanoseconds = append(commands, command), lastTime
			}
		}
	}
	slices.SortStableFunc(commands, func(a, b *wire.Command) int { return cmp.Compare(a.UnixNanoseconds, b.UnixNanoseconds) })
	return commands, nil
}

// applyRemainders applies each unconditional write to the incomplete copy that has its key. A lost entry may be a split
// or a merge, so the descriptors no longer tell the range of a key.
func (r *replayer) applyRemainders(ctx context.Context) error {
	commands, err := r.listRemainingCommands()
	copies := slices.DeleteFunc(r.listCopies(), func(c *rangeCopy) bool { return c.lastExact == nil })
	for _, c := range copies {
		c.state.LastVersion += lostVersionCount
	}
	for index := 0; index < len(commands) && err == nil; index++ {
		command := commands[index]
		for _, write := range command.Writes {
			// A lost entry may have changed the key, so the range may have refused a conditional write.
			if write.IfAbsent || (write.IfVersion != 0 && !write.AcknowledgesGarbage) {
				continue
			}
			err = cmp.Or(err, r.applyAtKey(copies, write.Key, &wire.Command{UnixNanoseconds: command.UnixNanoseconds, Writes: []*wire.Write{write}}))
		}
		if load := command.Import; len(load.GetRecords()) > 0 {
			key := apply.GetOwnerSpan(storage.Span{Start: load.LastKey, End: load.LastKey}).Start
			err = r.applyAtKey(copies, key, &wire.Command{Import: load})
		}
		err = cmp.Or(err, context.Cause(ctx))
	}
	return err
}

// applyAtKey skips command if none of copies has key, or if its condition needs a damaged file.
func (r *replayer) applyAtKey(copies []*rangeCopy, key []byte, command *wire.Command) error {
	index := sort.Search(len(copies), func(index int) bool { return bytes.Compare(copies[index].state.Range.EndKey, key) > 0 })
	if index == len(copies) || !routing.ContainsKey(copies[index].state.Range, key) {
		return nil
	}
	c := copies[index]
	if command.WitnessEpoch = c.state.Range.WitnessEpoch; command.Import != nil {
		command.Import.Generation = c.state.Range.Generation
	}
	if c.state.Range.FrozenFor != nil {
		c.state.Range = c.state.Range.CloneVT()
		c.state.Range.FrozenFor = nil
	}
	outcome, err := r.commitEntry(c.state, routing.Position(c.state.AppliedPosition), command, nil)
	if err == nil {
		c.state = outcome.State
	} else if _, isDamage := errors.AsType[*storage.SpanError](err); !isDamage {
		return err
	}
	return nil
}
