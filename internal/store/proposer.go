package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// writeCapacity bounds the cost of the writes that are queued or in flight on a store. One account's
// part lasts 260 ms at 200,000 writes per second, which covers a garbage collection.
const writeCapacity = 64 << 10

// delayCapacity bounds the cost of the writes that wait for their account's share of the throttle.
// One account can use 1,024 of it, so that as many sequential callers slow down without errors.
const delayCapacity = 1280

// delayedRequest is a request of which every write was throttled.
type delayedRequest struct {
	call    call
	rangeID uint64
	writes  []*wire.Write
	// cost is held in the proposer's delayLimiter, by the account of the first write.
	cost int
}

// proposer admits writes and starts the rounds in which every led range proposes its queue.
type proposer struct {
	store    *Store
	limiter  *admission.FairLimiter
	throttle *writeThrottle
	rounds   roundTimer
	trigger  *event.Trigger
	queue    []*leadership

	// delayed is in arrival order.
	delayed      []delayedRequest
	delayLimiter *admission.FairLimiter
}

func newProposer(s *Store) *proposer {
	p := &proposer{store: s, limiter: admission.NewFairLimiter(writeCapacity), throttle: newWriteThrottle(s.config.MemoryBytes)}
	p.delayLimiter = admission.NewFairLimiter(delayCapacity)
	p.trigger = event.NewTrigger(s.loop, p.runRound)
	return p
}

func (p *proposer) tick() {
	p.rounds.tick()
	p.throttle.tick(p.store.machine.GetRequestMemoryUse())
	p.delayed = slices.DeleteFunc(p.delayed, p.resumeRequest)
}

func getWriteCost(write *wire.Write) int {
	return admission.GetWriteCost(len(write.Key) + len(write.Body))
}

// handleRequest delays a request that has only throttled writes. In any other they are refused,
// because all writes of a request share its reply.
func (p *proposer) handleRequest(c call, request *wire.WriteRequest) {
	isAdmissible := func(write *wire.Write) bool { return !p.throttle.isThrottled(write) }
	if len(request.Writes) > 0 && !slices.ContainsFunc(request.Writes, isAdmissible) {
		delayed := delayedRequest{call: c, rangeID: request.RangeId, writes: request.Writes}
		for _, write := range request.Writes {
			delayed.cost += getWriteCost(write)
		}
		if p.delayLimiter.TryAcquire(request.Writes[0].Account, delayed.cost) {
			p.delayed = append(p.delayed, delayed)
			return
		}
	}
	p.admitWrites(c, request.RangeId, request.Writes)
}

// resumeRequest admits request if its first account has a share again, or refuses it at its deadline.
// It reports whether it did either.
func (p *proposer) resumeRequest(request delayedRequest) bool {
	switch {
	case request.call.deadline <= p.store.loop.Now():
		request.call.shed("the account has used up its share of the deduplication records")
	case p.throttle.isThrottled(request.writes[0]):
		return false
	default:
		p.admitWrites(request.call, request.rangeID, request.writes)
	}
	p.delayLimiter.Release(request.writes[0].Account, request.cost)
	return true
}

func (p *proposer) admitWrites(c call, rangeID uint64, writes []*wire.Write) {
	s := p.store
	r := s.replicas.get(rangeID)
	switch {
	case r == nil || routing.IsSystem(r.descriptor()):
		s.redirect(c, wire.Code_CODE_RANGE_MISMATCH, rangeID, getWriteKeys(writes)...)
		return
	case r.leader == nil:
		s.redirect(c, wire.Code_CODE_NOT_LEADER, rangeID, getWriteKeys(writes)...)
		return
	case !s.isHealthy():
		c.fail(wire.Code_CODE_NOT_LEADER, "the disk of store %s is stalled", s.self.Address)
		return
	}
	batch := &writeBatch{call: c, writes: writes, results: make([]*wire.WriteResult, len(writes))}
	// admitted shares the request's list up to the first refusal.
	for index, write := range writes {
		hasSpace := write.IsDelete || !s.disk.isFull
		switch {
		case !hasSpace || p.throttle.isThrottled(write) || !p.limiter.TryAcquire(write.Account, getWriteCost(write)):
			batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, IsDiskFull: !hasSpace}
		case len(batch.admitted) == index:
			batch.admitted = writes[: index+1 : index+1]
		default:
			batch.admitted = append(batch.admitted, write)
		}
	}
	s.metrics.countShed(len(writes) - len(batch.admitted))
	if len(batch.admitted) == 0 {
		batch.reply(0, 0)
		return
	}
	for _, write := range batch.admitted {
		p.throttle.chargeWrite(write)
	}
	p.rounds.recordArrival(s.loop.Now(), len(batch.admitted), len(r.leader.writes.proposals) > 0)
	r.leader.enqueueWrites(batch)
}

// release returns the capacity of a batch that has been answered.
func (p *proposer) release(batch *writeBatch) {
	for _, write := range batch.admitted {
		p.limiter.Release(write.Account, getWriteCost(write))
	}
}

// schedule includes l in the next round if it has queued writes.
func (p *proposer) schedule(l *leadership) {
	if len(l.writes.pending) > 0 && !l.writes.isScheduled {
		l.writes.isScheduled = true
		p.queue = append(p.queue, l)
		p.trigger.ScheduleAfter(p.getRemainingPause())
	}
}

func (p *proposer) getRemainingPause() time.Duration {
	return p.rounds.getNextStart() - p.store.loop.Now()
}

func (p *proposer) runRound() {
	if remaining := p.getRemainingPause(); remaining > 0 {
		p.trigger.ScheduleAfter(remaining)
		return
	}
	p.rounds.startRound(p.store.loop.Now(), p.store.loop.WallTime())
	queue := p.queue
	p.queue = nil
	for _, l := range queue {
		l.writes.isScheduled = false
		l.proposeWrites()
	}
}

func getWriteKeys(writes []*wire.Write) [][]byte {
	storageKeys := make([][]byte, len(writes))
	for index, write := range writes {
		storageKeys[index] = write.Key
	}
	return storageKeys
}
