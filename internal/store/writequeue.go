package store

import (
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

const (
	// maxEntryBytes closes an entry. The batch that passes it is still included whole.
	maxEntryBytes = 256 << 10
	// maxProposedEntries bounds the entries of one range that are proposed and not yet applied.
	maxProposedEntries = 32
)

type indexedProposal struct {
	*proposal
	index uint64
}

// writeQueue holds a leader's writes from admission until they are applied.
type writeQueue struct {
	pending []*writeBatch
	// proposals is in log order.
	proposals   []indexedProposal
	isScheduled bool
	// These back the slices, if they are large enough.
	pendingStorage  [2]*writeBatch
	proposalStorage [2]indexedProposal
}

// releaseMemory requires that the queue is empty.
func (q *writeQueue) releaseMemory() {
	q.pendingStorage, q.proposalStorage = [2]*writeBatch{}, [2]indexedProposal{}
	q.pending, q.proposals = q.pendingStorage[:0], q.proposalStorage[:0]
}

// findProposal returns the writes that this leader proposed at index, or nil.
func (q *writeQueue) findProposal(index uint64) *proposal {
	for _, entry := range q.proposals {
		if entry.index == index {
			return entry.proposal
		}
	}
	return nil
}

// findCommand is findProposal for its command.
func (q *writeQueue) findCommand(index uint64) *wire.Command {
	if entry := q.findProposal(index); entry != nil {
		return &entry.command
	}
	return nil
}

func (p *proposer) enqueueWrites(l *leadership, batch *writeBatch) {
	l.writes.pending = append(l.writes.pending, batch)
	p.schedule(l)
}

func (p *proposer) proposeWrites(l *leadership) {
	q, r := &l.writes, l.replica
	for len(q.pending) > 0 && len(q.proposals) < maxProposedEntries && l.CanPropose() {
		entry := proposalPool.Get().(*proposal)
		batchCount := 0
		for byteCount := 0; batchCount < len(q.pending) && byteCount < maxEntryBytes; batchCount++ {
			byteCount += p.addToProposal(l, entry, q.pending[batchCount])
		}
		q.pending = slices.Delete(q.pending, 0, batchCount)
		if len(entry.batches) == 0 {
			entry.recycle()
			continue
		}
		q.proposals = append(q.proposals, indexedProposal{entry, r.GetLog().GetLastIndex() + 1})
		l.execute(l.Propose(&entry.command))
	}
}

// addToProposal adds the writes of batch that are not retries, and returns their size. It answers
// a batch that has nothing left to propose.
func (p *proposer) addToProposal(l *leadership, entry *proposal, batch *writeBatch) (byteCount int) {
	d := l.replica.GetSummary()
	if d.FrozenFor != nil || slices.ContainsFunc(batch.writes, func(write *wire.Write) bool { return !routing.ContainsKey(d, write.Key) }) {
		p.redirectWrites(l, batch, wire.Code_CODE_RANGE_MISMATCH)
		return 0
	}
	wallTime := p.loop.WallTime()
	for index, write := range batch.writes {
		if batch.results[index] != nil {
			continue
		}
		if write.RequestHashLow|write.RequestHashHigh != 0 {
			if p.inFlight.Get(write.RequestHashLow) {
				batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_UNAVAILABLE}
				continue
			}
			if batch.results[index] = p.machine.LookupRequest(write, wallTime); batch.results[index] != nil {
				if batch.results[index].Code == wire.Code_CODE_UNAVAILABLE {
					p.loadRequestedRecords()
				}
				continue
			}
			p.inFlight.Set(write.RequestHashLow, true)
		}
		entry.command.Writes = append(entry.command.Writes, write)
		byteCount += len(write.Key) + len(write.Body) + 1
		p.load.recordWrite(l, write.Key)
	}
	if byteCount == 0 {
		p.reply(batch, 0, 0)
		batch.recycle()
	} else {
		entry.batches = append(entry.batches, batch)
	}
	return byteCount
}

// loadRequestedRecords lets the next retry of a write find its deduplication record in memory.
func (p *proposer) loadRequestedRecords() {
	if !p.isLoadingRecords {
		p.isLoadingRecords = true
		p.workers.MustRun("read deduplication records", p.machine.LoadRequestedRecords, func() { p.isLoadingRecords = false })
	}
}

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
		p.throttle.correctCharge(write, results[index])
	}
	p.metrics.writes.Add(float64(len(results)))
	for _, batch := range entry.batches {
		for index := range batch.results {
			if batch.results[index] == nil {
				batch.results[index], results = results[0], results[1:]
			}
		}
		p.reply(batch, entry.command.WitnessEpoch, position)
		if batch.onApplied != nil {
			batch.onApplied()
		}
	}
	entry.recycle()
}

// redirectWrites refuses a batch that is in no entry.
func (p *proposer) redirectWrites(l *leadership, batch *writeBatch, code wire.Code) {
	p.replicas.redirect(batch.call, code, l.replica.GetRangeID(), getWriteKeys(batch.writes)...)
	p.release(batch)
}

// expireWrites drops the queued batches whose callers no longer wait.
func (p *proposer) expireWrites(l *leadership) {
	l.writes.pending = slices.DeleteFunc(l.writes.pending, func(batch *writeBatch) bool {
		isExpired := batch.onApplied == nil && batch.call.Deadline <= p.loop.Now()
		if isExpired {
			batch.call.Fail(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline passed before the write was proposed")
			p.release(batch)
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
			p.release(batch)
		}
	}
	for _, batch := range l.writes.pending {
		p.redirectWrites(l, batch, wire.Code_CODE_NOT_LEADER)
	}
	l.writes = writeQueue{}
}
