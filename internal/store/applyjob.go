package store

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/knownfields"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// applyJob is one atomic batch of the state machine, with the entries of several replicas.
type applyJob struct {
	// damage is set if the job has had no effect because of damage that a repair can remove.
	damage *storage.SpanError
	tasks  []applyTask
	// entries holds those of all tasks, in their order.
	entries []jobEntry
	// decoded is memory for a command that only the worker needs.
	decoded wire.Command
	// results backs the outcomes of entries.
	results apply.ResultArena
	sampler accountSampler
}

// applyTask is one replica's part of a job: a run of write entries, or one admin entry.
type applyTask struct {
	replica               *localReplica
	entryCount, byteCount int
	isAdmin               bool
	// leader is the leadership that proposed some of the entries, if it still exists.
	leader   *leadership
	initial  *wire.RangeState
	absorbed *localReplica

	// appliedCount is below entryCount if the job has ended early.
	appliedCount            int
	writeCount, deleteCount int
	deletedKeyBytes         int
	// unknownEntryError is set if the entry after the applied ones is of a later release.
	unknownEntryError error
}

type jobEntry struct {
	raft.Entry
	// command is set for an admin entry, and proposal for writes whose callers wait on this store.
	command  *wire.Command
	proposal *proposal
	outcome  apply.Outcome
}

func countJobEntryBytes(entries []jobEntry) (byteCount int) {
	for index := range entries {
		byteCount += countEntryBytes([]raft.Entry{entries[index].Entry})
	}
	return byteCount
}

// listTasks yields the index of each task with its entries.
func (j *applyJob) listTasks(yield func(int, []jobEntry) bool) {
	entries := j.entries
	for index := range j.tasks {
		entryCount := j.tasks[index].entryCount
		if !yield(index, entries[:entryCount]) {
			return
		}
		entries = entries[entryCount:]
	}
}

// prefetchInputs overlaps the worker's CPU cache misses, in one pass for each level of pointers.
func (j *applyJob) prefetchInputs() {
	const maxBytesPerEntry = 384
	for index := range j.entries {
		if entry := &j.entries[index]; entry.proposal == nil {
			prefetch.BytesForRead(unsafe.SliceData(entry.Data), min(len(entry.Data), maxBytesPerEntry))
		}
	}
	j.prefetchProposals()
	for index := range j.tasks {
		prefetch.ForRead(j.tasks[index].initial)
	}
	for index := range j.tasks {
		prefetch.ForRead(j.tasks[index].initial.Range)
	}
	for index := range j.tasks {
		d := j.tasks[index].initial.Range
		prefetch.ForRead(unsafe.SliceData(d.StartKey))
		prefetch.ForRead(unsafe.SliceData(d.EndKey))
	}
}

// prefetchProposals serves the worker, and then the loop that answers the writes.
func (j *applyJob) prefetchProposals() {
	const maxBatchesPerProposal = 4
	for index := range j.entries {
		if entry := &j.entries[index]; entry.proposal != nil {
			prefetch.ForRead(entry.proposal)
			prefetch.ForRead(unsafe.SliceData(entry.outcome.Results))
		}
	}
	for index := range j.entries {
		if p := j.entries[index].proposal; p != nil {
			for _, batch := range p.batches[:min(len(p.batches), maxBatchesPerProposal)] {
				prefetch.ForRead(batch)
			}
		}
	}
}

// mayBlock reports whether j needs more than the engine's lookups and one commit.
func (j *applyJob) mayBlock() bool {
	return slices.ContainsFunc(j.tasks, func(task applyTask) bool { return task.isAdmin }) ||
		slices.ContainsFunc(j.entries, func(entry jobEntry) bool { return entry.IsUnloaded() })
}

func (j *applyJob) reset() {
	j.damage = nil
	j.results.Reset()
	clear(j.tasks)
	clear(j.entries)
	j.tasks, j.entries, j.sampler.accounts = j.tasks[:0], j.entries[:0], j.sampler.accounts[:0]
}

// run is the part of a job that may run on a worker. It ends batch, which is empty, and is repeated if that fails.
func (j *applyJob) run(batch *apply.Batch, log *raftlog.Log) error {
	defer batch.Abort()
	batch.ResultArena = &j.results
	j.prefetchInputs()
	for index, entries := range j.listTasks {
		task := &j.tasks[index]
		task.unknownEntryError = nil
		if err := task.run(batch, log, entries, &j.decoded, &j.sampler); errors.Is(err, knownfields.ErrUnknown) {
			task.unknownEntryError = err
		} else if err != nil {
			return fmt.Errorf("range %d: %w", task.initial.Range.RangeId, err)
		}
	}
	return batch.Commit()
}

func (t *applyTask) run(batch *apply.Batch, log *raftlog.Log, entries []jobEntry, decoded *wire.Command, sampler *accountSampler) (err error) {
	t.appliedCount, t.writeCount, t.deleteCount, t.deletedKeyBytes = 0, 0, 0, 0
	var absorbed *wire.RangeState
	if t.absorbed != nil {
		absorbed = t.absorbed.GetState() // stopped, so the loop no longer changes it
	}
	current := t.initial
	for ; t.appliedCount < len(entries) && (t.isAdmin || !batch.IsFull()); t.appliedCount++ {
		entry := &entries[t.appliedCount]
		command := entry.command
		if entry.proposal != nil {
			command = &entry.proposal.command
		} else if command == nil {
			if err := log.LoadEntry(&entry.Entry); err != nil {
				return err
			}
			decoded.ResetVT()
			if command, err = replica.DecodeCommand(decoded, entry.Entry); err != nil {
				return fmt.Errorf("decode entry %s: %w", entry.Position, err)
			}
		}
		if entry.outcome, err = batch.Apply(current, entry.Position, command, absorbed, entry.proposal != nil); err != nil {
			return fmt.Errorf("entry %s: %w", entry.Position, err)
		}
		current = entry.outcome.State
		t.writeCount += len(command.GetWrites())
		sampler.addEntry(command.GetWrites(), len(entry.Data))
		t.deleteCount += entry.outcome.DeleteCount
		t.deletedKeyBytes += entry.outcome.DeletedKeyBytes
	}
	return nil
}

// recordDamage returns err, the result of run, unless it goes to j.damage.
func (j *applyJob) recordDamage(err error) error {
	damage, isDamage := errors.AsType[*storage.SpanError](err)
	if !isDamage || hasLocalRecords(damage.Span) {
		return err
	}
	j.damage = damage
	return nil
}
