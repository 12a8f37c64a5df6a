package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const (
	// The limits of the ranges apply only while the store has minRunningCost in flight. A slow disk needs that much.
	minRunningCost = 512
	// tokenRetryDelay is how often the queue is served while nothing is applied, or while it lacks tokens.
	tokenRetryDelay = 2 * time.Millisecond
)

// entryCost is what an entry costs apart from its writes, on its leader's loop. With many ranges
// most writes have an entry to themselves.
const entryCost = 3

// proposer takes a write from its admission, in this file, through writeround.go to writereply.go.
type proposer struct {
	*resources
	disk      *diskMonitor
	load      *loadMonitor
	rounds    *batching.Rounds
	log       *logWriter
	isHealthy func() bool

	// waiting holds the requests that are not admitted yet. server serves it in this iteration, and timer in a later one.
	waiting       *admission.Queue[*writeBatch]
	server, timer *event.Trigger
	// bulkStarters has the waiting steps of backups and imports, in the order of arrival, which the chunks of an upload need.
	bulkStarters []func()
	// runningCost is that of the writes that are admitted and not answered. maxRunningCost bounds their memory.
	runningCost, maxRunningCost int
	// pipeline covers the writes of all ranges.
	pipeline    admission.CommitPipeline
	throttle    *writeThrottle
	lagThrottle *lagThrottle
	trigger     *event.Trigger
	// queue has the leaders for the next round, and round those that the current one has yet to visit.
	queue, round []*leadership
	// inFlight holds the request hashes of all proposals. With the table of applied requests it covers
	// every attempt that can still take effect: a leader has applied all earlier terms.
	inFlight intmap.Map[bool]

	// nextBatch is taken one request early, so that it is in the CPU's cache.
	nextBatch *writeBatch
	// prefetched and response are memory for prefetchWrites and reply.
	prefetched []*wire.Write
	response   wire.Message

	isLoadingRecords bool
}

func newProposer(shared *resources, disk *diskMonitor, load *loadMonitor, log *logWriter, isHealthy func() bool) *proposer {
	p := &proposer{resources: shared, disk: disk, load: load, rounds: log.rounds, log: log, isHealthy: isHealthy}
	p.maxRunningCost = int(getMaxWriteBytes(p.config.MemoryBytes) / admission.BytesPerCost / 2)
	p.waiting = admission.NewQueue(p.maxRunningCost, admission.MaxStandingWait, p.shedWrites)
	p.server, p.timer = event.NewTrigger(p.loop, p.serveWaiting), event.NewTrigger(p.loop, p.serveWaiting)
	p.throttle, p.lagThrottle = newWriteThrottle(p.config.MemoryBytes), newLagThrottle(p.config.MaxLogMemoryBytes)
	p.nextBatch = takeWriteBatch()
	p.response.Body = &wire.Message_WriteResponse{WriteResponse: &wire.WriteResponse{}}
	p.trigger = event.NewTrigger(p.loop, p.runRound)
	return p
}

// handleRequest admits or queues request as a whole, because its writes share a reply. It retains no part of request.
func (p *proposer) handleRequest(c call, request *wire.WriteRequest) {
	batch := p.nextBatch
	p.nextBatch = takeWriteBatch()
	batch.fill(c, request.Writes)
	p.monitor.Requests.Add(len(request.Writes))
	batch.rangeID, batch.cost, batch.arrivedAt = request.RangeId, 0, p.loop.Now()
	for _, write := range batch.writes {
		batch.cost += getWriteCost(write)
	}
	if !p.waiting.IsEmpty() || p.tryAdmit(batch, 0) != admission.Started {
		p.queueWrites(batch, batch.findMajorityAccount())
	}
}

func (p *proposer) queueWrites(batch *writeBatch, account uint32) {
	work := getWriteWork(batch.rangeID, account, batch.cost)
	batch.account, work.Class, work.Deadline = account, batch.call.GetClass(), batch.call.Deadline
	p.waiting.Push(work, batch, p.loop.Now())
	p.server.Schedule()
}

func getWriteWork(rangeID uint64, account uint32, cost int) admission.Work {
	return admission.Work{Account: account, Lane: admission.GetRangeLane(rangeID, 0), Class: admission.ClassForeground, Cost: cost}
}

func (p *proposer) serveWaiting() {
	if p.workers.IsHalted() {
		return
	}
	p.waiting.Serve(p.loop.Now(), p.tryAdmit)
	if !p.waiting.IsEmpty() {
		p.timer.ScheduleAfter(tokenRetryDelay)
	}
}

// shedWrites refuses the writes of the account under which batch has waited. Those of other accounts get one more turn.
func (p *proposer) shedWrites(batch *writeBatch, wait time.Duration) {
	if batch == bulkStep {
		p.startBulkStep()
		return
	}
	batch.call.QueueWait = max(wait, admission.MaxStandingWait)
	otherIndex := slices.IndexFunc(batch.writes, func(write *wire.Write) bool { return write.Account != batch.account })
	if otherIndex < 0 || batch.shedCount > 0 {
		p.metrics.countShed(len(batch.writes))
		batch.call.Shed("the store is overloaded, and the account has more than its share of the writes")
		batch.recycle()
		return
	}
	for index, write := range batch.writes {
		if write.Account == batch.account {
			batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_RESOURCE_EXHAUSTED}
			batch.cost -= getWriteCost(write)
			batch.shedCount++
		}
	}
	batch.dropRefusedBodies()
	p.queueWrites(batch, batch.writes[otherIndex].Account)
}

