package store

import (
	"errors"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

// The unit of read cost is one point lookup.
const (
	// readCapacity bounds the cost of the reads that are queued or running on a store.
	readCapacity = 8 << 10
	// maxScanCost is the most that one scan holds, so that it never fills a limit by itself.
	maxScanCost = 256
	// A job is the share of one worker. Waking that, and a submission to the disk, each cost as much as
	// ten lookups, so the reads of an iteration share a job. Jobs grow with the backlog: with a fixed
	// size, a busy loop would cap the read rate while CPUs are idle.
	minReadJobCost = 64
	// typicalItemBytes sizes the buffer of a page.
	typicalItemBytes = 128
	// maxLoopReads bounds the lookups that one iteration makes itself. The rest queue for workers.
	maxLoopReads = 256
	// A point read waits while its connection has maxLookupBacklogBytes unsent. Scans stop before that.
	maxLookupBacklogBytes = 2 * maxScanBacklogBytes
	// maxWaitingReads bounds the reads that wait for a position or a ReadIndex round.
	maxWaitingReads = 16 << 10
)

// readPolicy bounds the queue of lookups and that of scans, so that a read ends well before its cache's timeout.
var readPolicy = admission.DelayPolicy{Threshold: 50 * time.Millisecond, Target: 100 * time.Millisecond, MinLimit: 5 * maxScanCost}

// reader serves lookups on the loop where it can, and other reads on workers.
type reader struct {
	*resources
	confirmer *confirmer
	applier   *applier
	load      *loadMonitor

	limiter      *admission.FairLimiter
	trigger      *event.Trigger
	scans        *scanGate
	diskQueue    *loopReadQueue
	pageCache    *listing.PageCache
	scanCosts    scanCostTable
	queue        []*read
	jobCount     int
	waitingCount int
	// Lookups pass waiting scans, so each kind has its own delay.
	lookupLimit, scanLimit admission.DelayLimit
	// freeLookupCount is how many more lookups jobs may start. Each may find a value of the largest size.
	freeLookupCount int
	// loopBatch has the point reads of this iteration.
	loopBatch lookupBatch
	// response and responseBody are memory for reply.
	response     wire.Message
	responseBody wire.Message_ReadResponse
}

func newReader(shared *resources, confirmer *confirmer, applier *applier, load *loadMonitor) *reader {
	reader := &reader{resources: shared, confirmer: confirmer, applier: applier, load: load, limiter: admission.NewFairLimiter(readCapacity)}
	reader.trigger = event.NewTrigger(shared.loop, func() {
		reader.runLoopReads()
		reader.startJobs()
	})
	reader.freeLookupCount = int(getMaxLookupBytes(shared.config.MemoryBytes) / keys.MaxValueBytes)
	reader.pageCache = listing.NewPageCache(getPageCacheBytes(shared.config.MemoryBytes))
	reader.scans = newScanGate(shared.loop, shared.config.MemoryBytes, reader.trigger.Schedule)
	var err error
	if reader.diskQueue, err = newLoopReadQueue(shared.loop, shared.engine); err != nil {
		shared.logger.Warn("workers read the disk for all lookups, which is slower", "error", err)
	}
	return reader
}

func (r *reader) handleRequest(c call, request *wire.ReadRequest) {
	if garbage := request.Scan.GetGarbage(); garbage.GetMinAgeNanoseconds() > 0 { // The cache's clock may be ahead.
		garbage.MaxReplacedUnixNanoseconds = min(garbage.MaxReplacedUnixNanoseconds, r.loop.WallTime().UnixNano()-garbage.MinAgeNanoseconds)
	}
	item := newRead(c, request, r.replicas.getAndPrefetch(request.RangeId))
	switch {
	case len(request.Accounts) != len(item.getKeys()) || request.Scan != nil && len(request.Keys) > 0:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "a read needs keys or a scan, and one account for each")
	case item.replica == nil:
		r.redirect(item, wire.Code_CODE_RANGE_MISMATCH)
	case !item.replica.IsServing():
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the replica of range %d on %s is not in service", request.RangeId, r.self.Address)
	case request.UseReadIndex:
		r.confirmAndRead(item)
	case r.tryStart(item):
	case request.Scan != nil && item.replica.IsTrailing(routing.Position(request.MinPosition)):
		r.redirect(item, wire.Code_CODE_NOT_LEADER)
	default:
		r.wait(item)
	}
}

func (r *reader) redirect(item *read, code wire.Code) {
	r.replicas.redirect(item.call, code, item.request.RangeId, item.getKeys()...)
}

func (r *reader) shed(item *read) {
	r.metrics.countShed(len(item.request.Accounts))
	item.call.Shed("the store's read queue is full")
}

