package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// rangeCopy is the replica of a user range on one disk.
type rangeCopy struct {
	disk  *disk
	state *wire.RangeState
	// lostQueueSpans has the keys whose garbage or change records were in damaged files. The engine has none of them any more.
	lostQueueSpans []storage.Span
}

// diskReplay advances the replicas of one disk.
type diskReplay struct {
	*Salvage
	disk *disk
	// states is indexed by range ID.
	states map[uint64]*wire.RangeState
}

// replayDisk adds the replicas of d to s.copies, each at the last committed position that it can reach.
func (s *Salvage) replayDisk(ctx context.Context, d *disk) error {
	if d.lacksRangeRecords {
		return nil
	}
	r := &diskReplay{Salvage: s, disk: d, states: map[uint64]*wire.RangeState{}}
	states := slices.DeleteFunc(d.summary.Ranges, func(state *wire.RangeState) bool { return routing.IsSystem(state.Range) })
	if len(states) == 0 {
		var err error
		if states, err = r.createFirstRange(); err != nil {
			return err
		}
	}
	if err := r.replayRanges(ctx, states); err != nil {
		return err
	}
	for _, state := range r.states {
		c := &rangeCopy{disk: d, state: state}
		if err := c.deleteDamagedQueueRecords(); err != nil {
			return err
		}
		s.copies = append(s.copies, c)
	}
	return nil
}

// createFirstRange returns the empty range of a new cluster, if the logs start there and the disk has no records.
// Until its first flush, a store that has founded the cluster has nothing but its log.
func (r *diskReplay) createFirstRange() ([]*wire.RangeState, error) {
	var d *wire.Descriptor
	for _, founder := range r.disks {
		if bootstrap := founder.identity.GetBootstrap(); bootstrap != nil && len(bootstrap.JoinAddresses) == 0 {
			descriptors := routing.GetFoundingDescriptors(bootstrap)
			d = descriptors[slices.IndexFunc(descriptors, func(d *wire.Descriptor) bool { return d.RangeId == routing.FirstUserRangeID })]
		}
	}
	if d == nil || !slices.Contains(r.getLog(d.RangeId).committed, routing.InitialPosition) {
		return nil, nil
	}
	for _, span := range apply.GetSpans(d) {
		if damaged, err := r.disk.visitRecords(span, nil, func(_, _ []byte) error { return io.EOF }); errors.Is(err, io.EOF) || len(damaged) > 0 {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	state, batch := &wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition)}, r.disk.machine.NewBatch()
	batch.CreateRange(state)
	return []*wire.RangeState{state}, batch.Commit()
}

// replayRanges goes from right to left, so that a range is frozen before its left neighbour absorbs it.
func (r *diskReplay) replayRanges(ctx context.Context, states []*wire.RangeState) error {
	for _, state := range slices.Backward(states) {
		r.states[state.Range.RangeId] = state
		if err := r.replayRange(ctx, state); err != nil {
			return err
		}
	}
	return nil
}

func (r *diskReplay) replayRange(ctx context.Context, state *wire.RangeState) error {
	log := r.getLog(state.Range.RangeId)
	var descriptor *wire.Descriptor
	var committed logPrefix
	for ctx.Err() == nil {
		if descriptor != state.Range {
			descriptor, committed = state.Range, log.getCommitted(state.Range, r.checkVoters(state.Range) == nil)
			log.addGeneration(descriptor.WitnessEpoch, descriptor.Generation)
		}
		entry, isFound := log.findNext(routing.Position(state.AppliedPosition), committed)
		if !isFound || state.LacksKeys {
			return nil
		}
		outcome, err := r.applyEntry(state, entry)
		if diskerror.IsAccessFailure(err) {
			return err
		} else if err != nil {
			r.config.Logger.Warn("a replica cannot apply a committed entry", "directory", r.disk.path, "range", descriptor.RangeId, "position", entry.Position, "error", err)
			return nil
		}
		state, r.states[descriptor.RangeId] = outcome.State, outcome.State
		if err := r.replayRanges(ctx, outcome.Children); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (r *diskReplay) applyEntry(state *wire.RangeState, entry raft.Entry) (apply.Outcome, error) {
	command, err := replica.DecodeCommand(&wire.Command{}, entry)
	if err != nil {
		return apply.Outcome{}, err
	}
	right := command.GetChange().GetAbsorbed()
	absorbed := r.states[right.GetRangeId()]
	if absorbed.GetRange().GetGeneration() != right.GetGeneration() {
		absorbed = nil // The range may be frozen for an earlier attempt.
	}
	batch := r.disk.machine.NewBatch()
	defer batch.Abort()
	outcome, err := batch.Apply(state, entry.Position, command, absorbed, false)
	if err == nil {
		err = batch.Commit()
	}
	if err == nil && !outcome.IsRejected {
		delete(r.states, right.GetRangeId())
	}
	return outcome, err
}

// checkVoters returns an error unless s.wholeDisks shows everything that each voter of d has acknowledged.
func (s *Salvage) checkVoters(d *wire.Descriptor) error {
	var voterCount, wholeCount int
	for _, member := range d.Replicas {
		if !routing.IsVoter(member) {
			continue
		}
		voterCount++
		if voter := s.wholeDisks[member.Store.Id]; voter != nil && voter.summary.Tombstones[d.RangeId] < member.Id {
			wholeCount++
		}
	}
	if wholeCount < voterCount || voterCount == 0 {
		return fmt.Errorf("the disks have the whole logs of %d of its %d voters", wholeCount, voterCount)
	}
	return nil
}

// deleteDamagedQueueRecords gives up the garbage and change records of damaged files, so that their objects can be exported.
// The loss of a garbage record only leaks the bytes that it names. That of a change leaves a consumer with an old state of the key.
func (c *rangeCopy) deleteDamagedQueueRecords() error {
	var damaged []storage.Span
	for _, queue := range keys.Queues {
		span := storage.Span{Start: queue.GetBound(c.state.Range.StartKey), End: queue.GetBound(c.state.Range.EndKey)}
		spans, err := c.disk.visitRecords(span, c.state, func(_, _ []byte) error { return nil })
		if err != nil {
			return err
		}
		damaged = append(damaged, spans...)
	}
	if len(damaged) == 0 {
		return nil
	}
	for _, span := range damaged {
		c.lostQueueSpans = append(c.lostQueueSpans, apply.GetOwnerSpan(span))
	}
	if err := c.disk.engine.Commit(storage.Batch{DeletedSpans: damaged}); err != nil {
		return err
	}
	return c.disk.engine.Flush(storage.Urgent)
}
