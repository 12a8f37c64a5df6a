package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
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
	engine  storage.Engine
	machine *apply.StateMachine
	logger  *slog.Logger
	// groups has the logs that no range has claimed.
	groups map[raftlog.GroupID]*raftlog.IntactGroup
	copies map[uint64]*rangeCopy
	// commitIndexes has those of the logs that continue a state, by range ID.
	commitIndexes map[uint64]uint64
	// committedPositions has, for each log that is a remainder as a whole, the last committed position of each term.
	committedPositions []*zephyrv1.RangePosition
	// remainders has, for each log, the entries from the first that does not continue a state.
	remainders []remainder
	// keys has every key that the replay has written or failed to decide.
	keys map[string]*loggedKey
	// missedImports has the spans of the uploads that a range may have installed, and the state lacks.
	missedImports []storage.Span
	// installedUploads has the imports whose files the replay has installed.
	installedUploads []*wire.Import
	// estimate is nil unless the copies come from addEstimatedCopies.
	estimate *stateEstimate
	counters versionCounters
}

// listCopies returns the copies in key order.
func (r *replayer) listCopies() []*rangeCopy {
	return slices.SortedFunc(maps.Values(r.copies), func(a, b *rangeCopy) int { return bytes.Compare(a.state.Range.StartKey, b.state.Range.StartKey) })
}

func newFirstRange() *wire.Descriptor {
	return &wire.Descriptor{RangeId: routing.FirstUserRangeID, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd), Generation: 1, WitnessEpoch: 1}
}

// replayLog applies the entries that continue the ranges of summary.
func (r *replayer) replayLog(ctx context.Context, summary apply.Summary) error {
	hasDiscardedKeys := slices.ContainsFunc(summary.Ranges, (*wire.RangeState).GetLacksKeys)
	ranges := slices.DeleteFunc(summary.Ranges, func(state *wire.RangeState) bool { return routing.IsSystem(state.Range) || state.LacksKeys })
	// Until its first flush, a store that has founded the cluster has nothing but its log.
	if _, log := r.findLog(routing.FirstUserRangeID, routing.InitialPosition); len(ranges) == 0 && !hasDiscardedKeys && summary.Tombstones != nil &&
		summary.Tombstones[routing.FirstUserRangeID] == 0 && log != nil && log.Base == routing.InitialPosition {
		ranges = append(ranges, &wire.RangeState{Range: newFirstRange(), AppliedPosition: uint64(routing.InitialPosition)})
		batch := r.machine.NewBatch()
		batch.CreateRange(ranges[0])
		if err := batch.Commit(); err != nil {
			return err
		}
	}
	return r.replayRanges(ctx, ranges, nil)
}

