package cache

import (
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
	"github.com/zephyrline/zephyr/internal/store/readpath"
)

// memoryReader reads keys from the memory of the store in the cache's process. That cannot wait, so it needs no
// fetch to join, time or hedge. A read without a result goes on to the fetcher.
type memoryReader struct {
	fetcher *fetcher
	flusher *event.Trigger
	// waiters are the reads for the next flush, and reads has their keys.
	waiters []readHandle
	reads   []readpath.PointRead
	buffer  readpath.PointBuffer
}

func (m *memoryReader) initialize(f *fetcher) {
	m.fetcher, m.flusher = f, event.NewTrigger(f.worker.loop, m.flush)
}

// tryStart reports whether r will get a result at minPosition or later, or a fetch, within this iteration.
func (m *memoryReader) tryStart(r *read, minPosition routing.Position) bool {
	if r.scan != nil || r.hasMissedMemory || r.hasFailedLocally {
		return false
	}
	replica, epoch := m.fetcher.local.findReplica(r.target), r.target.tag.WitnessEpoch
	if replica.GetPosition(epoch) < max(1, minPosition) {
		return false
	}
	r.isReadingMemory = true
	m.waiters = append(m.waiters, r.getHandle())
	m.reads = append(m.reads, readpath.PointRead{Replica: replica, WitnessEpoch: epoch})
	m.flusher.Schedule()
	return true
}

// flush also completes the reads that its results start.
func (m *memoryReader) flush() {
	for start := 0; start < len(m.waiters); {
		end := min(start+entrytable.MaxBatchLength, len(m.waiters))
		m.readBatch(m.waiters[start:end], m.reads[start:end])
		start = end
	}
	m.waiters, m.reads = resetSlice(m.waiters), resetSlice(m.reads)
}

func (m *memoryReader) readBatch(waiters []readHandle, reads []readpath.PointRead) {
	w := m.fetcher.worker
	for index, waiter := range waiters {
		if waiter.isCurrent() {
			reads[index].Key = waiter.read.key
		}
	}
	if reader := m.fetcher.local.reader; reader != nil {
		reader.ReadFromMemory(reads, &m.buffer)
	}
	resultCount := 0
	for index, waiter := range waiters {
		if !waiter.isCurrent() {
			continue
		}
		r, result := waiter.read, candidate{position: reads[index].Position, value: reads[index].Value}
		r.isReadingMemory = false
		if result.position == 0 {
			r.hasMissedMemory = true
			m.fetcher.startFetch(r, r.check.getBarrier())
			continue
		}
		resultCount++
		r.target.mismatchCount = 0
		r.target.recordPosition(result.position)
		if len(r.target.witnesses) > 0 {
			w.entries.storeHashed(r.entryHash, r.key, entrytable.Entry{Tag: r.target.tag, Position: result.position, Value: result.value})
		}
		r.handleFetchResult(result)
	}
	w.stats.localReads.Add(uint64(resultCount))
	w.load.fetchCount += resultCount
	w.load.cheapFetchCount += resultCount
}
