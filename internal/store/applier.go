package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/replica"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

const (
	// maxApplyJobs is low because applying is bound by the CPU.
	maxApplyJobs = 4
	// maxSharedJobBytes keeps a flooded range from delaying others: a larger task is a job of its own.
	maxSharedJobBytes = 64 << 10
	// maxApplyTaskBytes is large because a range applies nothing between two tasks, while it waits
	// for a busy loop.
	maxApplyTaskBytes = 1 << 20
	// applyStallTicks without a finished job make the store report itself unhealthy.
	applyStallTicks = 100
)

type applyPhase uint8

const (
	applyIdle applyPhase = iota
	// applyDelayed means that a follower collects more entries before it is queued.
	applyDelayed
	// applyQueued means that the replica waits for a worker.
	applyQueued
	// applyRunning means that a worker has the replica's state.
	applyRunning
	// applyEnded means that only a snapshot can advance the replica.
	applyEnded
)

// applyQueue tracks the committed entries in a replica's log that are not applied yet.
type applyQueue struct {
	// queuedIndex is the last of them, and byteCount the size of those that no job has taken.
	queuedIndex uint64
	byteCount   int
	phase       applyPhase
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
	queue   []*localReplica
	// delayed holds the followers that delayTrigger will queue.
	delayed      []*localReplica
	delayTrigger *event.Trigger
	// blocked holds the replicas whose next entry waits: a merge for its right range, or an admin
	// entry for commitWrite.
	blocked []*localReplica
	// jobCount excludes the jobs that installCount counts. See startInstall.
	jobCount, installCount int
	idleJobs               []*applyJob
	stallTicks             int
	// retainedBytes is an upper bound of the memory that all replicas' logs hold.
	retainedBytes int
}

func newApplier(s *Store) *applier {
	a := &applier{store: s}
	a.trigger = event.NewTrigger(s.loop, a.startJobs)
	a.delayTrigger = event.NewTrigger(s.loop, a.scheduleDelayed)
	return a
}

// enqueue takes note of the entries that have become applicable.
func (a *applier) enqueue(r *localReplica) {
	entries := r.GetLog().GetEntries(r.apply.queuedIndex, r.GetLog().GetApplicableIndex())
	byteCount := countEntryBytes(entries)
	r.apply.queuedIndex += uint64(len(entries))
	r.apply.byteCount += byteCount
	a.retainedBytes += byteCount
	if log := a.store.log; slices.ContainsFunc(entries, replica.IsAdminEntry) {
		r.apply.commitWrite = log.open.number
		log.runAfterSync(a.unblock)
	} else if r.leader == nil && len(r.waitingReads) == 0 && r.apply.byteCount < maxSharedJobBytes {
		a.delay(r)
		return
	}
	a.schedule(r)
}

func countEntryBytes(entries []raft.Entry) int {
	byteCount := 0
	for _, entry := range entries {
		byteCount += len(entry.Data) + raft.EntryOverheadBytes
	}
	return byteCount
}

func (a *applier) delay(r *localReplica) {
	if r.apply.phase == applyIdle {
		r.apply.phase = applyDelayed
		a.delayed = append(a.delayed, r)
		a.delayTrigger.ScheduleAfter(batching.FollowerApplyDelay)
	}
}

func (a *applier) scheduleDelayed() {
	for _, r := range a.delayed {
		a.schedule(r)
	}
	clear(a.delayed)
	a.delayed = a.delayed[:0]
}

func (a *applier) schedule(r *localReplica) {
	if r.apply.byteCount > 0 && r.apply.phase < applyQueued {
		r.apply.phase = applyQueued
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
			a.blocked[0].GetRangeID()))
		return
	}
	a.unblock()
}

// isDeadlocked reports whether a merge waits for a right replica that nothing is about to advance.
// Every store had applied the freeze before the merge was proposed, so this one has forgotten it.
func (a *applier) isDeadlocked() bool {
	return len(a.blocked) > 0 && a.jobCount+a.installCount == 0 && len(a.queue) == 0 && len(a.delayed) == 0 &&
		!slices.ContainsFunc(a.blocked, func(r *localReplica) bool { return r.apply.commitWrite > a.store.log.syncedNumber }) &&
		!slices.ContainsFunc(a.store.replicas.list(), func(r *localReplica) bool { return r.IsStopped() })
}

func (a *applier) isStalled() bool { return a.stallTicks >= applyStallTicks }

func (a *applier) unblock() {
	for _, r := range a.blocked {
		a.schedule(r)
	}
	a.blocked = nil
}

func (a *applier) startJobs() {
	takenCount := 0
	for takenCount < len(a.queue) && a.jobCount < min(a.store.config.WorkerCount, maxApplyJobs) {
		job := a.takeJob()
		for byteCount := 0; takenCount < len(a.queue) && byteCount < maxSharedJobBytes; takenCount++ {
			prefetchReplicas(a.queue, takenCount, getListedReplica)
			r := a.queue[takenCount]
			if len(job.tasks) > 0 && r.apply.byteCount > maxSharedJobBytes {
				break
			}
			r.apply.phase = applyIdle
			byteCount += a.addTask(job, r)
		}
		if len(job.tasks) == 0 {
			a.idleJobs = append(a.idleJobs, job)
			continue
		}
		a.jobCount++
		a.store.workers.MustRun("apply committed entries", func() error { return job.recordDamage(job.run(a.store.machine)) }, func() {
			a.jobCount, a.stallTicks = a.jobCount-1, 0
			a.finishJob(job)
		})
	}
	a.queue = slices.Delete(a.queue, 0, takenCount)
}

