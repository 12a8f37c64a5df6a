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
	// maxQueuedCost bounds the reads that wait for a job.
	maxQueuedCost = 32 << 10
	// maxScanCost is the most that one scan counts for.
	maxScanCost = 256
	// A job is the share of one worker. Waking that, and a submission to the disk, each cost as much as
	// ten lookups, so the reads of an iteration share a job. Jobs grow with the backlog: with a fixed
	// size, a busy loop would cap the read rate while CPUs are idle.
	minReadJobCost, maxReadJobCost = 64, 512
	// typicalItemBytes sizes the buffer of a page. Its first objects may be plain.
	typicalItemBytes = 256
)

// jobQueue admits the reads of a Reader that need the disk or a worker, and runs them as jobs.
type jobQueue struct {
	reader *Reader
	config *Config

	queue *admission.Queue[*Read]
	// lanes numbers the connections of the queued reads, because a backlog of replies blocks only one of them.
	lanes     map[event.Conn]uint32
	scans     *scanGate
	diskQueue *loopReadQueue
	scanCosts scanCostTable
	// jobCount includes newJobs, which startJobs is filling. openJobs has those of them, for lookups and for scans, that are not full.
	jobCount int
	newJobs  []*readJob
	openJobs [2]*readJob
	// runningCost is that of the reads in jobs.
	runningCost int
	// freeLookupCount is how many more lookups jobs may start. Each may find a value of the largest size.
	freeLookupCount int
	// onClosed is set from close until the last job has ended.
	onClosed func()
}

func newJobQueue(reader *Reader) *jobQueue {
	config := &reader.source.config
	q := &jobQueue{
		reader: reader, config: config, lanes: map[event.Conn]uint32{},
		scans:           newScanGate(reader.loop, config.MaxPageBytes, reader.trigger.Schedule),
		freeLookupCount: int(config.MaxLookupBytes / keys.MaxValueBytes),
	}
	q.queue = admission.NewQueue(maxQueuedCost, admission.MaxStandingWait, q.shed)
	var err error
	q.diskQueue, err = newLoopReadQueue(reader.loop, config.Engine)
	if err != nil {
		config.Logger.Warn("workers read the disk for all lookups, which is slower", "error", err)
	}
	return q
}

func (q *jobQueue) admit(item *Read) {
	accounts := item.Request.Accounts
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
	lane, isKnown := q.lanes[item.Call.Conn]
	if !isKnown {
		lane = uint32(len(q.lanes))
		q.lanes[item.Call.Conn] = lane
	}
	work.Lane = 2*lane + uint32(item.getJobKind())
	item.work = work
	q.queue.Push(work, item, q.reader.loop.Now())
}

// shed refuses the keys of the account under which item has waited. Those of other accounts get one more turn.
// A read that has spent its time waiting for a position shows a lagging replica and no overload, so another may answer it.
func (q *jobQueue) shed(item *Read, wait time.Duration) {
	if item.hasAwaitedPosition && wait < admission.MaxStandingWait && q.reader.loop.Now() >= item.Call.Deadline {
		q.reader.fail(item, ErrLagging)
		return
	}
	item.Call.QueueWait = max(wait, admission.MaxStandingWait)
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
	q.queue.Push(item.work, item, q.reader.loop.Now())
}

func (q *jobQueue) startJobs() {
	if q.queue.IsEmpty() {
		return
	}
	jobCost := min(max((q.queue.GetCost()+q.runningCost)/q.config.WorkerCount, minReadJobCost), maxReadJobCost)
	q.queue.Serve(q.reader.loop.Now(), func(item *Read, wait time.Duration) admission.Verdict { return q.tryAddToJob(item, wait, jobCost) })
	q.openJobs = [2]*readJob{}
	for _, job := range q.newJobs {
		switch {
		case job.items[0].Request.Scan != nil:
			q.startScans(job)
		case q.diskQueue == nil:
			q.startOnWorker(job)
		default:
			q.startOnLoop(job)
		}
	}
	clear(q.newJobs)
	q.newJobs = q.newJobs[:0]
	if q.queue.IsEmpty() {
		clear(q.lanes)
	} else {
		q.scans.scheduleRetry()
	}
}

// tryAddToJob never mixes the two kinds, because a scan takes as long as dozens of lookups.
func (q *jobQueue) tryAddToJob(item *Read, wait time.Duration, jobCost int) admission.Verdict {
	isScan, open, hasFreeWorker := item.Request.Scan != nil, &q.openJobs[item.getJobKind()], q.jobCount < q.config.WorkerCount
	switch {
	case !hasFreeWorker && q.openJobs == [2]*readJob{}:
		return admission.ResourceFull
	case !isScan && item.hasReplyBacklog():
		return admission.FlowPaused
	case !hasFreeWorker && *open == nil, isScan && !q.scans.canStart(item.Call.Conn), !isScan && q.freeLookupCount <= 0:
		return admission.FlowBlocked
	case isScan:
		q.scans.acquire()
	default:
		q.freeLookupCount -= item.work.Cost
	}
	if *open == nil {
		*open = readJobPool.Get().(*readJob)
		q.newJobs = append(q.newJobs, *open)
		q.jobCount++
	}
	job := *open
	job.items, job.cost = append(job.items, item), job.cost+item.work.Cost
	if job.cost >= jobCost {
		*open = nil
	}
	q.runningCost += item.work.Cost
	item.Call.QueueWait += wait
	for _, key := range GetKeys(item.Request) {
		q.reader.load.record(item, key, 1, false)
	}
	return admission.Started
}

// startOnLoop leaves the lookups that the disk queue does not complete to a worker.
func (q *jobQueue) startOnLoop(job *readJob) {
	for _, item := range job.items {
		job.addRead(item)
	}
	q.diskQueue.StartGet(job.lookups, job.values, func(values []byte) {
		job.values = values
		job.returnLookups()
		if hasPendingLookup(job.lookups) {
			job.reads, job.lookups = job.reads[:0], job.lookups[:0]
			q.startOnWorker(job)
		} else {
			q.finishJob(job)
		}
	})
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
		q.scans.release()
		q.reader.finish(item)
	}
	clear(job.items[len(uncached):])
	if job.items = uncached; len(uncached) == 0 {
		q.finishJob(job)
	} else {
		q.startOnWorker(job)
	}
}

func (q *jobQueue) startOnWorker(job *readJob) {
	q.reader.loop.Go(func() { job.run(q.reader.source) }, func() { q.finishJob(job) })
}

func (q *jobQueue) finishJob(job *readJob) {
	for _, item := range job.items {
		if item.Request.Scan != nil {
			q.scans.release()
		} else {
			q.freeLookupCount += item.work.Cost
		}
		q.reader.finish(item)
	}
	q.runningCost -= job.cost
	job.recycle()
	q.jobCount--
	if !q.queue.IsEmpty() {
		q.reader.trigger.Schedule()
	}
	q.continueClose()
}

// close requires that no read is admitted afterwards.
func (q *jobQueue) close(done func()) {
	for _, item := range q.queue.Extract(func(*Read) bool { return true }) {
		q.reader.fail(item, ErrMismatch)
	}
	q.onClosed = done
	q.continueClose()
}

func (q *jobQueue) continueClose() {
	if done := q.onClosed; done != nil && q.jobCount == 0 {
		q.onClosed = nil
		q.diskQueue.close(q.reader.loop, done)
	}
}