func (r *reader) confirmAndRead(item *read) {
	l := item.replica.leader
	switch {
	case l == nil:
		r.redirect(item, wire.Code_CODE_NOT_LEADER)
	case l.readIndex.isFull():
		r.shed(item)
	default:
		r.confirmer.confirm(l, func(c confirmation) {
			if item.minIndex = max(c.CommitIndex, l.writes.findLateWrite(item.request, r.loop.WallTime())); !c.isConfirmed() {
				r.redirect(item, wire.Code_CODE_NOT_LEADER)
			} else if !r.tryStart(item) {
				r.wait(item)
			}
		})
	}
}

func (r *reader) wait(item *read) {
	if r.waitingCount >= maxWaitingReads {
		r.shed(item)
		return
	}
	r.waitingCount++
	item.replica.waitingReads = append(item.replica.waitingReads, item)
	item.replica.execute(item.replica.AwaitCommit(routing.Position(item.request.MinPosition).Index()))
	r.applier.schedule(item.replica)
}

func (r *reader) retryWaitingReads(replica *localReplica) {
	if len(replica.waitingReads) == 0 {
		return
	}
	r.waitingCount -= len(replica.waitingReads)
	replica.waitingReads = slices.DeleteFunc(replica.waitingReads, r.tryStart)
	r.waitingCount += len(replica.waitingReads)
}

// tryStart queues or refuses the read. It returns false if the replica has yet to catch up.
func (r *reader) tryStart(item *read) bool {
	replica, request := item.replica, item.request
	d, applied := replica.GetSummary(), replica.GetApplied()
	switch {
	case replica.IsStopped() || replica.lacksKeys || d.WitnessEpoch > request.WitnessEpoch:
		r.redirect(item, wire.Code_CODE_RANGE_MISMATCH)
	case item.call.Deadline <= r.loop.Now():
		item.call.Fail(wire.Code_CODE_DEADLINE_EXCEEDED, "range %d has applied only up to %s", d.RangeId, applied)
	case d.WitnessEpoch < request.WitnessEpoch || uint64(applied) < request.MinPosition || applied.Index() < item.minIndex:
		return false
	case d.FrozenFor != nil || routing.IsSystem(d) ||
		slices.ContainsFunc(item.getKeys(), func(key []byte) bool { return !routing.ContainsKey(d, key) }):
		r.redirect(item, wire.Code_CODE_RANGE_MISMATCH)
	default:
		if item.response.Position = uint64(applied); request.Scan != nil {
			item.rangeEnd = replica.GetDescriptor().EndKey
		} else if replica.leader != nil {
			prefetch.ForWrite(&replica.leader.load)
		}
		if request.Scan != nil || len(r.loopBatch.lookups)+len(request.Keys) > maxLoopReads || item.hasReplyBacklog() {
			r.admit(item)
		} else {
			r.loopBatch.addRead(item)
		}
		r.trigger.Schedule()
	}
	return true
}

// runLoopReads answers the point reads of this iteration that do not need the disk, and queues the
// others. A lookup costs less than handing it to a worker, and its reply leaves an iteration sooner.
func (r *reader) runLoopReads() {
	defer r.loopBatch.reset()
	if len(r.loopBatch.reads) == 0 || r.workers.IsHalted() {
		return
	}
	r.loopBatch.readCached(r.engine)
	for _, item := range r.loopBatch.reads {
		if hasPendingLookup(item.memory.lookups) {
			item.copyValues()
			r.admit(item)
			continue
		}
		for _, key := range item.request.Keys {
			r.load.recordRead(item.replica.leader, key, 1)
		}
		r.finish(item)
		item.recycle()
	}
}

func (r *reader) admit(item *read) {
	item.unitCost = 1
	if scan := item.request.Scan; scan != nil {
		item.unitCost = min(r.scanCosts.estimateCost(item.request.Accounts[0], scan), maxScanCost)
	}
	item.admittedAt = r.loop.Now()
	freeCost := r.getDelayLimit(item).GetFreeCost(readPolicy, item.admittedAt)
	for index, key := range item.getKeys() {
		if r.limiter.TryAcquireWithin(item.request.Accounts[index], item.unitCost, freeCost-item.cost) {
			item.cost += item.unitCost
			r.load.recordRead(item.replica.leader, key, 1)
		} else {
			item.shedKey(index)
		}
	}
	if item.cost == 0 {
		r.shed(item)
		return
	}
	r.metrics.countShed(len(item.response.ShedIndexes))
	r.getDelayLimit(item).Acquire(item.cost)
	r.queue = append(r.queue, item)
}

func (r *reader) getDelayLimit(item *read) *admission.DelayLimit {
	if item.request.Scan != nil {
		return &r.scanLimit
	}
	return &r.lookupLimit
}

