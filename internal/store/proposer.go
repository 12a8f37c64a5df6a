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
)

// These bound the writes that are queued or in flight, so that they are applied long before their caches
// give them up. A range has a limit of its own, because one worker applies it, however idle the store is.
// Its target is higher, so that in a busy store the heaviest accounts of all ranges are refused first.
var (
	storeWritePolicy = admission.DelayPolicy{Threshold: 100 * time.Millisecond, Target: 150 * time.Millisecond, MinLimit: 1280}
	rangeWritePolicy = admission.DelayPolicy{Threshold: 150 * time.Millisecond, Target: 200 * time.Millisecond, MinLimit: 1280}
)

// entryCost is what an entry costs apart from its writes, on its leader's loop. With many ranges
// most writes have an entry to themselves.
const entryCost = 3

// delayCapacity bounds the cost of the writes that wait for their account's share of the throttle.
// One account can use 1,024 of it, so that as many sequential callers slow down without errors.
const delayCapacity = 1280

// delayedRequest is a request of which every write was throttled.
type delayedRequest struct {
	*writeBatch
	rangeID uint64
	// cost is held in the proposer's delayLimiter, by the account of the first write.
	cost int
}

// proposer takes a write from its admission, in this file, through writeround.go to writereply.go.
type proposer struct {
	*resources
	disk      *diskMonitor
	load      *loadMonitor
	rounds    *batching.Rounds
	isHealthy func() bool

	// limiter bounds the memory of the admitted writes, and queueLimit their delay.
	limiter    *admission.FairLimiter
	queueLimit admission.DelayLimit
	throttle   *writeThrottle
	trigger    *event.Trigger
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

	// delayed is in arrival order.
	delayed      []delayedRequest
	delayLimiter *admission.FairLimiter

	isLoadingRecords bool
}

func newProposer(shared *resources, disk *diskMonitor, load *loadMonitor, rounds *batching.Rounds, isHealthy func() bool) *proposer {
	p := &proposer{resources: shared, disk: disk, load: load, rounds: rounds, isHealthy: isHealthy}
	p.limiter = admission.NewFairLimiter(int(getMaxWriteBytes(p.config.MemoryBytes) / admission.BytesPerCost))
	p.throttle = newWriteThrottle(p.config.MemoryBytes)
	p.nextBatch = takeWriteBatch()
	p.response.Body = &wire.Message_WriteResponse{WriteResponse: &wire.WriteResponse{}}
	p.delayLimiter = admission.NewFairLimiter(delayCapacity)
	p.trigger = event.NewTrigger(p.loop, p.runRound)
	return p
}

// handleRequest delays a request that has only throttled writes. In any other they are refused,
// because all writes of a request share its reply. It retains no part of request.
func (p *proposer) handleRequest(c call, request *wire.WriteRequest) {
	batch := p.nextBatch
	p.nextBatch = takeWriteBatch()
	batch.fill(c, request.Writes)
	isAdmissible := func(write *wire.Write) bool { return !p.throttle.isThrottled(write) }
	if len(request.Writes) > 0 && !slices.ContainsFunc(request.Writes, isAdmissible) {
		delayed := delayedRequest{writeBatch: batch, rangeID: request.RangeId}
		for _, write := range request.Writes {
			delayed.cost += getWriteCost(write)
		}
		if p.delayLimiter.TryAcquire(request.Writes[0].Account, delayed.cost) {
			p.delayed = append(p.delayed, delayed)
			return
		}
	}
	p.admitWrites(batch, request.RangeId)
}

func (p *proposer) admitWrites(batch *writeBatch, rangeID uint64) {
	c, writes := batch.call, batch.writes
	r := p.replicas.getAndPrefetch(rangeID)
	switch {
	case r == nil || routing.IsSystem(r.GetSummary()):
		p.replicas.redirect(c, wire.Code_CODE_RANGE_MISMATCH, rangeID, getWriteKeys(writes)...)
		return
	case r.leader == nil:
		p.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, rangeID, getWriteKeys(writes)...)
		return
	case !p.isHealthy():
		c.Fail(wire.Code_CODE_NOT_LEADER, "the disk of store %s is stalled", p.self.Address)
		return
	}
	if len(r.leader.writes.pending) == 0 {
		batch.entryCost = entryCost
	}
	pressure := p.disk.getRangePressure(r)
	// admitted shares the request's list up to the first refusal.
	for index, write := range writes {
		hasSpace := hasSpaceFor(write, pressure)
		switch {
		case !hasSpace || p.throttle.isThrottled(write) || !p.tryAcquire(r.leader, write.Account, batch.getCost(write, len(batch.admitted))):
			batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, IsDiskFull: !hasSpace}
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
	if batch.admittedAt = p.loop.Now(); len(batch.admitted) < len(writes) {
		batch.dropRefusedBodies()
	}
	for index, write := range batch.admitted {
		batch.totalCost += batch.getCost(write, index)
		if p.throttle.chargeWrite(write); admission.CopiesPrevious(write) {
			batch.copyCount++
		}
	}
	p.rounds.RecordArrival(p.loop.Now(), len(batch.admitted), len(r.leader.writes.proposals) > 0)
	p.enqueueWrites(r.leader, batch)
}

func (p *proposer) tryAcquire(l *leadership, account uint32, cost int) bool {
	now := p.loop.Now()
	freeCost := min(p.queueLimit.GetFreeCost(storeWritePolicy, now), l.writes.limit.GetFreeCost(rangeWritePolicy, now))
	if !p.limiter.TryAcquireWithin(account, cost, freeCost) {
		return false
	}
	p.queueLimit.Acquire(cost)
	l.writes.limit.Acquire(cost)
	return true
}

func (p *proposer) enqueueWrites(l *leadership, batch *writeBatch) {
	l.writes.pending = append(l.writes.pending, batch)
	p.schedule(l)
}

func (p *proposer) tick() {
	p.rounds.UpdateInterval(p.loop.Now())
	p.throttle.tick(p.machine.GetRequestSizes())
	p.delayed = slices.DeleteFunc(p.delayed, p.resumeRequest)
}

// resumeRequest admits request if its first account has a share again, or refuses it at its deadline.
// It reports whether it did either.
func (p *proposer) resumeRequest(request delayedRequest) bool {
	account := request.writes[0].Account
	switch {
	case request.call.Deadline <= p.loop.Now():
		request.call.Shed("the account has used up its share of the deduplication records")
	case p.throttle.isThrottled(request.writes[0]):
		return false
	default:
		p.admitWrites(request.writeBatch, request.rangeID)
	}
	p.delayLimiter.Release(account, request.cost)
	return true
}
