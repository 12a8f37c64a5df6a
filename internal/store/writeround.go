package store

import (
	"slices"
	"time"
	"unsafe"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// This file is the second stage of a write: a round turns the queue of each leader into an entry.

// maxRangesPerIteration lets reads and heartbeats pass between the parts of a large round.
const maxRangesPerIteration = 512

const (
	// maxEntryBytes closes an entry. The batch that passes it is still included whole.
	maxEntryBytes = 256 << 10
	// maxProposedEntries bounds the entries of one range that are proposed and not yet applied.
	maxProposedEntries = 32
)

// schedule includes l in the next round if it has queued writes.
func (p *proposer) schedule(l *leadership) {
	if len(l.writes.pending) > 0 && !l.writes.isScheduled {
		l.writes.isScheduled = true
		p.queue = append(p.queue, l)
		p.trigger.ScheduleAfter(p.getRemainingPause())
	}
}

func (p *proposer) getRemainingPause() time.Duration {
	return p.rounds.GetNextStart() - p.loop.Now()
}

func (p *proposer) runRound() {
	if remaining := p.getRemainingPause(); remaining > 0 {
		p.trigger.ScheduleAfter(remaining)
		return
	}
	p.rounds.StartRound(p.loop.Now(), p.loop.WallTime())
	isRunning := len(p.round) > 0
	p.round = append(p.round, p.queue...)
	clear(p.queue)
	if p.queue = p.queue[:0]; !isRunning {
		p.continueRound()
	}
}

func (p *proposer) continueRound() {
	if p.workers.IsHalted() {
		return
	}
	count := min(len(p.round), maxRangesPerIteration)
	for group := range slices.Chunk(p.round[:count], prefetchGroupSize) {
		p.prefetchWrites(group)
		for _, l := range group {
			l.writes.isScheduled = false
			p.proposeWrites(l)
		}
	}
	if p.round = slices.Delete(p.round, 0, count); len(p.round) > 0 {
		p.loop.Post(p.continueRound)
	} else {
		p.log.finishEntriesOf(p.self.Id)
	}
}

func (p *proposer) proposeWrites(l *leadership) {
	q, r := &l.writes, l.replica
	for len(q.pending) > 0 && len(q.proposals) < maxProposedEntries && l.CanPropose() && !l.isPaused(p.loop.Now()) {
		wallTime := p.loop.WallTime()
		if p.needsReservation(l, q.pending[0], wallTime) {
			p.reservePosition(l, wallTime)
			return
		}
		entry := proposalPool.Get().(*proposal)
		batchCount := 0
		for byteCount, copyCount := 0, 0; batchCount < len(q.pending) && byteCount < maxEntryBytes; batchCount++ {
			if copyCount += q.pending[batchCount].copyCount; batchCount > 0 &&
				(copyCount > admission.MaxCopyingWrites || p.needsReservation(l, q.pending[batchCount], wallTime)) {
				break
			}
			byteCount += p.addToProposal(l, entry, q.pending[batchCount], wallTime)
		}
		q.pending = slices.Delete(q.pending, 0, batchCount)
		if len(entry.batches) == 0 {
			entry.recycle()
			continue
		}
		entry.command.RecordsLocationsInHeads = clusterversion.GetRangeVersion(r.GetSummary()) >= clusterversion.V6
		q.proposals = append(q.proposals, indexedProposal{entry, r.GetLog().GetLastIndex() + 1})
		l.execute(l.Propose(&entry.command))
	}
}

// addToProposal adds the writes of batch that are not retries, and returns their size. It answers
// a batch that has nothing left to propose. After a split, a retry is redirected to the range of its anchor, which has its record.
func (p *proposer) addToProposal(l *leadership, entry *proposal, batch *writeBatch, wallTime time.Time) (byteCount int) {
	d := l.replica.GetSummary()
	if d.FrozenFor != nil || slices.ContainsFunc(batch.writes, func(write *wire.Write) bool { return !routing.ContainsKey(d, write.Key) }) {
		p.redirectWrites(l, batch, wire.Code_CODE_RANGE_MISMATCH)
		return 0
	}
	state := l.replica.GetState()
	isRestoring := isBeingRestored(state)
	for index, write := range batch.writes {
		if batch.results[index] != nil {
			continue
		}
		if writeop.GetMinVersion(write) > clusterversion.GetRangeVersion(d) { // The range is about to follow its cluster.
			batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_UNAVAILABLE}
			continue
		}
		if d.RestoringCell != 0 || isRestoring && needsRestoredRecords(state, write) {
			batch.results[index] = &wire.WriteResult{Code: wire.Code_CODE_UNAVAILABLE, Reason: wire.Reason_REASON_RESTORE_INCOMPLETE}
			continue
		}
		if write.RequestHashLow|write.RequestHashHigh != 0 {
			batch.results[index] = p.findEarlierResult(write, wallTime)
			if batch.results[index] != nil {
				continue
			}
			p.inFlight.Set(write.RequestHashLow, true)
		}
		entry.command.Writes = append(entry.command.Writes, write)
		byteCount += writeop.CountBytes(write) + 1
		p.load.recordWrite(l, write.Key)
	}
	if byteCount == 0 {
		p.reply(l, batch, 0, 0)
		batch.recycle()
	} else {
		entry.batches = append(entry.batches, batch)
	}
	return byteCount
}

// needsRestoredRecords reports whether write depends on records that the unfinished restore of state may have yet to load.
func needsRestoredRecords(state *wire.RangeState, write *wire.Write) bool {
	cost := writeop.Decode(write).GetCost()
	return cost.ReadsDependentRecords() || cost.RequiresNoHistory && state.ImportHistory.Restore.MayHaveHistories
}

// findEarlierResult returns the answer to a write with a request hash, or nil if it must be proposed.
func (p *proposer) findEarlierResult(write *wire.Write, wallTime time.Time) *wire.WriteResult {
	if p.inFlight.Get(write.RequestHashLow) {
		return &wire.WriteResult{Code: wire.Code_CODE_UNAVAILABLE}
	}
	result := p.machine.LookupRequest(write, wallTime)
	if result.GetCode() == wire.Code_CODE_UNAVAILABLE {
		p.loadRequestedRecords()
	}
	return result
}

// loadRequestedRecords lets the next retry of a write find its deduplication record in memory.
func (p *proposer) loadRequestedRecords() {
	if !p.isLoadingRecords {
		p.isLoadingRecords = true
		p.workers.MustRun("read deduplication records", p.machine.LoadRequestedRecords, func() { p.isLoadingRecords = false })
	}
}

// prefetchWrites overlaps the cache misses of leaders and of their first writes, which have left the
// CPU's cache while they waited for the round.
func (p *proposer) prefetchWrites(leaders []*leadership) {
	const maxWriteCount = 256
	for _, l := range leaders {
		prefetch.ForWrite(l)
	}
	for _, l := range leaders {
		l.replica.prefetch()
		for _, batch := range l.writes.pending[:min(len(l.writes.pending), maxWriteCount/len(leaders))] {
			prefetch.ForWrite(batch)
		}
	}
	writes := p.prefetched[:0]
	for _, l := range leaders {
		l.replica.PrefetchIndirect()
		for _, batch := range l.writes.pending {
			if len(writes) < maxWriteCount {
				writes = append(writes, batch.writes...)
				prefetch.BytesForRead(unsafe.SliceData(batch.data), min(len(batch.data), maxPooledBytes))
			}
		}
	}
	p.machine.PrefetchRequests(writes)
	p.prefetched = writes
}
