package store

import (
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// This file is the last stage of a write: its reply, after it has been applied or has failed.

// finishWrites answers the oldest proposal, which has been applied at position.
func (p *proposer) finishWrites(l *leadership, position routing.Position, outcome *apply.Outcome) {
	if outcome.IsRejected {
		panic(fmt.Sprintf("range %d rejected entry %s, although nothing is proposed behind a change", l.replica.GetRangeID(), position))
	}
	results := outcome.Results
	q := &l.writes
	entry := q.proposals[0]
	q.proposals = slices.Delete(q.proposals, 0, 1)
	for index, write := range entry.command.Writes {
		p.inFlight.Set(write.RequestHashLow, false)
		if write.Arguments != nil {
			p.load.changes.recordApplied(l, write)
		}
		if extraCost := p.throttle.correctCharge(write, results[index]); extraCost > 0 {
			p.waiting.Charge(getWriteWork(l.replica.GetRangeID(), write.Account, extraCost))
		}
	}
	p.metrics.writes.Add(float64(len(results)))
	for _, batch := range entry.batches {
		for index := range batch.results {
			if batch.results[index] == nil {
				batch.results[index], results = results[0], results[1:]
			}
		}
		p.recordCompletion(l, batch)
		p.reply(l, batch, entry.command.WitnessEpoch, position)
		if batch.onApplied != nil {
			batch.onApplied()
		}
	}
	entry.recycle()
}

func (p *proposer) recordCompletion(l *leadership, batch *writeBatch) {
	if batch.passage.Cost > 0 { // A controller's writes bypass the admission.
		l.writes.pipeline.RecordLatency(batch.passage, l.writes.runningCost, p.loop.Now()-batch.admittedAt, p.loop.Now())
		p.pipeline.RecordLatency(batch.storePassage, p.runningCost, p.loop.Now()-batch.admittedAt, p.loop.Now())
		p.load.saturation.recordLatency(batch.call.QueueWait+p.loop.Now()-batch.admittedAt, len(batch.results))
	}
}

// reply answers batch with its results, and releases it.
func (p *proposer) reply(l *leadership, batch *writeBatch, witnessEpoch uint32, position routing.Position) {
	response := p.response.GetWriteResponse()
	response.WitnessEpoch, response.Position, response.Results = witnessEpoch, uint64(position), batch.results
	batch.call.Reply(&p.response)
	p.release(l, batch)
}

// release returns the capacity of a batch that has been answered.
func (p *proposer) release(l *leadership, batch *writeBatch) {
	p.runningCost -= int(batch.passage.Cost)
	l.writes.runningCost -= int(batch.passage.Cost)
	if !p.waiting.IsEmpty() {
		p.server.Schedule()
	}
}

// redirectWrites refuses a batch that is in no entry.
func (p *proposer) redirectWrites(l *leadership, batch *writeBatch, code wire.Code) {
	p.replicas.redirect(batch.call, code, l.replica.GetRangeID(), getWriteKeys(batch.writes)...)
	p.release(l, batch)
}

// expireWrites drops the queued batches whose callers no longer wait.
func (p *proposer) expireWrites(l *leadership) {
	l.writes.pending = slices.DeleteFunc(l.writes.pending, func(batch *writeBatch) bool {
		isExpired := batch.onApplied == nil && batch.call.Deadline <= p.loop.Now()
		if isExpired {
			batch.call.Fail(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline passed before the write was proposed")
			p.release(l, batch)
		}
		return isExpired
	})
}

func (p *proposer) failWrites(l *leadership) {
	for _, entry := range l.writes.proposals {
		for _, write := range entry.command.Writes {
			p.inFlight.Set(write.RequestHashLow, false)
		}
		for _, batch := range entry.batches {
			batch.call.Fail(wire.Code_CODE_UNAVAILABLE, "the range lost its leader while the write was in flight")
			p.release(l, batch)
		}
	}
	for _, batch := range l.writes.pending {
		p.redirectWrites(l, batch, wire.Code_CODE_NOT_LEADER)
	}
	l.writes = writeQueue{}
}
