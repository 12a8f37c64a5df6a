package cache

import (
	"cmp"
	"math/rand/v2"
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

	// mutex guards the fields below, which describe the period since the last moveCounts.
	mutex             sync.Mutex
	accounts, buckets requestCounts
	keys              keyCounter
	sampleCount       int
	random            rand.PCG
}

// requestCounts holds the requests of each name. Its zero value is empty, and reset keeps its memory.
type requestCounts struct {
	indexes map[string]int
	names   []namedCount
}

type requestCount struct{ reads, writes uint64 }

type namedCount struct {
	name string
	requestCount
}

// add accepts a name that aliases a message and has not been validated.
func (c *requestCounts) add(name string, reads, writes uint64) {
	name = strings.ToValidUTF8(truncateName(name), "?")
	index, exists := c.indexes[name]
	if !exists {
		index = c.addName(strings.Clone(name))
	}
	c.names[index].reads += reads
	c.names[index].writes += writes
}

func (c *requestCounts) addName(name string) (index int) {
	if c.indexes == nil {
		c.indexes = map[string]int{}
	}
	c.indexes[name], c.names = len(c.names), append(c.names, namedCount{name: name})
	return len(c.names) - 1
}

// moveTo adds the counts of c to sums, and empties c.
func (c *requestCounts) moveTo(sums *requestCounts) {
	if len(sums.names) == 0 {
		*c, *sums = *sums, *c
		return
	}
	for _, count := range c.names {
		index, exists := sums.indexes[count.name]
		if !exists {
			index = sums.addName(count.name)
		}
		sums.names[index].reads += count.reads
		sums.names[index].writes += count.writes
	}
	c.reset()
}

func (c *requestCounts) reset() {
	clear(c.indexes)
	clear(c.names)
	c.names = c.names[:0]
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

// nameCounts is the requests of one period.
type nameCounts struct{ accounts, buckets, hotKeys requestCounts }

// moveCounts ends the period, and adds its requests to sums. It may be called from any goroutine.
func (s *nameSampler) moveCounts(sums *nameCounts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accounts.moveTo(&sums.accounts)
	s.buckets.moveTo(&sums.buckets)
	s.keys.moveTo(&sums.hotKeys)
	s.sampleCount = 0
	s.stride.Store(1)
}

// measureNames ends the workers' periods, and returns the busiest accounts, buckets and keys. c is empty before and after.
func (c *nameCounts) measureNames(workers []*worker, period time.Duration) (accounts, buckets, hotKeys []*zephyrv1.NamedLoad) {
	for _, w := range workers {
		w.stats.names.moveCounts(c)
	}
	return c.accounts.takeBusiest(period), c.buckets.takeBusiest(period), c.hotKeys.takeBusiest(period)
}

// takeBusiest empties c. It runs on a loop, so it selects the names instead of sorting thousands.
func (c *requestCounts) takeBusiest(period time.Duration) (loads []*zephyrv1.NamedLoad) {
	rest := c.names
	// Most reads are cache hits, so a writer with fewer requests can be what loads the stores.
	for _, readWeight := range []uint64{1, 0} {
		getScore := func(count *namedCount) uint64 { return readWeight*count.reads + count.writes }
		for range min(maxReportedNames, len(rest)) {
			best := &rest[0]
			for index := range rest {
				if count := &rest[index]; getScore(count) > getScore(best) || getScore(count) == getScore(best) && count.name < best.name {
					best = count
				}
			}
			if getScore(best) == 0 {
				break
			}
			loads = append(loads, &zephyrv1.NamedLoad{
				Name: best.name, ReadsPerSecond: float64(best.reads) / period.Seconds(), WritesPerSecond: float64(best.writes) / period.Seconds(),
			})
			*best, rest = rest[0], rest[1:]
		}
	}
	c.reset()
	return loads
}
