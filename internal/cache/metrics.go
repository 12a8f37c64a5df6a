package cache

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

var (
	requestsMetric  = describeMetric("requests_total", "Answered requests. A Get of a missing key counts as ok.", "operation", "code")
	durationMetric  = describeMetric("request_duration_seconds", "Time from admission to reply.", "operation")
	hitsMetric      = describeMetric("hits_total", "Gets answered without asking a store.")
	missesMetric    = describeMetric("misses_total", "Gets answered after asking a store.", "cause")
	fallbacksMetric = describeMetric("fallbacks_total", "Read attempts that needed ReadIndex at the leader.", "reason")
	shedMetric      = describeMetric("shed_total", "Requests refused because of overload.", "reason")
	retriesMetric   = describeMetric("retries_total", "Attempts that the cache abandoned in order to retry.")
	forwardsMetric  = describeMetric("forwards_total", "Attempts forwarded to another cell.")
	joinedMetric    = describeMetric("joined_fills_total", "Reads that waited for a fill that was already in flight.")
	hedgesMetric    = describeMetric("hedged_fetches_total", "Fetches that were sent to a second replica.")
	localMetric     = describeMetric("local_reads_total", "Lookups and scans in the replicas of the store in the cache's process.")
	intervalMetric  = describeMetric("send_interval_seconds", "The longest time between two packets that a loop asks of its clients.")
	entriesMetric   = describeMetric("entries", "Entries in the table.")
	bytesMetric     = describeMetric("bytes", "Resident memory of the entry table.")
	evictionsMetric = describeMetric("evictions_total", "Entries evicted from the table.")
)

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("zephyr_cache_"+name, help, labels, nil)
}

// collector sums the workers' counters at each scrape.
type collector struct{ cache *Cache }

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	emitCounter := func(description *prometheus.Desc, selectCounter func(*stats) *counter, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(c.sumCounter(selectCounter)), labels...)
	}
	for _, m := range method.All {
		for code := range codeCount {
			emitCounter(requestsMetric, func(s *stats) *counter { return &s.replies[m.Index][code] }, m.Name, formatCode(code))
		}
		metrics <- c.buildHistogram(m)
	}
	emitCounter(hitsMetric, func(s *stats) *counter { return &s.lookups[cacheHit] })
	for cause := missAbsent; int(cause) < len(missCauseNames); cause++ {
		emitCounter(missesMetric, func(s *stats) *counter { return &s.lookups[cause] }, missCauseNames[cause])
	}
	for reason, name := range fallbackReasonNames {
		emitCounter(fallbacksMetric, func(s *stats) *counter { return &s.fallbacks[reason] }, name)
	}
	refusals := &c.cache.httpRefusals
	for reason, labels := range shedReasons {
		count := c.sumCounter(func(s *stats) *counter { return &s.shed[reason] })
		switch shedReason(reason) {
		case shedByAccountLimit:
			count += refusals.limitedCount.Load()
		case shedByMemory:
			count += refusals.memoryCount.Load()
		}
		metrics <- prometheus.MustNewConstMetric(shedMetric, prometheus.CounterValue, float64(count), labels.name)
	}
	metrics <- prometheus.MustNewConstMetric(shedMetric, prometheus.CounterValue, float64(refusals.otherCount.Load()), "http_queue")
	emitCounter(retriesMetric, func(s *stats) *counter { return &s.retries })
	emitCounter(forwardsMetric, func(s *stats) *counter { return &s.forwards })
	emitCounter(joinedMetric, func(s *stats) *counter { return &s.joinedFills })
	emitCounter(hedgesMetric, func(s *stats) *counter { return &s.hedgedFetches })
	emitCounter(localMetric, func(s *stats) *counter { return &s.localReads })
	var sendInterval int64
	for _, w := range c.cache.workers {
		sendInterval = max(sendInterval, w.load.publishedSendInterval.Load())
	}
	metrics <- prometheus.MustNewConstMetric(intervalMetric, prometheus.GaugeValue, time.Duration(sendInterval).Seconds())

	if c.cache.entries != nil {
		usage := c.cache.entries.GetUsage()
		metrics <- prometheus.MustNewConstMetric(entriesMetric, prometheus.GaugeValue, float64(usage.EntryCount))
		metrics <- prometheus.MustNewConstMetric(bytesMetric, prometheus.GaugeValue, float64(usage.ResidentBytes))
		metrics <- prometheus.MustNewConstMetric(evictionsMetric, prometheus.CounterValue, float64(usage.EvictionCount))
	}
}

func (c collector) sumCounter(selectCounter func(*stats) *counter) uint64 {
	var sum uint64
	for _, w := range c.cache.workers {
		sum += selectCounter(&w.stats).Load()
	}
	return sum
}

func (c collector) buildHistogram(m *method.Method) prometheus.Metric {
	var count uint64
	buckets := map[float64]uint64{}
	for i := range latencyBucketCount {
		count += c.sumCounter(func(s *stats) *counter { return &s.latencies[m.Index].buckets[i] })
		if i < latencyBucketCount-1 {
			buckets[(firstLatencyBound << i).Seconds()] = count
		}
	}
	sum := time.Duration(c.sumCounter(func(s *stats) *counter { return &s.latencies[m.Index].sumNanoseconds }))
	return prometheus.MustNewConstHistogram(durationMetric, count, sum.Seconds(), buckets, m.Name)
}

func formatCode(code wire.Code) string {
	if code == wire.Code_CODE_UNSPECIFIED {
		return "ok"
	}
	return strings.ToLower(strings.TrimPrefix(code.String(), "CODE_"))
}
