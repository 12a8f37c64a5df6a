package store

import (
	"slices"
	"unsafe"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// maxEntryBytes closes an entry. The batch that passes it is still included whole.
	maxEntryBytes = 256 << 10
	// maxProposedEntries bounds the entries of one range that are proposed and not yet applied.
	maxProposedEntries = 32
)

// writeBatch is the writes of one request.
type writeBatch struct {
	call   call
	writes []*wire.Write
	// results has one element per write. Those still nil after the proposal are in the entry.
	results []*wire.WriteResult
	// admitted is the writes that hold capacity of the proposer.
	admitted []*wire.Write
	// onApplied takes the place of call for a controller's writes, which never expire.
	onApplied func()
}

func (b *writeBatch) reply(witnessEpoch uint32, position routing.Position) {
	b.call.reply(&wire.Message{Body: &wire.Message_WriteResponse{WriteResponse: &wire.WriteResponse{
		WitnessEpoch: witnessEpoch, Position: uint64(position), Results: b.results,
	}}})
}

type proposal struct {
	index   uint64
	command *wire.Command
	batches []*writeBatch
}

// writeQueue holds a leader's writes from admission until they are applied.
type writeQueue struct {
	pending []*writeBatch
	// proposals is in log order.
	proposals []*proposal
	// inFlight holds the request hashes of the proposals. With the table of applied requests it
	// covers every attempt that can still take effect: the leader has applied all earlier terms.
	inFlight    map[uint64]struct{}
	isScheduled bool
}

// findCommand returns the command that this leader proposed at index, or nil.
func (q *writeQueue) findCommand(index uint64) *wire.Command {
	for _, p := range q.proposals {
		if p.index == index {
			return p.command
		}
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
		p := &proposal{index: r.log.GetLastIndex() + 1, command: l.newCommand()}
		p.command.Writes = make([]*wire.Write, 0, l.prefetchPendingWrites())
		batchCount := 0
		for byteCount := 0; batchCount < len(q.pending) && byteCount < maxEntryBytes; batchCount++ {
			byteCount += l.addToProposal(p, q.pending[batchCount])
		}
		q.pending = slices.Delete(q.pending, 0, batchCount)
		if len(p.batches) > 0 {
			q.proposals = append(q.proposals, p)
			l.propose(p.command)
		}
	}
}

// prefetchPendingWrites overlaps the cache misses of the first writes in the queue, which have left
// the CPU's cache while they waited for the round. It returns their number.
func (l *leadership) prefetchPendingWrites() int {
	const maxWriteCount, maxBytesPerWrite = 128, 256
	writes := make([]*wire.Write, 0, maxWriteCount)
	for _, batch := range l.writes.pending[:min(len(l.writes.pending), maxWriteCount)] {
		writes = append(writes, batch.writes[:min(len(batch.writes), maxWriteCount-len(writes))]...)
	}
	for _, write := range writes {
		prefetch.ForRead(write)
	}
	for _, write := range writes {
		prefetch.BytesForRead(unsafe.SliceData(write.Key), min(len(write.Key)+len(write.Body), maxBytesPerWrite))
	}
	l.replica.store.machine.PrefetchRequests(writes)
	return len(writes)
}

// addToProposal adds the writes of batch that are not retries, and returns their size. It answers
// a batch that has nothing left to propose.
func (l *leadership) addToProposal(p *proposal, batch *writeBatch) (byteCount int) {
	r, q := l.replica, &l.writes
	s, d := r.store, r.descriptor()
	if d.FrozenFor != nil || slices.ContainsFunc(batch.writes, func(write *wire.Write) bool { return !routing.ContainsKey(d, write.Key) }) {
		l.redirectWrites(batch, wire.Code_CODE_RANGE_MISMATCH)
		return 0
	}
	if q.inFlight == nil {
		q.inFlight = map[uint64]struct{}{}
	}
	wallTime := s.loop.WallTime()
	for index, write := range batch.writes {
		if batch.results[index] != nil {
			continue
		}
		if write.RequestHashLow|write.RequestHashHigh != 0 {
			if _, isInFlight := q.inFlight[write.RequestHashLow]; isInFlight {
				batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_UNAVAILABLE}
				continue
			}
			if batch.results[index] = s.machine.LookupRequest(write, wallTime); batch.results[index] != nil {
				continue
			}
			q.inFlight[write.RequestHashLow] = struct{}{}
		}
		p.command.Writes = append(p.command.Writes, write)
		byteCount += len(write.Key) + len(write.Body) + 1
		s.load.recordWrite(l, write.Key)
	}
	if byteCount == 0 {
		batch.reply(0, 0)
		s.proposer.release(batch)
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
		delete(q.inFlight, write.RequestHashLow)
		s.proposer.throttle.correctCharge(write, results[index])
	}
	s.metrics.writes.Add(float64(len(results)))
	for _, batch := range p.batches {
		for index := range batch.results {
			if batch.results[index] == nil {
				batch.results[index], results = results[0], results[1:]
			}
		}
		batch.reply(p.command.WitnessEpoch, position)
		s.proposer.release(batch)
		if batch.onApplied != nil {
			batch.onApplied()
		}
	}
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
		isExpired := batch.onApplied == nil && batch.call.deadline <= s.loop.Now()
		if isExpired {
			batch.call.fail(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline passed before the write was proposed")
			s.proposer.release(batch)
		}
		return isExpired
	})
}

func (l *leadership) failWrites() {
	for _, p := range l.writes.proposals {
		for _, batch := range p.batches {
			batch.call.fail(wire.Code_CODE_UNAVAILABLE, "the range lost its leader while the write was in flight")
			l.replica.store.proposer.release(batch)
		}
	}
	for _, batch := range l.writes.pending {
		l.redirectWrites(batch, wire.Code_CODE_NOT_LEADER)
	}
	l.writes = writeQueue{}
}
