package readpath

import (
	"errors"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// The unit of read cost is one point lookup.
const (
	// readCapacity bounds the cost of the reads that are queued or running.
	readCapacity = 8 << 10
	// maxScanCost is the most that one scan holds, so that it never fills a limit by itself.
	maxScanCost = 256
	// A job is the share of one worker. Waking that, and a submission to the disk, each cost as much as
	// ten lookups, so the reads of an iteration share a job. Jobs grow with the backlog: with a fixed
	// size, a busy loop would cap the read rate while CPUs are idle.
	minReadJobCost = 64
	// typicalItemBytes sizes the buffer of a page.
	typicalItemBytes = 128
)

// readPolicy bounds the queue of lookups and that of scans, so that a read ends well before its cache's timeout.
var readPolicy = admission.DelayPolicy{Threshold: 50 * time.Millisecond, Target: 100 * time.Millisecond, MinLimit: 5 * maxScanCost}

// jobQueue admits the reads of a Reader that need the disk or a worker, and runs them as jobs.
type jobQueue struct {
	reader *Reader
	config *Config

	limiter   *admission.FairLimiter
	scans     *scanGate
	diskQueue *loopReadQueue
	scanCosts scanCostTable
	items     []*Read
	jobCount  int
	// Lookups pass waiting scans, so each kind has its own delay.
	lookupLimit, scanLimit admission.DelayLimit
	// freeLookupCount is how many more lookups jobs may start. Each may find a value of the largest size.
	freeLookupCount int
	// onClosed is set from close until the last job has ended.
	onClosed func()
}

func newJobQueue(reader *Reader) *jobQueue {
	config := &reader.source.config
	q := &jobQueue{
		reader: reader, config: config, limiter: admission.NewFairLimiter(readCapacity),
		scans:           newScanGate(reader.loop, config.MaxPageBytes, reader.trigger.Schedule),
		freeLookupCount: int(config.MaxLookupBytes / keys.MaxValueBytes),
	}
	var err error
	q.diskQueue, err = newLoopReadQueue(reader.loop, config.Engine)
	if err != nil {
		config.Logger.Warn("workers read the disk for all lookups, which is slower", "error", err)
	}
	return q
}

func (q *jobQueue) admit(item *Read) {
	item.unitCost = 1
	if scan := item.Request.Scan; scan != nil {
		item.unitCost = min(q.scanCosts.estimateCost(item.Request.Accounts[0], scan), maxScanCost)
	}
	item.admittedAt = q.reader.loop.Now()
	freeCost := q.getDelayLimit(item).GetFreeCost(readPolicy, item.admittedAt)
	for index, key := range GetKeys(item.Request) {
		if q.limiter.TryAcquireWithin(item.Request.Accounts[index], item.unitCost, freeCost-item.cost) {
			item.cost += item.unitCost
			q.reader.load.record(item, key, 1, false)
		} else {
			item.shedKey(index)
		}
	}
	if item.cost == 0 {
		q.reader.shed(item)
		return
	}
	q.config.CountShed(len(item.Response.ShedIndexes))
	q.getDelayLimit(item).Acquire(item.cost)
	q.items = append(q.items, item)
}

func (q *jobQueue) getDelayLimit(item *Read) *admission.DelayLimit {
	if item.Request.Scan != nil {
		return &q.scanLimit
	}
	return &q.lookupLimit
}

func (q *jobQueue) startJobs() {
	jobCost := max(minReadJobCost, q.limiter.GetTotalCost()/q.config.WorkerCount)
	for len(q.items) > 0 && q.jobCount < q.config.WorkerCount {
		firstIndex := slices.IndexFunc(q.items, q.canStart)
		if firstIndex < 0 {
			q.scans.scheduleRetry()
			return
		}
		// A scan takes as long as dozens of lookups, so the two never share a job.
		isScan, cost := q.items[firstIndex].Request.Scan != nil, 0
		job := readJobPool.Get().(*readJob)
		q.items = slices.DeleteFunc(q.items, func(item *Read) bool {
			isTaken := cost < jobCost && (item.Request.Scan != nil) == isScan && q.canStart(item)
			if isTaken && isScan {
				q.scans.acquire()
			} else if isTaken {
				q.freeLookupCount -= item.cost
			}
			if isTaken {
				job.items, cost = append(job.items, item), cost+item.cost
			}
			return isTaken
		})
		q.jobCount++
		if isScan || q.diskQueue == nil || job.hasExpiredItem(q.reader.loop.Now()) {
			q.startOnWorker(job)
		} else {
			q.startOnLoop(job)
		}
	}
}

// canStart lets an expired read pass a full connection, because it reads nothing.
func (q *jobQueue) canStart(item *Read) bool {
	switch {
	case item.Call.Deadline <= q.reader.loop.Now():
		return true
	case item.Request.Scan != nil:
		return q.scans.canStart(item.Call.Conn)
	default:
		return q.freeLookupCount > 0 && !item.hasReplyBacklog()
	}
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

func (q *jobQueue) startOnWorker(job *readJob) {
	loop := q.reader.loop
	now := loop.Now()
	for _, item := range job.items {
		if scan := item.Request.Scan; scan != nil {
			byteCount := int(min(scan.MaxItems, keys.MaxListKeys)) * typicalItemBytes
			item.pageBuffer = slices.Grow(loop.TakeBuffer(byteCount), byteCount)
		}
	}
	loop.Go(func() { job.run(q.reader.source, now) }, func() { q.finishJob(job) })
}

func (q *jobQueue) finishJob(job *readJob) {
	for _, item := range job.items {
		item.forEachAdmitted(func(index int) { q.limiter.Release(item.Request.Accounts[index], item.unitCost) })
		if !errors.Is(item.Err, errReadExpired) {
			q.getDelayLimit(item).RecordCompletion(readPolicy, item.admittedAt, q.reader.loop.Now(), item.cost)
		}
		q.getDelayLimit(item).Release(item.cost)
		if item.Request.Scan != nil {
			q.scans.release()
		} else {
			q.freeLookupCount += item.cost
		}
		q.reader.finish(item)
	}
	job.recycle()
	q.jobCount--
	if len(q.items) > 0 {
		q.reader.trigger.Schedule()
	}
	q.continueClose()
}

// close requires that no read is admitted afterwards.
func (q *jobQueue) close(done func()) {
	for _, item := range q.items {
		q.reader.fail(item, ErrMismatch)
	}
	q.items, q.onClosed = nil, done
	q.continueClose()
}

func (q *jobQueue) continueClose() {
	if done := q.onClosed; done != nil && q.jobCount == 0 {
		q.onClosed = nil
		q.diskQueue.close(q.reader.loop, done)
	}
}
