package cache

import (
	"math/bits"
	"sync/atomic"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// lookupOutcome says why a Get did or did not need a store. A cache with perfect invalidation would
// have had hits for the misses that are unchanged or unchecked.
type lookupOutcome uint8

const (
	cacheHit lookupOutcome = iota
	missAbsent
	missOtherTag
	missOtherTagUnchanged
	missBelowBarrier
	missBelowBarrierUnchanged // a false invalidation
	missUnchecked             // the entry had the right tag, but there was no barrier to test it against
)

var missCauseNames = [...]string{
	missAbsent:                "absent",
	missOtherTag:              "other_tag",
	missOtherTagUnchanged:     "other_tag_unchanged",
	missBelowBarrier:          "below_barrier",
	missBelowBarrierUnchanged: "below_barrier_unchanged",
	missUnchecked:             "unchecked",
}

type fallbackReason uint8

const (
	fallbackNoWitnesses fallbackReason = iota
	fallbackNoQuorum
	fallbackBarrierNotReached
)

var fallbackReasonNames = [...]string{
	fallbackNoWitnesses:       "no_witnesses",
	fallbackNoQuorum:          "no_quorum",
	fallbackBarrierNotReached: "barrier_not_reached",
}

type shedReason uint8

const (
	shedByCache shedReason = iota
	shedByStall
	shedByStoreLimit
	shedByStore
	shedByMemory
	shedByFullDisk
	shedByAccountLimit
	shedAsBackground
	shedByFullChangeQueue
)

var shedReasons = [...]struct{ name, message string }{
	shedByCache:           {"cache_limit", "the cache is overloaded, and the account has more than its share of the requests"},
	shedByStall:           {"stalled_range", "too many requests are waiting for the range"},
	shedByStoreLimit:      {"store_limit", "the range's stores or its cell are overloaded, and the account has more than its share of the requests"},
	shedByStore:           {"store", "the store is overloaded"},
	shedByAccountLimit:    {"account_limit", `the account is blocked, or above the rate that "zephyr limit" has set`},
	shedAsBackground:      {"background", "the cache has no spare capacity for a background request"},
	shedByMemory:          {"memory", "the account or its connection has its share of the cache's memory in requests and unread replies"},
	shedByFullDisk:        {"disk_full", "the disk of one of the range's stores is full: delete objects or versions, without return_previous, enqueue_previous or change_label, or acknowledge garbage or changes; both wait while earlier deletes are being compacted"},
	shedByFullChangeQueue: {"change_queue_full", "the change queue is full, so writes with change_label are refused: acknowledge changes, or raise the setting max-change-backlog"},
}

// codeCount is the number of codes that a client can receive, success included.
const codeCount = wire.Code_CODE_PERMISSION_DENIED + 1

// counter has one writer and any number of readers.
type counter struct{ value uint64 }

// Add is not atomic: a locked instruction would wait until the reply that was just encoded has
// reached its buffer, which is rarely in the CPU's cache. The Go memory model guarantees that a
// racing read of one machine word returns a value that was written.
//
//go:norace
func (c *counter) Add(delta uint64) { c.value += delta }

func (c *counter) Load() uint64 { return atomic.LoadUint64(&c.value) }

// stats holds one worker's counters. Only that worker writes them. Each write of an acknowledgement counts as a request.
type stats struct {
	replies   [method.MaxCount][codeCount]counter
	latencies [method.MaxCount]latencyHistogram
	lookups   [len(missCauseNames)]counter
	fallbacks [len(fallbackReasonNames)]counter
	shed      [len(shedReasons)]counter

	retries, forwards, joinedFills, hedgedFetches, localReads counter

	// These leave out what other caches have forwarded, so that a sum over caches counts a request once.
	clientReplies [method.MaxCount]counter
	clientErrors  counter
	names         nameSampler
}

func (s *stats) countReply(r *request, code wire.Code) {
	if code < 0 || code >= codeCount {
		code = wire.Code_CODE_UNAVAILABLE
	}
	s.replies[r.method.Index][code].Add(1)
	if r.hopCount == 0 && code != wire.Code_CODE_RESOURCE_EXHAUSTED {
		s.clientReplies[r.method.Index].Add(1)
		if code == wire.Code_CODE_UNAVAILABLE || code == wire.Code_CODE_DEADLINE_EXCEEDED {
			s.clientErrors.Add(1)
		}
	}
}

const (
	firstLatencyBound  = 125 * time.Microsecond
	latencyBucketCount = 17
)

// latencyHistogram counts latencies under firstLatencyBound<<i in bucket i. The last is unbounded.
type latencyHistogram struct {
	buckets        [latencyBucketCount]counter
	sumNanoseconds counter
}

func (h *latencyHistogram) observe(latency time.Duration) {
	h.buckets[min(bits.Len64(uint64(latency/firstLatencyBound)), latencyBucketCount-1)].Add(1)
	h.sumNanoseconds.Add(uint64(latency))
}

// totals are the sums that a heartbeat reports as rates.
type totals struct{ reads, writes, errors, hits, lookups, shed, limited uint64 }

func sumTotals(workers []*worker, refusals *httpRefusals) totals {
	t := totals{shed: refusals.otherCount.Load() + refusals.memoryCount.Load(), limited: refusals.limitedCount.Load()}
	for _, w := range workers {
		s := &w.stats
		for _, m := range method.All {
			switch count := s.clientReplies[m.Index].Load(); {
			case m.IsQueueCall:
			case m.Kind == method.KindWrite:
				t.writes += count
			default:
				t.reads += count
			}
		}
		t.errors += s.clientErrors.Load()
		t.hits += s.lookups[cacheHit].Load()
		t.lookups += sumCounters(s.lookups[:])
		t.shed += sumCounters(s.shed[:shedByAccountLimit]) + sumCounters(s.shed[shedByAccountLimit+1:])
		t.limited += s.shed[shedByAccountLimit].Load()
	}
	return t
}

func sumCounters(counters []counter) uint64 {
	var sum uint64
	for i := range counters {
		sum += counters[i].Load()
	}
	return sum
}