// tryAdmit also counts a batch that it redirects as started.
func (p *proposer) tryAdmit(batch *writeBatch, wait time.Duration) admission.Verdict {
	if batch == bulkStep {
		return p.tryStartBulkStep()
	}
	r := p.replicas.getAndPrefetch(batch.rangeID)
	switch {
	case r == nil || routing.IsSystem(r.GetSummary()):
		p.replicas.redirect(batch.call, wire.Code_CODE_RANGE_MISMATCH, batch.rangeID, getWriteKeys(batch.writes)...)
	case r.leader == nil:
		p.replicas.redirect(batch.call, wire.Code_CODE_NOT_LEADER, batch.rangeID, getWriteKeys(batch.writes)...)
	case !p.isHealthy():
		batch.call.Fail(wire.Code_CODE_NOT_LEADER, "the disk of store %s is stalled", p.self.Address)
	case p.runningCost >= p.maxRunningCost:
		return admission.ResourceFull
	case p.runningCost >= minRunningCost && p.checkFullness(&r.leader.writes):
		return admission.FlowBlocked
	case p.lagThrottle.hasLaggingVoter(r) && p.lagThrottle.checkBlocked(batch.findMajorityAccount(), p.loop.Now()):
		return admission.FlowBlocked
	default:
		if verdict := p.throttle.checkTokens(batch.cost, p.loop.Now()-batch.arrivedAt, p.loop.Now()); verdict != admission.Started {
			return verdict
		}
		batch.call.QueueWait += wait
		p.lagThrottle.recordWait(batch.account, wait, p.loop.Now())
		p.admitWrites(r, batch)
	}
	return admission.Started
}

// checkFullness reports whether the range of q may admit no further write. While all ranges are late, they wait for something
// that they share, such as a link. The store's pipeline then bounds them together, and the queue divides that by account.
// Otherwise each range would keep its least limit, and a flood would have one for each of its ranges.
func (p *proposer) checkFullness(q *writeQueue) bool {
	now := p.loop.Now()
	isProbe := q.runningCost == 0 && !q.pipeline.IsLate() // It may show that the range shares nothing with the late ones.
	return q.checkFullness(p.maxRunningCost-p.runningCost, now) ||
		!isProbe && p.pipeline.IsStanding(now) && p.pipeline.CheckFullness(p.runningCost, now)
}

func (p *proposer) admitWrites(r *localReplica, batch *writeBatch) {
	writes, q := batch.writes, &r.leader.writes
	pressure := p.disk.getRangePressure(r)
	// admitted shares the request's list up to the first refusal.
	for index, write := range writes {
		if batch.results[index] == nil {
			batch.results[index] = p.checkSpace(r, write, pressure)
		}
		switch {
		case batch.results[index] != nil:
		case len(batch.admitted) == index:
			batch.admitted = writes[: index+1 : index+1]
		default:
			batch.admitted = append(batch.admitted, write)
		}
	}
	p.metrics.countShed(len(writes) - len(batch.admitted))
	if len(batch.admitted) == 0 {
		p.reply(r.leader, batch, 0, 0)
		batch.recycle()
		return
	}
	if len(batch.admitted) < len(writes) {
		batch.dropRefusedBodies()
	}
	cost := 0
	if len(q.pending) == 0 {
		cost = entryCost
	}
	for _, write := range batch.admitted {
		cost += getRunningCost(write)
		p.throttle.chargeWrite(write)
		if writeop.Decode(write).GetCost().CopiesPrevious {
			batch.copyCount++
		}
	}
	p.throttle.recordAdmission(batch.cost, p.loop.Now())
	if p.lagThrottle.hasLaggingVoter(r) {
		p.lagThrottle.chargeWrites(batch.admitted, p.loop.Now())
	}
	isAlone := q.runningCost == 0 && batch.arrivedAt == p.loop.Now()
	p.runningCost += cost
	q.runningCost += cost
	batch.admittedAt, batch.passage = p.loop.Now(), admission.Passage{Cost: int32(cost), UsedCost: int32(q.runningCost), IsAlone: isAlone}
	batch.storePassage = admission.Passage{Cost: int32(cost), UsedCost: int32(p.runningCost), IsAlone: isAlone && p.runningCost == cost}
	p.rounds.RecordArrival(p.loop.Now(), len(batch.admitted), len(q.proposals) > 0)
	p.enqueueWrites(r.leader, batch)
}

// checkSpace returns the refusal of write for a full disk or change queue, or nil. A retry of an applied write needs no
// space, and its caller could otherwise not learn the outcome within the retry window.
func (p *proposer) checkSpace(r *localReplica, write *wire.Write, pressure wire.DiskPressure) *wire.WriteResult {
	isDiskFull := !hasSpaceFor(write, pressure)
	isQueueFull := !isDiskFull && writeop.HasChangeLabel(write) && r.leader.changes.report.GetIsFull()
	if !isDiskFull && !isQueueFull || write.RequestHashLow|write.RequestHashHigh != 0 && p.findEarlierResult(write, p.loop.WallTime()) != nil {
		return nil
	}
	return &wire.WriteResult{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, IsDiskFull: isDiskFull, IsChangeQueueFull: isQueueFull}
}

func (p *proposer) enqueueWrites(l *leadership, batch *writeBatch) {
	l.writes.pending = append(l.writes.pending, batch)
	p.schedule(l)
}

func (p *proposer) tick() {
	p.rounds.UpdateInterval(p.loop.Now())
	if p.lagThrottle.tick(p.loop.Now()); p.loop.Now() < p.lagThrottle.retentionEndsAt {
		p.metrics.lagWaitSeconds.Add(tickInterval.Seconds())
	}
	liveBytes, insertedBytes := p.machine.GetRequestSizes()
	p.throttle.tick(liveBytes, insertedBytes, p.engine.GetStatus().CommitDelayPerMebibyte, p.loop.Now())
}