// replayRanges goes from right to left, so that a range is complete before its left neighbour absorbs it.
// parent, unless it is nil, has just created them by a split.
func (r *replayer) replayRanges(ctx context.Context, ranges []*wire.RangeState, parent *rangeCopy) error {
	for _, state := range slices.Backward(ranges) {
		c := newRangeCopy(state)
		if parent != nil {
			c.lastExact, c.lastVersion, c.hasSkippedVersions = parent.lastExact, parent.lastVersion, parent.hasSkippedVersions
			c.committedVersion = parent.committedVersion
			c.markCommitted()
		}
		r.copies[state.Range.RangeId] = c
		if err := r.replayRange(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// findLog returns the newest log of a range that has the position applied, or else its newest log, or nil.
// The store may have had earlier replicas of the range.
func (r *replayer) findLog(rangeID uint64, applied routing.Position) (raftlog.GroupID, *raftlog.IntactGroup) {
	var newest, matching raftlog.GroupID
	for id, log := range r.groups {
		if id.RangeID == rangeID && id.ReplicaID > newest.ReplicaID {
			newest = id
		}
		if id.RangeID == rangeID && id.ReplicaID > matching.ReplicaID && log.FindPosition(applied.Index()) == applied {
			matching = id
		}
	}
	id := cmp.Or(matching, newest)
	return id, r.groups[id]
}

func (r *replayer) replayRange(ctx context.Context, c *rangeCopy) error {
	id, log := r.findLog(c.state.Range.RangeId, routing.Position(c.state.AppliedPosition))
	if log == nil {
		return nil
	}
	delete(r.groups, id)
	r.commitIndexes[id.RangeID] = log.Commit
	newest, entries := c.state.Range, log.GetEntriesAfter(routing.Position(c.state.AppliedPosition))
	c.hasLastEntry = len(entries) > 0 && !log.MayLackEnd
	for ; len(entries) > 0; entries = entries[1:] {
		command, err := replica.DecodeCommand(&wire.Command{}, entries[0])
		if err != nil {
			return fmt.Errorf("decode entry %s of range %d: %w", entries[0].Position, id.RangeID, err)
		}
		c.readProposerCounter(entries[0].Position.Index(), command)
		isCommitted := entries[0].Position.Index() <= log.Commit
		if change := command.GetChange(); change != nil {
			// A change that never commits must not raise the generation, by which the disks of several
			// survivors are compared. The keys are the same without it.
			if newest, isCommitted = change.Range, r.isCommitted(change, log, entries); !isCommitted {
				command.Change = &wire.Change{BaseGeneration: change.BaseGeneration, Range: c.state.Range}
			}
		}
		if err := r.applyEntry(ctx, c, entries[0].Position, command); ctx.Err() != nil || diskerror.IsAccessFailure(err) {
			return cmp.Or(err, context.Cause(ctx))
		} else if err != nil {
			r.reportLoss(c, err)
			r.remainders, c.state.AppliedPosition = append(r.remainders, remainder{id.RangeID, log.Base, entries}), uint64(entries[len(entries)-1].Position)
			return nil
		}
		if isCommitted {
			c.markCommitted()
		}
	}
	if uint64(log.Base) > c.state.AppliedPosition {
		r.reportLoss(c, fmt.Errorf("the log starts at %s", log.Base))
		c.state.AppliedPosition = uint64(log.Base)
	} else if isLeaving(newest, id.ReplicaID) {
		r.reportLoss(c, errors.New("the range has left the store, or was leaving it"))
	}
	return nil
}

// isLeaving reports whether the range of d can acknowledge writes that the replica is never sent.
func isLeaving(d *wire.Descriptor, replicaID uint32) bool {
	return len(d.Replicas) > 0 && !slices.ContainsFunc(d.Replicas, func(member *wire.Replica) bool {
		return member.Id == replicaID && member.Role != wire.ReplicaRole_REPLICA_ROLE_OUTGOING
	})
}

func (r *replayer) reportLoss(c *rangeCopy, cause error) {
	r.logger.Warn("a range may lack writes", "range", c.state.Range.RangeId, "after", routing.Position(c.state.AppliedPosition), "error", cause)
	c.markIncomplete()
}

// isCommitted reports whether change, the first of entries, is known to be committed. The commit index
// on disk lags, but nothing is proposed behind a change, or in a range that it creates, before it applies.
func (r *replayer) isCommitted(change *wire.Change, log *raftlog.IntactGroup, entries []raft.Entry) bool {
	return entries[0].Position.Index() <= log.Commit ||
		slices.ContainsFunc(entries[1:], func(entry raft.Entry) bool { return len(entry.Data) > 0 }) ||
		slices.ContainsFunc(change.Children, func(child *wire.Descriptor) bool {
			_, childLog := r.findLog(child.RangeId, routing.InitialPosition)
			return childLog != nil
		})
}

func (r *replayer) applyEntry(ctx context.Context, c *rangeCopy, position routing.Position, command *wire.Command) error {
	if position.Index() != routing.Position(c.state.AppliedPosition).Index()+1 {
		return fmt.Errorf("the log continues at %s", position)
	}
	switch {
	case apply.IsRejected(c.state.Range, command):
		return r.commitEntry(c, position, nil)
	case command.GetImport().GetFiles() != nil:
		return r.applyImportedFiles(c, position, command)
	case command.GetChange() != nil:
		return r.applyChange(ctx, c, position, command)
	case command.GetImport() != nil:
		return r.applyImportedRecords(c, position, command.Import, command.UnixNanoseconds)
	}
	writes, err := r.decideWrites(c, command.GetWrites())
	if err != nil {
		return err
	}
	logged := c.getPosition()
	logged.Position = uint64(position)
	return r.commitWrites(c, position, writes, command.GetUnixNanoseconds(), logged)
}

func (r *replayer) applyChange(ctx context.Context, c *rangeCopy, position routing.Position, command *wire.Command) error {
	absorbedID := command.Change.GetAbsorbed().GetRangeId()
	absorbed := cmp.Or(r.copies[absorbedID], &rangeCopy{})
	outcome, err := r.commitCommand(c, position, command, absorbed.state)
	if err != nil {
		return err
	}
	c.lastExact, c.lastVersion = cmp.Or(c.lastExact, absorbed.lastExact), getMaxVersion(c.lastVersion, absorbed.lastVersion)
	if absorbed.hasSkippedVersions {
		c.skipVersions()
	}
	delete(r.copies, absorbedID)
	return r.replayRanges(ctx, outcome.Children, c)
}

// commitWrites applies writes, which have no conditions, and records them with the position logged.
func (r *replayer) commitWrites(c *rangeCopy, position routing.Position, writes []*wire.Write, unixNanoseconds int64, logged *zephyrv1.RangePosition) error {
	for _, write := range writes {
		if !write.EnqueuePrevious {
			continue
		}
		if _, isDamaged, err := readValue(r.engine, write.Key); err != nil {
			return err
		} else if isDamaged {
			write.EnqueuePrevious = false
			r.reportUnknownOutcome(c)
		}
	}
	command := &wire.Command{WitnessEpoch: c.state.Range.WitnessEpoch, UnixNanoseconds: unixNanoseconds, Writes: writes}
	outcome, err := r.commitCommand(c, position, command, nil)
	for index, result := range outcome.Results {
		if write := writes[index]; !write.AcknowledgesGarbage {
			last := &zephyrv1.LoggedWrite{Key: write.Key, Position: logged, UnixNanoseconds: unixNanoseconds}
			if r.getLoggedKey(write.Key).lastWrite = last; !write.IsDelete {
				last.Value = keys.AppendValue(nil, result.Version, unixNanoseconds, write.Body)
			}
		}
	}
	return err
}

// commitEntry applies command, which is neither a split nor a merge, and is nil for an entry without effect.
func (r *replayer) commitEntry(c *rangeCopy, position routing.Position, command *wire.Command) error {
	_, err := r.commitCommand(c, position, command, nil)
	return err
}

// commitCommand advances the state of c, unless it fails.
func (r *replayer) commitCommand(c *rangeCopy, position routing.Position, command *wire.Command, absorbed *wire.RangeState) (apply.Outcome, error) {
	batch := r.machine.NewBatch()
	defer batch.Abort()
	outcome, err := batch.Apply(c.state, position, command, absorbed, true)
	if err == nil {
		err = batch.Commit()
	}
	if err != nil {
		return apply.Outcome{}, err
	}
	c.state = outcome.State
	return outcome, nil
}
