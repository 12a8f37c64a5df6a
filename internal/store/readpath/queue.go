package readpath

import (
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// The unit of read cost is one point lookup.
const (
	// maxQueuedCost bounds the reads of each kind that wait for a job.
	maxQueuedCost = 32 << 10
	// maxScanCost is the most that one scan counts for.
	maxScanCost = 256
	// A job is the share of one worker. Waking that, and a submission to the disk, each cost as much as
	// ten lookups, so the reads of an iteration share a job. Jobs grow with the backlog: with a fixed
	// size, a busy loop would cap the read rate while CPUs are idle.
	minReadJobCost, maxReadJobCost = 64, 512
	// maxSpareJobCount covers the jobs that run at once while the disk keeps up.
	maxSpareJobCount = 16
	// typicalItemBytes sizes the buffer of a page. Its first objects may be plain.
	typicalItemBytes = 256
)

// jobQueue admits the reads of a Reader that need the disk or a worker, and runs them as jobs.
type jobQueue struct {
	reader *Reader
	config *Config

	// A scan takes as long as dozens of lookups, and has other limits. With one queue for both, each free slot would
	// cost a pass over all the waiting reads of the other kind.
	lookups, scans kindQueue
	scanGate       *scanGate
	diskQueue      *loopReadQueue
	scanCosts      scanCostTable
	// freeLookupCount is how many more lookups jobs may start. Each may find a value of the largest size.
	freeLookupCount int
	// newJobs is those that startJobs is filling, and spareJobs those that have ended.
	newJobs, spareJobs []*readJob
	// onClosed is set from close until the last job has ended.
	onClosed func()
}

// kindQueue is the waiting and the running reads of one kind.
type kindQueue struct {
	*admission.Queue[*Read]
	// lanes numbers the connections of the waiting reads, because a backlog of replies blocks only one of them.
	lanes map[event.Conn]uint32
	// jobCount includes those in jobQueue.newJobs. openJob, unless it is nil, is one of them that is not full.
	jobCount int
	openJob  *readJob
	// runningCost is that of the reads in jobs.
	runningCost int
}

func newJobQueue(reader *Reader) *jobQueue {
	config := &reader.source.config
	q := &jobQueue{
		reader: reader, config: config,
		scanGate:        newScanGate(reader.loop, config.MaxPageBytes, reader.trigger.Schedule),
		freeLookupCount: int(config.MaxLookupBytes / keys.MaxValueBytes),
	}
	for _, kind := range q.listKinds() {
		kind.Queue, kind.lanes = admission.NewQueue(maxQueuedCost, admission.MaxStandingWait, q.shed), map[event.Conn]uint32{}
	}
	var err error
	q.diskQueue, err = newLoopReadQueue(reader.loop, config.Engine)
	if err != nil {
		config.Logger.Warn("workers read the disk for all lookups, which is slower", "error", err)
	}
	return q
}

func (q *jobQueue) listKinds() [2]*kindQueue { return [2]*kindQueue{&q.lookups, &q.scans} }

func (q *jobQueue) getKind(item *Read) *kindQueue {
	if item.Request.Scan != nil {
		return &q.scans
	}
	return &q.lookups
}

func (q *jobQueue) admit(item *Read) {
	accounts, kind := item.Request.Accounts, q.getKind(item)
	work := admission.Work{
		Account: admission.FindMajorityAccount(len(accounts), func(index int) uint32 { return accounts[index] }),
		Class:   item.Call.GetClass(), Cost: len(accounts), Deadline: item.Call.Deadline,
	}
	if scan := item.Request.Scan; scan != nil {
		work.Cost = min(q.scanCosts.estimateCost(work.Account, scan), maxScanCost)
		if scan.Queue != nil {
			work.Class = admission.ClassBackground
		}
	}
	lane, isKnown := kind.lanes[item.Call.Conn]
	if !isKnown {
		lane = uint32(len(kind.lanes))
		kind.lanes[item.Call.Conn] = lane
	}
	work.Lane = lane
	item.work = work
	for _, key := range GetKeys(item.Request) { // A refused read is load too.
		q.reader.recordLoad(item.replica.rangeID, key, 1, false)
	}
	kind.Push(work, item, q.reader.loop.Now())
}

// shed refuses the keys of the account under which item has waited. Those of other accounts get one more turn.
// A read that has spent its time waiting for a position shows a lagging replica and no overload, so another may answer it.
func (q *jobQueue) shed(item *Read, wait time.Duration) {
	if item.hasAwaitedPosition && wait < admission.MaxStandingWait && q.reader.loop.Now() >= item.Call.Deadline {
		q.reader.fail(item, ErrLagging)
		return
	}
	item.Call.QueueWait = max(wait, admission.MaxStandingWait)
	q.config.LookupWaits.record(item, item.Call.QueueWait)
	accounts := item.Request.Accounts
	otherIndex := slices.IndexFunc(accounts, func(account uint32) bool { return account != item.work.Account })
	if otherIndex < 0 || len(item.Response.ShedIndexes) > 0 || q.reader.isClosed {
		q.reader.shed(item)
		return
	}
	for index, account := range accounts {
		if account == item.work.Account {
			item.shedKey(index)
			item.work.Cost--
		}
	}
	q.config.CountShed(len(item.Response.ShedIndexes))
	item.work.Account = accounts[otherIndex]
	q.getKind(item).Push(item.work, item, q.reader.loop.Now())
}

func (q *jobQueue) startJobs() {
	for _, kind := range q.listKinds() {
		if kind.IsEmpty() {
			continue
		}
		jobCost := min(max((kind.GetCost()+kind.runningCost)/q.config.WorkerCount, minReadJobCost), maxReadJobCost)
		kind.Serve(q.reader.loop.Now(), func(item *Read, wait time.Duration) admission.Verdict { return q.tryAddToJob(item, wait, jobCost) })
		if kind.openJob = nil; kind.IsEmpty() {
			clear(kind.lanes)
		} else {
			q.scanGate.scheduleRetry()
		}
	}
	for _, job := range q.newJobs {
		switch {
		case job.kind == &q.scans:
			q.startScans(job)
		case q.diskQueue == nil:
			q.startOnWorker(job)
		default:
			q.startOnLoop(job)
		}
	}
	clear(q.newJobs)
	q.newJobs = q.newJobs[:0]
}

func (q *jobQueue) tryAddToJob(item *Read, wait time.Duration, jobCost int) admission.Verdict {
	isScan, kind := item.Request.Scan != nil, q.getKind(item)
	switch {
	case kind.openJob == nil && kind.jobCount >= q.config.WorkerCount, isScan && q.scanGate.isFull(), !isScan && q.freeLookupCount <= 0:
		return admission.ResourceFull
	case !isScan && item.hasReplyBacklog():
		return admission.FlowPaused
	case isScan && !q.scanGate.canStart(item.Call.Conn):
		return admission.FlowBlocked
	case isScan:
		q.scanGate.acquire()
	default:
		q.freeLookupCount -= item.work.Cost
	}
	if kind.openJob == nil {
		kind.openJob = q.takeJob(kind)
		q.newJobs = append(q.newJobs, kind.openJob)
		kind.jobCount++
	}
	job := kind.openJob
	job.items, job.cost = append(job.items, item), job.cost+item.work.Cost
	if job.cost >= jobCost {
		kind.openJob = nil
	}
	kind.runningCost += item.work.Cost
	item.Call.QueueWait += wait
	q.config.LookupWaits.record(item, wait)
	return admission.Started
}

func (q *jobQueue) takeJob(kind *kindQueue) (job *readJob) {
	if last := len(q.spareJobs) - 1; last >= 0 {
		job, q.spareJobs = q.spareJobs[last], q.spareJobs[:last]
	} else {
		job = &readJob{}
		job.runOnWorker, job.finish = func() { job.run(q.reader.source) }, func() { q.finishJob(job) }
		job.onLookedUp = func(values []byte) { q.finishOnLoop(job, values) }
	}
	job.kind = kind
	return job
}

func (q *jobQueue) startOnLoop(job *readJob) {
	for _, item := range job.items {
		job.addRead(item)
	}
	q.diskQueue.StartGet(job.lookups, job.values, job.onLookedUp)
}

// finishOnLoop leaves the lookups that the disk queue has not completed to a worker.
func (q *jobQueue) finishOnLoop(job *readJob, values []byte) {
	job.values = values
	job.returnLookups()
	if hasPendingLookup(job.lookups) {
		job.reads, job.lookups = job.reads[:0], job.lookups[:0]
		q.startOnWorker(job)
	} else {
		q.finishJob(job)
	}
}

// startScans answers the scans whose whole page is cached and small, which costs the loop less than waking a worker, and
// leaves the others to one.
func (q *jobQueue) startScans(job *readJob) {
	uncached := job.items[:0]
	for _, item := range job.items {
		byteCount := int(min(item.Request.Scan.MaxItems, keys.MaxListKeys)) * typicalItemBytes
		item.pageBuffer = slices.Grow(q.reader.loop.TakeBuffer(byteCount), byteCount)
		item.Response.Page = q.config.Machine.TryScan(item.Request.Scan, item.rangeEnd, item.pageBuffer, q.reader.source.pageCache)
		if item.Response.Page == nil {
			uncached = append(uncached, item)
			continue
		}
		q.scanGate.release()
		q.reader.finish(item)
	}
	clear(job.items[len(uncached):])
	if job.items = uncached; len(uncached) == 0 {
		q.finishJob(job)
	} else {
		q.startOnWorker(job)
	}
}

func (q *jobQueue) startOnWorker(job *readJob) { q.reader.loop.Go(job.runOnWorker, job.finish) }

func (q *jobQueue) finishJob(job *readJob) {
	for _, item := range job.items {
		if item.Request.Scan != nil {
			q.scanGate.release()
		} else {
			q.freeLookupCount += item.work.Cost
		}
		q.reader.finish(item)
	}
	job.kind.runningCost -= job.cost
	if job.kind.jobCount--; !job.kind.IsEmpty() {
		q.reader.trigger.Schedule()
	}
	if job.resetJob(); len(q.spareJobs) < maxSpareJobCount {
		q.spareJobs = append(q.spareJobs, job)
	}
	q.continueClose()
}

// close requires that no read is admitted afterwards.
func (q *jobQueue) close(done func()) {
	for _, kind := range q.listKinds() {
		for _, item := range kind.Extract(func(*Read) bool { return true }) {
			q.reader.fail(item, ErrMismatch)
		}
	}
	q.onClosed = done
	q.continueClose()
}

func (q *jobQueue) continueClose() {
	if done := q.onClosed; done != nil && q.lookups.jobCount+q.scans.jobCount == 0 {
		q.onClosed = nil
		q.diskQueue.close(q.reader.loop, done)
	}
}
