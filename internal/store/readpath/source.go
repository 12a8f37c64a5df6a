package readpath

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// Config configures a Source. All fields are required.
type Config struct {
	// Loop is the store's. It publishes the replicas, and runs OnWait and OnLoad.
	Loop    event.Loop
	Engine  storage.Engine
	Machine *apply.StateMachine
	// WorkerCount bounds the concurrent jobs of each Reader, for lookups and for scans.
	WorkerCount int
	// MaxLookupBytes and MaxPageBytes bound the values and the pages that a Reader has started to read and
	// not delivered. PageCacheBytes bounds the encoded pages that all readers keep for the next scan.
	MaxLookupBytes, MaxPageBytes, PageCacheBytes int64

	// OnWait reports that a read waits until the replica of rangeID has applied index.
	OnWait func(rangeID, index uint64)
	// OnLoad reports reads at key that cost as much as cost lookups. It must not retain key. isShared means that
	// this replica would serve them whether or not it leads.
	OnLoad      func(rangeID uint64, key []byte, cost int, isShared bool)
	LookupWaits *WaitMeter
	// CountShed is called on any loop, with a number of keys and scans.
	CountShed     func(count int)
	Reads, Errors prometheus.Counter
	Logger        *slog.Logger
}

// Source is the readable state of one run of a store. It is safe for concurrent use. Every Reader must be
// closed before Config.Engine.
type Source struct {
	config    Config
	pageCache *listing.PageCache
	// replicas maps a range ID to its *Replica.
	replicas sync.Map
	// floodEndsAt is a time of the loops. See RecordAppliedWrites.
	floodEndsAt atomic.Int64
}

// NewSource returns a source without replicas.
func NewSource(config Config) *Source {
	return &Source{config: config, pageCache: listing.NewPageCache(config.PageCacheBytes)}
}

// AddReplica publishes a replica with the applied state, which is not readable yet. It replaces an earlier
// one of the range, which must have stopped.
func (s *Source) AddReplica(owner Owner, state *wire.RangeState) *Replica {
	added := &Replica{rangeID: state.Range.RangeId, owner: owner}
	added.PublishApplied(state)
	s.replicas.Store(added.rangeID, added)
	return added
}

// RemoveReplica forgets a replica that has stopped.
func (s *Source) RemoveReplica(removed *Replica) {
	s.replicas.CompareAndDelete(removed.rangeID, removed)
}

// FindReplica returns the replica of rangeID, or nil.
func (s *Source) FindReplica(rangeID uint64) *Replica {
	value, _ := s.replicas.Load(rangeID)
	found, _ := value.(*Replica)
	return found
}

// postSamples reports samples as shared, because they are the reads of the cache beside the store.
func (s *Source) postSamples(samples []*wire.ReadSample) {
	s.config.Loop.Post(func() {
		for _, sample := range samples {
			s.config.OnLoad(sample.RangeId, sample.Key, int(sample.Cost), true)
		}
	})
}
