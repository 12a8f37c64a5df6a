package store

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

const (
	// maxApplyJobs is low because applying is bound by the CPU.
	maxApplyJobs = 4
	// maxSharedJobBytes keeps a flooded range from delaying others: a larger task is a job of its own.
	maxSharedJobBytes = 64 << 10
	// maxApplyTaskBytes is large because a range applies nothing between two tasks, while it waits
	// for a busy loop.
	maxApplyTaskBytes = 1 << 20
	// followerApplyDelay lets a follower that nobody waits for apply several entries at once, which
	// share a job, a sort and the record of the applied position.
	followerApplyDelay = 20 * time.Millisecond
	// applyStallTicks without a finished job make the store report itself unhealthy.
	applyStallTicks = 100
)

// applyQueue holds the committed entries of a replica that are not applied yet.
type applyQueue struct {
	entries []*raftpb.Entry
	// isRunning means that a worker has the replica's state. isQueued records that it waits for one.
	isRunning, isQueued bool
	// isDelayed records membership in the applier's delayed list.
	isDelayed bool
	// commitWrite numbers the log batch that records the commit of the newest admin entry. The
	// entry waits for it, because a replica that forgot the commit in a crash might never learn it
	// again: the voters of an old configuration, or the other replicas of a merged range, are gone.
	commitWrite uint64
	// deleteCount counts the deletes since the range's keys were last compacted.
	deleteCount int
}

// applier applies committed entries on workers. A job is one atomic batch for several replicas.
type applier struct {
	store   *Store
	trigger *event.Trigger
	queue   []*replica
	// delayed holds the followers that delayTrigger will queue.
	delayed      []*replica
	delayTrigger *event.Trigger
	// blocked holds the replicas whose next entry waits: a merge for its right range, or an admin
	// entry for commitWrite.
	blocked    []*replica
	jobCount   int
	stallTicks int
	// retainedBytes is an upper bound of the memory that all replicas' logs hold.
	retainedBytes int
}

// applyTask is one replica's part of a job: a run of write entries, or one admin entry.
type applyTask struct {
	replica *replica
	entries []*raftpb.Entry
	// commands has one element per entry. The worker decodes those that are nil.
	commands []*wire.Command
	// leader is the leadership that proposed some of the entries, if it still exists.
	leader   *leadership
	initial  *wire.RangeState
	absorbed *replica

	outcomes                []apply.Outcome
	writeCount, deleteCount int
}

func newApplier(s *Store) *applier {
	a := &applier{store: s}
	a.trigger = event.NewTrigger(s.loop, a.startJobs)
	a.delayTrigger = event.NewTrigger(s.loop, a.scheduleDelayed)
	return a
}

func (a *applier) enqueue(r *replica, storageApply *raftpb.Message) {
	r.apply.entries = append(r.apply.entries, storageApply.Entries...)
	a.retainedBytes += countEntryBytes(storageApply.Entries)
	if log := a.store.log; slices.ContainsFunc(storageApply.Entries, isAdminEntry) {
		r.apply.commitWrite = log.open.number
		log.runAfterSync(log.open.number, a.unblock)
	} else if r.leader == nil && len(r.waitingReads) == 0 && countEntryBytes(r.apply.entries) < maxSharedJobBytes {
		a.delay(r)
		return
	}
	a.schedule(r)
}

func (a *applier) delay(r *replica) {
	if !r.apply.isDelayed {
		r.apply.isDelayed = true
		a.delayed = append(a.delayed, r)
		a.delayTrigger.ScheduleAfter(followerApplyDelay)
	}
}

func (a *applier) scheduleDelayed() {
	for _, r := range a.delayed {
		r.apply.isDelayed = false
		a.schedule(r)
	}
	a.delayed = nil
}

func (a *applier) schedule(r *replica) {
	if len(r.apply.entries) > 0 && !r.apply.isQueued && !r.apply.isRunning {
		r.apply.isQueued = true
		a.queue = append(a.queue, r)
		a.trigger.Schedule()
	}
}

func (a *applier) tick() {
	if a.jobCount > 0 {
		a.stallTicks++
	}
	if a.isDeadlocked() {
		a.store.retire(fmt.Sprintf("the disk is an old one: range %d merges a frozen replica that the store has confirmed and now lacks",
			a.blocked[0].getRangeID()))
		return
	}
	a.unblock()
}

// isDeadlocked reports whether a merge waits for a right replica that nothing is about to advance.
// Every store had applied the freeze before the merge was proposed, so this one has forgotten it.
func (a *applier) isDeadlocked() bool {
	return len(a.blocked) > 0 && a.jobCount == 0 && len(a.queue) == 0 && len(a.delayed) == 0 &&
		!slices.ContainsFunc(a.blocked, func(r *replica) bool { return r.apply.commitWrite > a.store.log.syncedNumber }) &&
		!slices.ContainsFunc(a.store.replicas.list(), func(r *replica) bool { return r.isStopped })
}

func (a *applier) isStalled() bool { return a.stallTicks >= applyStallTicks }

func (a *applier) unblock() {
	for _, r := range a.blocked {
		a.schedule(r)
	}
	a.blocked = nil
}