func (r *reader) startJobs() {
	jobCost := max(minReadJobCost, r.limiter.GetTotalCost()/r.config.WorkerCount)
	for len(r.queue) > 0 && r.jobCount < r.config.WorkerCount {
		firstIndex := slices.IndexFunc(r.queue, r.canStart)
		if firstIndex < 0 {
			r.scans.scheduleRetry()
			return
		}
		// A scan takes as long as dozens of lookups, so the two never share a job.
		isScan, cost := r.queue[firstIndex].request.Scan != nil, 0
		job := readJobPool.Get().(*readJob)
		r.queue = slices.DeleteFunc(r.queue, func(item *read) bool {
			isTaken := cost < jobCost && (item.request.Scan != nil) == isScan && r.canStart(item)
			if isTaken && isScan {
				r.scans.acquire()
			} else if isTaken {
				r.freeLookupCount -= item.cost
			}
			if isTaken {
				job.items, cost = append(job.items, item), cost+item.cost
			}
			return isTaken
		})
		if r.jobCount++; isScan || r.diskQueue == nil || job.hasExpiredItem(r.loop.Now()) {
			r.startOnWorker(job)
		} else {
			r.startOnLoop(job)
		}
	}
}

// canStart lets an expired read pass a full connection, because it reads nothing.
func (r *reader) canStart(item *read) bool {
	switch {
	case item.call.Deadline <= r.loop.Now():
		return true
	case item.request.Scan != nil:
		return r.scans.canStart(item.call.Conn)
	default:
		return r.freeLookupCount > 0 && !item.hasReplyBacklog()
	}
}

// startOnLoop leaves the lookups that the disk queue does not complete to a worker.
func (r *reader) startOnLoop(job *readJob) {
	for _, item := range job.items {
		job.addRead(item)
	}
	r.diskQueue.StartGet(job.lookups, job.values, func(values []byte) {
		if r.workers.IsHalted() {
			return
		}
		job.values = values
		if job.returnLookups(); hasPendingLookup(job.lookups) {
			job.reads, job.lookups = job.reads[:0], job.lookups[:0]
			r.startOnWorker(job)
		} else {
			r.finishJob(job)
		}
	})
}

func (r *reader) startOnWorker(job *readJob) {
	now := r.loop.Now()
	for _, item := range job.items {
		if scan := item.request.Scan; scan != nil {
			byteCount := int(min(scan.MaxItems, keys.MaxListKeys)) * typicalItemBytes
			item.pageBuffer = slices.Grow(r.loop.TakeBuffer(byteCount), byteCount)
		}
	}
	r.workers.Run(func() error {
		job.run(r.machine, r.engine, r.pageCache, now)
		return nil
	}, func(error) { r.finishJob(job) })
}

func (r *reader) finishJob(job *readJob) {
	r.jobCount--
	for _, item := range job.items {
		item.forEachAdmitted(func(index int) { r.limiter.Release(item.request.Accounts[index], item.unitCost) })
		if !errors.Is(item.err, errReadExpired) {
			r.getDelayLimit(item).RecordCompletion(readPolicy, item.admittedAt, r.loop.Now(), item.cost)
		}
		r.getDelayLimit(item).Release(item.cost)
		if r.finish(item); item.request.Scan != nil {
			r.scans.release()
		} else {
			r.freeLookupCount += item.cost
		}
		item.recycle()
	}
	job.recycle()
	if len(r.queue) > 0 {
		r.trigger.Schedule()
	}
}

func (r *reader) finish(item *read) {
	switch err := item.err; {
	case item.replica.IsStopped() || item.replica.GetSummary().WitnessEpoch != item.request.WitnessEpoch:
		// Keys leave a store only after their replica has stopped or split, so if neither has
		// happened by now, they were all there during the read.
		r.redirect(item, wire.Code_CODE_RANGE_MISMATCH)
	case errors.Is(err, errReadExpired):
		r.shed(item) // DEADLINE_EXCEEDED would say that the replica lags, and send the read to the leader.
	case err != nil:
		r.metrics.readErrors.Inc()
		item.call.Fail(wire.Code_CODE_UNAVAILABLE, "read range %d on %s: %v", item.request.RangeId, r.self.Address, err)
	default:
		r.reply(item)
	}
}

func (r *reader) reply(item *read) {
	r.metrics.reads.Add(float64(len(item.request.Accounts) - len(item.response.ShedIndexes)))
	item.response.Values = item.memory.values
	for _, lookup := range item.memory.lookups {
		item.response.Values = append(item.response.Values, lookup.Value)
	}
	r.responseBody.ReadResponse, r.response.Body = &item.response, &r.responseBody
	item.call.Reply(&r.response)
	if page := item.response.Page; page != nil {
		r.loop.RecycleBuffer(page.Items)
		r.scanCosts.recordCost(item.request.Accounts[0], int(page.Cost))
		r.load.recordScan(item.replica.leader, item.request.Scan.StartKey, int(page.Cost))
	}
}
