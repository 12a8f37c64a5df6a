package cache

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// samplesPerStride is the number of samples after which the mean stride doubles. It makes the
	// work and memory of one period logarithmic in the number of requests.
	samplesPerStride = 512
	// maxReportedNames is the number of accounts, of buckets and of keys that a heartbeat has for their requests.
	// As many more follow for their writes.
	maxReportedNames = 10
)

// nameSampler estimates one worker's requests by account, by bucket and by key. It counts every request at
// a low rate, and a random subset at a high one. The zero value is ready.
type nameSampler struct {
	// skippedCount is the number of requests since the last sample. Only the worker uses it.
	skippedCount uint64
	// stride is the skippedCount at which the next sample is due.
	stride atomic.Uint64

	// mutex guards the fields below, which describe the period since the last takeCounts.
	mutex             sync.Mutex
	accounts, buckets requestCounts
	keys              keyCounter
	sampleCount       int
	random            rand.PCG
}

// requestCounts holds the requests of each name.
type requestCounts map[string]*requestCount

type requestCount struct{ reads, writes uint64 }

// add accepts a name that aliases a message and has not been validated.
func (c *requestCounts) add(name string, reads, writes uint64) {
	if *c == nil {
		*c = requestCounts{}
	}
	name = strings.ToValidUTF8(truncateName(name), "?")
	count := (*c)[name]
	if count == nil {
		count = &requestCount{}
		(*c)[strings.Clone(name)] = count
	}
	count.reads += reads
	count.writes += writes
}

func truncateName(name string) string { return name[:min(len(name), keys.MaxAccountBytes)] }

// observe is called by the worker for each request of a client.
func (s *nameSampler) observe(m *method.Method, request *wire.Message) {
	s.skippedCount++
	if s.skippedCount >= s.stride.Load() {
		s.addSample(m.Kind, m.GetTarget(request))
	}
}

// addSample lets a request for target stand for all those since the last sample.
func (s *nameSampler) addSample(kind method.Kind, target method.Target) {
	reads, writes := s.skippedCount, uint64(0)
	if kind == method.KindWrite {
		reads, writes = 0, s.skippedCount
	}
	s.skippedCount = 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accounts.add(cmp.Or(target.Account, target.Bucket), reads, writes)
	s.buckets.add(target.Bucket, reads, writes)
	if kind != method.KindPage {
		s.keys.add(target, reads, writes)
	}
	s.sampleCount++
	// A fixed stride could be in step with a client's pattern.
	s.stride.Store(1 + s.random.Uint64()%(1<<(s.sampleCount/samplesPerStride)))
}

// takeCounts ends the period. It may be called from any goroutine.
func (s *nameSampler) takeCounts() (accounts, buckets, hotKeys requestCounts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	accounts, buckets = s.accounts, s.buckets
	s.accounts, s.buckets, s.sampleCount = nil, nil, 0
	s.stride.Store(1)
	return accounts, buckets, s.keys.takeCounts()
}

// measureNames ends the workers' periods, and returns the busiest accounts, buckets and keys.
func measureNames(workers []*worker, period time.Duration) (accounts, buckets, hotKeys []*zephyrv1.NamedLoad) {
	var accountSums, bucketSums, keySums requestCounts
	for _, w := range workers {
		accountCounts, bucketCounts, keyCounts := w.stats.names.takeCounts()
		accountSums.merge(accountCounts)
		bucketSums.merge(bucketCounts)
		keySums.merge(keyCounts)
	}
	return accountSums.listBusiest(period), bucketSums.listBusiest(period), keySums.listBusiest(period)
}

func (c *requestCounts) merge(other requestCounts) {
	for name, count := range other {
		c.add(name, count.reads, count.writes)
	}
}

func (c *requestCounts) listBusiest(period time.Duration) (loads []*zephyrv1.NamedLoad) {
	for name, count := range *c {
		loads = append(loads, &zephyrv1.NamedLoad{
			Name: name, ReadsPerSecond: float64(count.reads) / period.Seconds(), WritesPerSecond: float64(count.writes) / period.Seconds(),
		})
	}
	slices.SortFunc(loads, func(a, b *zephyrv1.NamedLoad) int {
		return cmp.Or(cmp.Compare(b.ReadsPerSecond+b.WritesPerSecond, a.ReadsPerSecond+a.WritesPerSecond), strings.Compare(a.Name, b.Name))
	})
	// Most reads are cache hits, so a writer with fewer requests can be what loads the stores.
	count := min(len(loads), maxReportedNames)
	writers := slices.DeleteFunc(loads[count:], func(load *zephyrv1.NamedLoad) bool { return load.WritesPerSecond == 0 })
	slices.SortStableFunc(writers, func(a, b *zephyrv1.NamedLoad) int { return cmp.Compare(b.WritesPerSecond, a.WritesPerSecond) })
	return loads[:count+min(len(writers), maxReportedNames)]
}