func (a *applier) startJobs() {
	for len(a.queue) > 0 && a.jobCount < min(a.store.config.WorkerCount, maxApplyJobs) {
		var tasks []*applyTask
		for byteCount := 0; len(a.queue) > 0 && byteCount < maxSharedJobBytes; {
			r := a.queue[0]
			if len(tasks) > 0 && countEntryBytes(r.apply.entries) > maxSharedJobBytes {
				break
			}
			a.queue, r.apply.isQueued = a.queue[1:], false
			if task := a.takeTask(r); task != nil {
				tasks = append(tasks, task)
				byteCount += countEntryBytes(task.entries)
			}
		}
		if len(tasks) > 0 {
			a.startJob(tasks)
		}
	}
}

func (a *applier) takeTask(r *replica) *applyTask {
	if r.isStopped {
		return nil
	}
	task := &applyTask{replica: r, leader: r.leader, initial: r.state}
	entries := r.apply.entries
	if isAdminEntry(entries[0]) {
		if r.apply.commitWrite > a.store.log.syncedNumber {
			a.blocked = append(a.blocked, r)
			return nil
		}
		command := mustDecodeCommand(entries[0])
		var isReady bool
		if task.absorbed, isReady = r.claimAbsorbed(command.Change); !isReady {
			a.blocked = append(a.blocked, r)
			return nil
		}
		task.commands = []*wire.Command{command}
	} else {
		for index, byteCount := 0, 0; index < len(entries) && !isAdminEntry(entries[index]) && byteCount < maxApplyTaskBytes; index++ {
			var command *wire.Command
			if r.leader != nil {
				command = r.leader.writes.findCommand(entries[index].GetIndex())
			}
			task.commands = append(task.commands, command)
			byteCount += len(entries[index].Data)
		}
	}
	task.entries, r.apply.isRunning = entries[:len(task.commands)], true
	if r.apply.entries = entries[len(task.commands):]; len(r.apply.entries) == 0 {
		r.apply.entries = nil
	}
	return task
}

func (a *applier) startJob(tasks []*applyTask) {
	a.jobCount++
	a.store.mustRunOnWorker("apply committed entries", func() error {
		batch := a.store.machine.NewBatch()
		for _, task := range tasks {
			if err := task.run(batch); err != nil {
				return fmt.Errorf("range %d: %w", task.initial.Range.RangeId, err)
			}
		}
		return batch.Commit()
	}, func() {
		a.jobCount--
		a.stallTicks = 0
		for _, task := range tasks {
			task.finish()
			a.schedule(task.replica)
		}
		a.unblock()
		if len(a.queue) > 0 {
			a.trigger.Schedule()
		}
	})
}

// run is the part of a task that runs on a worker. It is repeated if its batch fails.
func (t *applyTask) run(batch *apply.Batch) (err error) {
	t.outcomes, t.writeCount, t.deleteCount = nil, 0, 0
	var absorbed *wire.RangeState
	if t.absorbed != nil {
		absorbed = t.absorbed.state // stopped, so the loop no longer changes it
	}
	current, decoded := t.initial, wire.CommandFromVTPool()
	defer decoded.ReturnToVTPool()
	for index, entry := range t.entries {
		command, isOwn := t.commands[index], t.commands[index] != nil
		if !isOwn {
			decoded.ResetVT() // holds only writes, because takeTask decodes an admin command
			if command, err = decodeCommandInto(decoded, entry); err != nil {
				return fmt.Errorf("decode entry %s: %w", getEntryPosition(entry), err)
			}
		}
		outcome, err := batch.Apply(current, getEntryPosition(entry), command, absorbed, isOwn)
		if err != nil {
			return fmt.Errorf("entry %s: %w", getEntryPosition(entry), err)
		}
		t.outcomes, current = append(t.outcomes, outcome), outcome.State
		t.writeCount += len(command.GetWrites())
		for _, write := range command.GetWrites() {
			if write.IsDelete {
				t.deleteCount++
			}
		}
	}
	return nil
}

func (t *applyTask) finish() {
	r := t.replica
	previous := r.descriptor()
	r.state, r.apply.isRunning = t.outcomes[len(t.outcomes)-1].State, false
	r.store.proposer.rounds.recordApplied(t.writeCount)
	r.store.compactor.countDeletes(r, t.deleteCount)
	if isAdminEntry(t.entries[0]) {
		r.finishAdminEntry(t.entries[0], t.commands[0], previous, t.outcomes[0], t.absorbed)
	} else {
		t.answerWrites()
	}
	r.step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(uint64(r.id)), Entries: t.entries,
	})
	r.truncateLog()
	r.acceptTransfer()
	r.store.reader.retryWaitingReads(r)
	if l := r.leader; l != nil {
		if !l.isEstablished && r.getApplied().Term() == l.term {
			l.establish()
		}
		l.advanceReconfiguration()
		r.store.proposer.schedule(l)
	}
}

func (t *applyTask) answerWrites() {
	for index, command := range t.commands {
		if command == nil || t.leader.hasEnded {
			continue
		}
		position := getEntryPosition(t.entries[index])
		if t.outcomes[index].IsRejected {
			panic(fmt.Sprintf("range %d rejected entry %s, although nothing is proposed behind a change", t.replica.getRangeID(), position))
		}
		t.leader.finishWrites(position, t.outcomes[index].Results)
	}
}