// startInstall applies an entry with imported files. That waits for a flush, so it has a job of its own,
// beside those of the other ranges.
func (a *applier) startInstall(task applyTask, entry jobEntry) {
	r, isUploadMissing := task.replica, false
	task.entryCount, r.apply.phase = 1, applyRunning
	r.apply.byteCount -= countEntryBytes([]raft.Entry{entry.Entry})
	job := &applyJob{tasks: []applyTask{task}, entries: []jobEntry{entry}}
	a.installCount++
	a.store.workers.MustRun("install imported files", func() error {
		err := job.run(a.store.machine)
		if isUploadMissing = errors.Is(err, apply.ErrUploadMissing); isUploadMissing {
			return nil
		}
		return job.recordDamage(err)
	}, func() {
		if a.installCount--; isUploadMissing {
			r.apply.phase = applyEnded
			a.store.awaitSnapshot(r)
		} else {
			a.finishJob(job)
		}
	})
}

func (a *applier) takeJob() (job *applyJob) {
	last := len(a.idleJobs) - 1
	if last < 0 {
		return &applyJob{}
	}
	job, a.idleJobs = a.idleJobs[last], a.idleJobs[:last]
	return job
}

// addTask adds the next entries of r to job, unless they must wait, and returns their size.
func (a *applier) addTask(job *applyJob, r *localReplica) (byteCount int) {
	if r.IsStopped() {
		return 0
	}
	task := applyTask{replica: r, leader: r.leader, initial: r.GetState()}
	entries := r.GetLog().GetEntries(r.GetApplied().Index(), r.apply.queuedIndex)
	if replica.IsAdminEntry(entries[0]) {
		if r.apply.commitWrite > a.store.log.syncedNumber {
			a.blocked = append(a.blocked, r)
			return 0
		}
		command := replica.MustDecodeCommand(entries[0])
		if task.isAdmin = true; command.GetImport().GetFiles() != nil {
			a.startInstall(task, jobEntry{Entry: entries[0], command: command})
			return 0
		}
		var isReady bool
		if task.absorbed, isReady = a.store.replicas.findAbsorbed(r, command.Change); !isReady {
			a.blocked = append(a.blocked, r)
			return 0
		}
		if task.absorbed != nil {
			task.absorbed.stop()
		}
		job.entries, task.entryCount = append(job.entries, jobEntry{Entry: entries[0], command: command}), 1
	} else {
		for dataBytes := 0; task.entryCount < len(entries) && dataBytes < maxApplyTaskBytes; task.entryCount++ {
			entry := entries[task.entryCount]
			if replica.IsAdminEntry(entry) {
				break
			}
			added := jobEntry{Entry: entry}
			if r.leader != nil {
				added.proposal = r.leader.writes.findProposal(entry.Position.Index())
			}
			job.entries = append(job.entries, added)
			dataBytes += len(entry.Data)
		}
	}
	byteCount = countEntryBytes(entries[:task.entryCount])
	job.tasks, r.apply.phase = append(job.tasks, task), applyRunning
	r.apply.byteCount -= byteCount
	return byteCount
}

func (a *applier) finishJob(job *applyJob) {
	job.prefetchProposals()
	for index, entries := range job.listTasks {
		prefetchReplicas(job.tasks, index, func(task *applyTask) *localReplica { return task.replica })
		task := &job.tasks[index]
		if job.damage != nil {
			a.returnTask(task.replica, entries, job.damage)
			continue
		}
		a.finishTask(task, entries)
		a.schedule(task.replica)
	}
	a.store.replicas.changed.Signal()
	job.reset()
	a.idleJobs = append(a.idleJobs, job)
	a.unblock()
	if len(a.queue) > 0 {
		a.trigger.Schedule()
	}
}

// finishTask answers the writes among entries, and tells the replica its new state.
func (a *applier) finishTask(task *applyTask, entries []jobEntry) {
	s, r, last := a.store, task.replica, &entries[len(entries)-1]
	r.apply.phase = applyIdle
	s.proposer.rounds.RecordApplied(task.writeCount)
	s.compactor.countDeletes(r, task.deleteCount)
	if task.isAdmin {
		s.finishAdminEntry(r, last.command, last.outcome, task.absorbed)
	} else {
		for index := range entries {
			if entry := &entries[index]; entry.proposal != nil && task.leader == r.leader {
				s.proposer.finishWrites(task.leader, entry.Position, &entry.outcome)
			}
		}
		r.execute(r.HandleWritesApplied(last.outcome.State))
	}
	s.reader.retryWaitingReads(r)
	if r.leader != nil {
		s.proposer.schedule(r.leader)
	}
}

// returnTask queues the entries of a job that has met damage again. They wait for the repair of
// their replica, if the damage may be in its range.
func (a *applier) returnTask(r *localReplica, entries []jobEntry, damage *storage.SpanError) {
	r.apply.phase = applyIdle
	for _, entry := range entries {
		r.apply.byteCount += countEntryBytes([]raft.Entry{entry.Entry})
	}
	switch s := a.store; {
	case s.workers.IsHalted() || r.IsStopped():
	case !damage.Span.Overlaps(apply.GetSpan(r.GetDescriptor())):
		a.schedule(r)
	case s.repairer.stopped != nil:
		s.loop.After(tickInterval, func() { a.schedule(r) })
	case s.repairer.needsRebuild() || !s.repairer.tryRepair(r):
		s.retire(fmt.Sprintf("the data is damaged: apply committed entries: %v", damage))
	}
}
