package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// writeCapacity bounds the cost of the writes that are queued or in flight on a store. One account's
// part lasts 260 ms at 200,000 writes per second, which covers a garbage collection.
const writeCapacity = 64 << 10

// proposer admits writes and starts the rounds in which every led range proposes its queue.
type proposer struct {
	store    *Store
	limiter  *admission.FairLimiter
	throttle *writeThrottle
	rounds   roundTimer
	trigger  *event.Trigger
	queue    []*leadership
}

func newProposer(s *Store) *proposer {
	p := &proposer{store: s, limiter: admission.NewFairLimiter(writeCapacity), throttle: newWriteThrottle(s.config.MemoryBytes)}
	p.trigger = event.NewTrigger(s.loop, p.runRound)
	return p
}

func (p *proposer) tick() {
	p.rounds.tick()
	liveBytes, insertedBytes := p.store.engine.GetRequestMemoryUse()
	p.throttle.tick(p.store.loop.Now(), liveBytes, insertedBytes)
	p.limiter.SetCapacity(p.throttle.getCapacity())
}

func getWriteCost(write *wire.Write) int {
	return admission.GetWriteCost(len(write.Key) + len(write.Body))
}

func (p *proposer) handleRequest(c call, request *wire.WriteRequest) {
	s := p.store
	r := s.replicas.get(request.RangeId)
	switch {
	case r == nil || routing.IsSystem(r.descriptor()):
		s.redirect(c, wire.Code_CODE_RANGE_MISMATCH, request.RangeId, getWriteKeys(request.Writes)...)
		return
	case r.leader == nil:
		s.redirect(c, wire.Code_CODE_NOT_LEADER, request.RangeId, getWriteKeys(request.Writes)...)
		return
	case !s.isHealthy():
		c.fail(wire.Code_CODE_NOT_LEADER, "the disk of store %s is stalled", s.self.Address)
		return
	}
	batch := &writeBatch{call: c, writes: request.Writes, results: make([]*wire.WriteResult, len(request.Writes))}
	// admitted shares the request's list up to the first refusal.
	for index, write := range request.Writes {
		hasSpace := write.IsDelete || !s.disk.isFull
		switch {
		case !hasSpace || !p.limiter.TryAcquire(write.Account, getWriteCost(write)):
			batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_RESOURCE_EXHAUSTED}
		case len(batch.admitted) == index:
			batch.admitted = request.Writes[: index+1 : index+1]
		default:
			batch.admitted = append(batch.admitted, write)
		}
	}
	s.metrics.countShed(len(request.Writes) - len(batch.admitted))
	if len(batch.admitted) == 0 {
		batch.reply(0, 0)
		return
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
	return max(p.rounds.getNextStart(), p.rounds.lastStart+p.throttle.getMinPause()) - p.store.loop.Now()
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
