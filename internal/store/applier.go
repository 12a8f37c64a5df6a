package store

import (
	"errors"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

const (
	// maxApplyJobs is low because applying is bound by the CPU.
	maxApplyJobs = 4
	// maxSharedJobBytes keeps a flooded range from delaying others: a larger task is a job of its own.
	maxSharedJobBytes = 64 << 10
	// maxApplyTaskBytes is large because a range applies nothing between two tasks, while it waits
	// for a busy loop.
	maxApplyTaskBytes = 1 << 20
	// With Config.AppliesOnLoop, each iteration runs one job, whose tasks end at maxSharedJobBytes. A job of maxLoopJobBytes
	// takes under 2 ms. At maxLoopCostPerSecond, in writes and kibibytes, that is under half of the loop's time. Workers do the rest in parallel.
	maxLoopJobBytes      = maxEntryBytes + 2*maxSharedJobBytes
	maxLoopCostPerSecond = 320_000
	// maxLoopBacklogTime is how long the queue may stay non-empty before workers relieve the loop.
	maxLoopBacklogTime = 5 * time.Millisecond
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
	// deleteCount counts the deletes since the range's keys were last compacted, and tombstoneBytes is their size.
	deleteCount, tombstoneBytes int
}

// applyHandlers receive the results of the applier's jobs.
type applyHandlers struct {
	onApplied func(task *applyTask, entries []jobEntry)
	// onSampled receives the accounts that a job has sampled.
	onSampled func(accounts []uint32)
	// onDamage receives each task of a job that has had no effect. Its entries wait for a call of schedule.
	onDamage func(task *applyTask, damage *storage.SpanError)
	// onUploadMissing receives a replica that lacks the files of its next entry.
	onUploadMissing func(r *localReplica)
	// onUnknownEntry receives a task with an unknownEntryError, after onApplied.
	onUnknownEntry func(task *applyTask)
}

// applier applies committed entries, on workers or on the loop. A job is one atomic batch for several replicas.
type applier struct {
	*resources
	log      *logWriter
	handlers applyHandlers

	trigger *event.Trigger
	queue   []*localReplica
	// queuedSince is when the queue last became non-empty.
	queuedSince time.Duration
	// delayed holds the followers that the next write of the log will queue, or else delayTrigger. The loop would wait
	// during that write, and at any other time a job would delay the round's entries.
	delayed      []*localReplica
	delayTrigger *event.Trigger
	// blocked holds the replicas whose next entry waits: a merge for its right range, or an admin
	// entry for commitWrite.
	blocked []*localReplica
	// jobCount excludes the jobs that installCount counts. See startInstall.
	jobCount, installCount int
	idleJobs               []*applyJob
	stallTicks             int
	// workerJobCount is the part of jobCount that runs on workers.
	workerJobCount int
	// loopTokens limits the jobs that run on the loop.
	loopTokens admission.TokenBucket
	// loopJobTime is that of the iteration which has run the last such job, or 0 once resume has run.
	loopJobTime time.Duration
	resume      func()
	// hasHadBacklog is set when a job takes a replica with a backlog, and reset by takeBacklogFlag.
	hasHadBacklog bool
	// retainedBytes is an upper bound of the memory that all replicas' logs hold.
	retainedBytes int
}

func newApplier(shared *resources, log *logWriter, handlers applyHandlers) *applier {
	a := &applier{resources: shared, log: log, handlers: handlers}
	a.loopTokens.SetRate(maxLoopCostPerSecond, a.loop.Now())
	a.trigger = event.NewTrigger(a.loop, a.startJobs)
	a.resume = func() {
		a.loopJobTime = 0
		a.trigger.Schedule()
	}
	a.delayTrigger = event.NewTrigger(a.loop, a.scheduleDelayed)
	log.onWriteStarted = func() {
		if len(a.delayed) > 0 && log.rounds.IsAligned() {
			a.loop.Post(a.scheduleDelayed) // The iteration's messages leave first.
		}
	}
	return a
}

// enqueue takes note of the entries that have become applicable.
func (a *applier) enqueue(r *localReplica) {
	entries := r.GetLog().GetEntries(r.apply.queuedIndex, r.GetLog().GetApplicableIndex())
	byteCount := countEntryBytes(entries)
	r.apply.queuedIndex += uint64(len(entries))
	r.apply.byteCount += byteCount
	a.retainedBytes += byteCount
	if slices.ContainsFunc(entries, r.IsAdminEntry) {
		r.apply.commitWrite = a.log.open.number
		a.log.runAfterSync(a.unblock)
	} else if r.leader == nil && !r.published.HasWaitingReads() && !r.IsWorthApplyingAtOnce(r.apply.byteCount) {
		a.delay(r)
		return
	}
	a.schedule(r)
}

func countEntryBytes(entries []raft.Entry) int {
	byteCount := 0
	for _, entry := range entries {
		byteCount += entry.GetDataBytes() + raft.EntryOverheadBytes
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
		if r.apply.phase = applyQueued; len(a.queue) == 0 {
			a.queuedSince = a.loop.Now()
		}
		a.queue = append(a.queue, r)
		a.trigger.Schedule()
	}
}

func (a *applier) startJobs() {
	takenCount := 0
	for takenCount < len(a.queue) && a.jobCount < min(a.config.WorkerCount, maxApplyJobs) {
		if a.loopJobTime == a.loop.Now() { // The replies of that job leave, and a round may proceed.
			a.loop.Post(a.resume)
			break
		}
		job, isForLoop, maxTaskBytes := a.takeJob(), a.canUseLoop(), maxApplyTaskBytes
		if isForLoop {
			maxTaskBytes = maxSharedJobBytes
		}
		for byteCount := 0; takenCount < len(a.queue) && byteCount < maxSharedJobBytes; takenCount++ {
			prefetchReplicas(a.queue, takenCount, getListedReplica)
			r := a.queue[takenCount]
			if len(job.tasks) > 0 && r.apply.byteCount > maxSharedJobBytes {
				break
			}
			r.apply.phase = applyIdle
			a.hasHadBacklog = a.hasHadBacklog || r.HasApplyBacklog()
			byteCount += a.addTask(job, r, maxTaskBytes)
		}
		if len(job.tasks) == 0 {
			a.idleJobs = append(a.idleJobs, job)
			continue
		}
		a.startJob(job, isForLoop)
	}
	a.queue = slices.Delete(a.queue, 0, takenCount)
}

func (a *applier) startJob(job *applyJob, isForLoop bool) {
	a.jobCount++
	finish := func() {
		a.jobCount, a.stallTicks = a.jobCount-1, 0
		a.finishJob(job)
	}
	if isApplied := isForLoop && a.tryRunOnLoop(job); isApplied {
		a.loopJobTime = a.loop.Now()
		a.loop.Defer(func() { // startJobs is still reading the queue.
			if !a.workers.IsHalted() {
				finish()
			}
		})
		return
	}
	a.workerJobCount++
	a.workers.MustRun("apply committed entries", func() error { return job.recordDamage(job.run(a.machine.NewBatch(), a.log.file)) }, func() {
		a.workerJobCount--
		finish()
	})
}

// canUseLoop is false while a worker has a job, because the loop would compete with it for the engine.
func (a *applier) canUseLoop() bool {
	return a.config.AppliesOnLoop && !a.workers.IsHalted() && a.workerJobCount == 0 && a.loopTokens.GetDelay(a.loop.Now()) <= 0 &&
		a.loop.Now()-a.queuedSince < maxLoopBacklogTime && a.queue[0].apply.byteCount < maxApplyTaskBytes
}

// tryRunOnLoop returns false, without any effect, if job needs a worker. That includes every error, which the
// worker then meets itself.
func (a *applier) tryRunOnLoop(job *applyJob) bool {
	byteCount := countJobEntryBytes(job.entries)
	if byteCount > maxLoopJobBytes || job.mayBlock() {
		return false
	}
	err := job.run(a.machine.NewNonBlockingBatch(), a.log.file)
	a.loopTokens.Charge(byteCount / admission.BytesPerCost)
	for index := range job.tasks {
		a.loopTokens.Charge(job.tasks[index].writeCount)
	}
	return err == nil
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
func (a *applier) addTask(job *applyJob, r *localReplica, maxBytes int) (byteCount int) {
	if r.IsStopped() {
		return 0
	}
	task := applyTask{replica: r, leader: r.leader, initial: r.GetState()}
	entries := r.GetLog().GetEntries(r.GetApplied().Index(), r.apply.queuedIndex)
	if r.IsAdminEntry(entries[0]) {
		if r.apply.commitWrite > a.log.syncedNumber {
			a.blocked = append(a.blocked, r)
			return 0
		}
		command := replica.MustDecodeCommand(entries[0])
		if task.isAdmin = true; command.GetImport().GetFiles() != nil {
			a.startInstall(task, jobEntry{Entry: entries[0], command: command})
			return 0
		}
		var isReady bool
		if task.absorbed, isReady = a.replicas.findAbsorbed(r, command.Change); !isReady {
			a.blocked = append(a.blocked, r)
			return 0
		}
		if task.absorbed != nil {
			task.absorbed.stop()
		}
		job.entries, task.entryCount = append(job.entries, jobEntry{Entry: entries[0], command: command}), 1
	} else {
		for dataBytes := 0; task.entryCount < len(entries) && dataBytes < maxBytes; task.entryCount++ {
			entry := entries[task.entryCount]
			if r.IsAdminEntry(entry) {
				break
			}
			added := jobEntry{Entry: entry}
			if r.leader != nil {
				added.proposal = r.leader.writes.findProposal(entry.Position.Index())
			}
			job.entries = append(job.entries, added)
			dataBytes += entry.GetDataBytes()
		}
	}
	task.byteCount = countEntryBytes(entries[:task.entryCount])
	job.tasks, r.apply.phase = append(job.tasks, task), applyRunning
	r.apply.byteCount -= task.byteCount
	return task.byteCount
}

func (a *applier) finishJob(job *applyJob) {
	job.prefetchProposals()
	skippedCount := 0
	for index, entries := range job.listTasks {
		prefetchReplicas(job.tasks, index, func(task *applyTask) *localReplica { return task.replica })
		task := &job.tasks[index]
		task.replica.apply.phase = applyIdle
		if job.damage != nil {
			task.replica.apply.byteCount += task.byteCount
			a.handlers.onDamage(task, job.damage)
			continue
		}
		task.replica.apply.byteCount += countJobEntryBytes(entries[task.appliedCount:])
		if task.appliedCount == 0 && task.unknownEntryError == nil {
			task.replica.apply.phase = applyQueued
			a.queue = slices.Insert(a.queue, skippedCount, task.replica) // It keeps its turn.
			skippedCount++
			continue
		}
		if task.unknownEntryError != nil {
			task.replica.apply.phase = applyEnded
		}
		if task.appliedCount > 0 {
			a.handlers.onApplied(task, entries[:task.appliedCount])
		}
		if task.unknownEntryError != nil {
			a.handlers.onUnknownEntry(task)
		}
		a.schedule(task.replica)
	}
	a.replicas.changed.Signal()
	a.handlers.onSampled(job.sampler.accounts)
	job.reset()
	a.idleJobs = append(a.idleJobs, job)
	a.unblock()
	if len(a.queue) > 0 {
		a.trigger.Schedule()
	}
}

// startInstall applies an entry with imported files. That waits for a flush, so it has a job of its own,
// beside those of the other ranges.
func (a *applier) startInstall(task applyTask, entry jobEntry) {
	r, isUploadMissing := task.replica, false
	task.entryCount, task.byteCount, r.apply.phase = 1, countEntryBytes([]raft.Entry{entry.Entry}), applyRunning
	r.apply.byteCount -= task.byteCount
	job := &applyJob{tasks: []applyTask{task}, entries: []jobEntry{entry}}
	a.installCount++
	a.workers.MustRun("install imported files", func() error {
		err := job.run(a.machine.NewBatch(), a.log.file)
		if isUploadMissing = errors.Is(err, apply.ErrUploadMissing); isUploadMissing {
			return nil
		}
		return job.recordDamage(err)
	}, func() {
		if a.installCount--; isUploadMissing {
			r.apply.phase = applyEnded
			a.handlers.onUploadMissing(r)
		} else {
			a.finishJob(job)
		}
	})
}

func (a *applier) unblock() {
	for _, r := range a.blocked {
		a.schedule(r)
	}
	a.blocked = nil
}

func (a *applier) tick() {
	if a.jobCount > 0 {
		a.stallTicks++
	}
	a.unblock()
}

// isDeadlocked reports whether a merge waits for a right replica that nothing is about to advance.
// Every store had applied the freeze before the merge was proposed, so this one has forgotten it, or
// cannot replay it because of damage.
func (a *applier) isDeadlocked() bool {
	return len(a.blocked) > 0 && a.jobCount+a.installCount == 0 && len(a.queue) == 0 && len(a.delayed) == 0 &&
		!slices.ContainsFunc(a.blocked, func(r *localReplica) bool { return r.apply.commitWrite > a.log.syncedNumber }) &&
		!slices.ContainsFunc(a.replicas.list(), func(r *localReplica) bool { return r.IsStopped() })
}

// getMaxUnappliedBytes divides the memory of the logs among the replicas that compete for the workers.
func (a *applier) getMaxUnappliedBytes() int {
	return a.config.MaxLogMemoryBytes / max(1, len(a.queue)+a.jobCount)
}

func (a *applier) takeBacklogFlag() (hasHadBacklog bool) {
	hasHadBacklog, a.hasHadBacklog = a.hasHadBacklog, false
	return hasHadBacklog
}

func (a *applier) isStalled() bool { return a.stallTicks >= applyStallTicks }
