package driver

import (
	"sync"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/report"
)

// collector gathers the counts of all workers of a trial.
type collector struct {
	mutex   sync.Mutex
	traffic *report.Traffic
	// recent holds the seconds that have not been printed yet. Those of the warm-up are negative.
	recent map[int]report.Row
}

func (c *collector) addSecond(second int, row report.Row) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if second >= 0 && second < len(c.traffic.Seconds) {
		c.traffic.Seconds[second].Add(row)
	}
	if c.recent[second] == nil {
		c.recent[second] = make(report.Row, len(row))
	}
	c.recent[second].Add(row)
}

// takeRecent returns what has been added for second so far.
func (c *collector) takeRecent(second int) report.Row {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	row := c.recent[second]
	delete(c.recent, second)
	return row
}

// recorder counts the operations of one worker. Times count from the end of the warm-up.
type recorder struct {
	collector *collector
	duration  time.Duration
	// totals has no seconds: those go to the collector as they end.
	totals *report.Traffic
	// row counts what has completed in second.
	row    report.Row
	second int
	// lastSuccessAt is when the operation of the last recordSuccess completed.
	lastSuccessAt time.Duration
}

// advanceTo hands the current second to the collector if it is over.
func (r *recorder) advanceTo(now time.Duration) {
	second := int(now / time.Second)
	if now < 0 {
		second = int((now+1)/time.Second) - 1
	}
	if second != r.second {
		r.flushSecond()
		r.second = second
	}
}

func (r *recorder) flushSecond() {
	r.collector.addSecond(r.second, r.row)
	for class := range r.row {
		r.row[class].Reset()
	}
}

// recordSuccess counts an operation that completed at now.
func (r *recorder) recordSuccess(o operation, kind report.Kind, now time.Duration, isCacheHit bool) {
	r.lastSuccessAt = now
	r.updateCounts(o, now, func(counts *report.ClassCounts) {
		counts.Kinds[kind].OK++
		counts.Kinds[kind].Latency.Record(now - o.scheduledAt)
		if isCacheHit {
			counts.CacheHitCount++
		}
	})
}

// recordUncontendedGet follows the recordSuccess of a get. It calls isUncontended only for a new maximum.
func (r *recorder) recordUncontendedGet(o operation, isUncontended func() bool) {
	longest := &r.row[o.class.index].LongestUncontendedGet
	if latency := r.lastSuccessAt - o.scheduledAt; latency > *longest && isUncontended() {
		*longest = latency
	}
}

// recordError counts an operation that failed at now.
func (r *recorder) recordError(o operation, kind report.Kind, now time.Duration, cause string) {
	r.updateCounts(o, now, func(counts *report.ClassCounts) { counts.Kinds[kind].Errors++ })
	if r.isMeasured(o.scheduledAt) {
		r.totals.ErrorCounts[cause]++
	}
}

func (r *recorder) updateCounts(o operation, now time.Duration, update func(*report.ClassCounts)) {
	if now < r.duration {
		r.advanceTo(now)
		update(&r.row[o.class.index])
	}
	if r.isMeasured(o.scheduledAt) {
		update(&r.totals.Totals[o.class.index])
	}
}

func (r *recorder) isMeasured(at time.Duration) bool { return at >= 0 && at < r.duration }

// finish hands all remaining counts to the collector.
func (r *recorder) finish() {
	r.flushSecond()
	r.collector.mutex.Lock()
	defer r.collector.mutex.Unlock()
	r.collector.traffic.Add(r.totals)
}
