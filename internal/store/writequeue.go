package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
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
	for _, p := range q.proposals {
		if p.index == index {
			return p.proposal
		}
	}
	return nil
}

// findCommand is findProposal for its command.
func (q *writeQueue) findCommand(index uint64) *wire.Command {
	if p := q.findProposal(index); p != nil {
		return &p.command
	}
	return nil
}

func (l *leadership) enqueueWrites(batch *writeBatch) {
	l.writes.pending = append(l.writes.pending, batch)
	l.replica.wake()
	l.replica.store.proposer.schedule(l)
}

func (l *leadership) proposeWrites() {
	q, r := &l.writes, l.replica
	for len(q.pending) > 0 && len(q.proposals) < maxProposedEntries && l.canPropose() {
		p := proposalPool.Get().(*proposal)
		l.stampCommand(&p.command)
		batchCount := 0
		for byteCount := 0; batchCount < len(q.pending) && byteCount < maxEntryBytes; batchCount++ {
			byteCount += l.addToProposal(p, q.pending[batchCount])
		}
		q.pending = slices.Delete(q.pending, 0, batchCount)
		if len(p.batches) == 0 {
			p.recycle()
			continue
		}
		q.proposals = append(q.proposals, indexedProposal{p, r.log.GetLastIndex() + 1})
		l.propose(&p.command)
	}
}

// addToProposal adds the writes of batch that are not retries, and returns their size. It answers
// a batch that has nothing left to propose.
func (l *leadership) addToProposal(p *proposal, batch *writeBatch) (byteCount int) {
	s, d := l.replica.store, l.replica.getSummary()
	if d.FrozenFor != nil || slices.ContainsFunc(batch.writes, func(write *wire.Write) bool { return !routing.ContainsKey(d, write.Key) }) {
		l.redirectWrites(batch, wire.Code_CODE_RANGE_MISMATCH)
		return 0
	}
	wallTime := s.loop.WallTime()
	for index, write := range batch.writes {
		if batch.results[index] != nil {
			continue
		}
		if write.RequestHashLow|write.RequestHashHigh != 0 {
			if s.proposer.inFlight.Get(write.RequestHashLow) {
				batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_UNAVAILABLE}
				continue
			}
			if batch.results[index] = s.machine.LookupRequest(write, wallTime); batch.results[index] != nil {
				continue
			}
			s.proposer.inFlight.Set(write.RequestHashLow, true)
		}
		p.command.Writes = append(p.command.Writes, write)
		byteCount += len(write.Key) + len(write.Body) + 1
		s.load.recordWrite(l, write.Key)
	}
	if byteCount == 0 {
		s.proposer.reply(batch, 0, 0)
		batch.recycle()
	} else {
		p.batches = append(p.batches, batch)
	}
	return byteCount
}

// finishWrites answers the oldest proposal, which has been applied with the given results.
func (l *leadership) finishWrites(position routing.Position, results []*wire.WriteResult) {
	q, s := &l.writes, l.replica.store
	p := q.proposals[0]
	q.proposals = slices.Delete(q.proposals, 0, 1)
	for index, write := range p.command.Writes {
		s.proposer.inFlight.Set(write.RequestHashLow, false)
		s.proposer.throttle.correctCharge(write, results[index])
	}
	s.metrics.writes.Add(float64(len(results)))
	for _, batch := range p.batches {
		for index := range batch.results {
			if batch.results[index] == nil {
				batch.results[index], results = results[0], results[1:]
			}
		}
		s.proposer.reply(batch, p.command.WitnessEpoch, position)
		if batch.onApplied != nil {
			batch.onApplied()
		}
	}
	p.recycle()
}

// redirectWrites refuses a batch that is in no entry.
func (l *leadership) redirectWrites(batch *writeBatch, code wire.Code) {
	s := l.replica.store
	s.redirect(batch.call, code, l.replica.getRangeID(), getWriteKeys(batch.writes)...)
	s.proposer.release(batch)
}

// expireWrites drops the queued batches whose callers no longer wait.
func (l *leadership) expireWrites() {
	s := l.replica.store
	l.writes.pending = slices.DeleteFunc(l.writes.pending, func(batch *writeBatch) bool {
		isExpired := batch.onApplied == nil && batch.call.Deadline <= s.loop.Now()
		if isExpired {
			batch.call.Fail(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline passed before the write was proposed")
			s.proposer.release(batch)
		}
		return isExpired
	})
}

func (l *leadership) failWrites() {
	for _, p := range l.writes.proposals {
		for _, write := range p.command.Writes {
			l.replica.store.proposer.inFlight.Set(write.RequestHashLow, false)
		}
		for _, batch := range p.batches {
			batch.call.Fail(wire.Code_CODE_UNAVAILABLE, "the range lost its leader while the write was in flight")
			l.replica.store.proposer.release(batch)
		}
	}
	for _, batch := range l.writes.pending {
		l.redirectWrites(batch, wire.Code_CODE_NOT_LEADER)
	}
	l.writes = writeQueue{}
}
