package report

import "time"

// Kind is a group of operations that share a latency limit.
type Kind int

// The kinds of operation.
const (
	KindGet Kind = iota
	KindList
	KindWrite
	KindCount
)

func (k Kind) String() string { return [KindCount]string{"get", "list", "write"}[k] }

// Counts counts operations of one kind.
type Counts struct {
	OK     uint64 `json:"ok"`
	Errors uint64 `json:"errors"`
	// Latency covers the operations that succeeded.
	Latency Histogram `json:"latency"`
}

// ClassCounts counts the operations of one class.
type ClassCounts struct {
	Kinds         [KindCount]Counts `json:"kinds"`
	CacheHitCount uint64            `json:"cache_hits"`
	// LongestUncontendedGet is among the gets that overlapped no write of their key. Only seconds have it.
	LongestUncontendedGet time.Duration `json:"longest_uncontended_get_ns,omitempty"`
}

// Add adds the counts of other.
func (c *ClassCounts) Add(other *ClassCounts) {
	c.CacheHitCount += other.CacheHitCount
	c.LongestUncontendedGet = max(c.LongestUncontendedGet, other.LongestUncontendedGet)
	for kind := range KindCount {
		c.Kinds[kind].OK += other.Kinds[kind].OK
		c.Kinds[kind].Errors += other.Kinds[kind].Errors
		c.Kinds[kind].Latency.Add(&other.Kinds[kind].Latency)
	}
}

// Reset zeroes the counts and keeps the memory.
func (c *ClassCounts) Reset() {
	c.CacheHitCount, c.LongestUncontendedGet = 0, 0
	for kind := range KindCount {
		c.Kinds[kind].OK, c.Kinds[kind].Errors = 0, 0
		c.Kinds[kind].Latency.Reset()
	}
}

// CountOperations returns the operations of all kinds that succeeded and that failed.
func (c *ClassCounts) CountOperations() (okCount, errorCount uint64) {
	for kind := range KindCount {
		okCount += c.Kinds[kind].OK
		errorCount += c.Kinds[kind].Errors
	}
	return okCount, errorCount
}

// GetHitRate returns the share of point reads that were answered without asking a store.
func (c *ClassCounts) GetHitRate() float64 {
	return divide(float64(c.CacheHitCount), float64(c.Kinds[KindGet].OK))
}

// Row has the counts of each class, in the workload's order.
type Row []ClassCounts

// Add adds the counts of other, which has the same classes.
func (r Row) Add(other Row) {
	for class := range r {
		r[class].Add(&other[class])
	}
}

// Sum returns the counts of all classes together.
func (r Row) Sum() *ClassCounts {
	sum := &ClassCounts{}
	for class := range r {
		sum.Add(&r[class])
	}
	return sum
}

// Traffic is what the clients saw after the warm-up.
type Traffic struct {
	// Totals counts the operations that were scheduled in the measured interval, whenever they
	// completed, so a stall at its end is not hidden.
	Totals Row `json:"totals"`
	// Seconds counts the operations that completed in each second of the measured interval.
	Seconds     []Row             `json:"seconds"`
	ErrorCounts map[string]uint64 `json:"error_counts"`
	// SendDelay is how late the generator sent its arrivals. It is part of every latency.
	SendDelay Histogram `json:"send_delay"`
	// LongestAttempt is the longest that one attempt of an operation was at a cache, or 0 if unknown.
	LongestAttempt time.Duration `json:"longest_attempt_ns"`
}

// NewTraffic returns empty counts.
func NewTraffic(classCount, secondCount int) *Traffic {
	traffic := &Traffic{Totals: make(Row, classCount), ErrorCounts: make(map[string]uint64)}
	for range secondCount {
		traffic.Seconds = append(traffic.Seconds, make(Row, classCount))
	}
	return traffic
}

// Add adds the counts of other, which has the same classes and no more seconds.
func (t *Traffic) Add(other *Traffic) {
	t.Totals.Add(other.Totals)
	for second, row := range other.Seconds {
		t.Seconds[second].Add(row)
	}
	addCounts(t.ErrorCounts, other.ErrorCounts)
	t.SendDelay.Add(&other.SendDelay)
	t.LongestAttempt = max(t.LongestAttempt, other.LongestAttempt)
}

func addCounts(sum, counts map[string]uint64) {
	for name, count := range counts {
		sum[name] += count
	}
}

// divide returns 0 where the quotient is undefined, because JSON has no NaN.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
