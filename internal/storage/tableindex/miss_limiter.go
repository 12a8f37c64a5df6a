package tableindex

import "sync/atomic"

const (
	// A read that misses the page cache is paid for by readsPerMiss reads.
	readsPerMiss   = 16
	maxBurstMisses = 16
)

// missLimiter bounds the share of non-blocking reads that miss the page cache. Such a read does not
// wait, but it submits the disk request, which takes about ten times as long as a hit. If the data
// exceeds the memory, that would saturate the caller's event loop.
type missLimiter struct {
	// debt is the number of reads that must follow to pay for the past misses.
	debt atomic.Int64
}

// admitRead counts a read, and reports whether it may be attempted.
func (l *missLimiter) admitRead() bool {
	return l.debt.Load() <= 0 || l.debt.Add(-1) < maxBurstMisses*readsPerMiss
}

func (l *missLimiter) recordMiss() { l.debt.Add(readsPerMiss) }
