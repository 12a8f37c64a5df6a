// Package cache implements the cache node, the only role that clients talk to.
//
// A cache serves a value only if it was read at or after the barrier that a quorum of witnesses
// reported after the request arrived; see [read]. It also forwards writes to range leaders, joins
// the pages of a LIST across ranges, and passes keys of other cells on to their caches.
//
// Each event loop has its own [worker], with its own routing tables, connections and limits. Only
// the entry table and the spans are shared. A request is an [operation], a pooled state machine that
// stays on the loop where it arrived. What the operations of one iteration ask of a witness or a
// range leaves as one message.
package cache

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
	"github.com/zephyrline/zephyr/internal/control/member"
)

const (
	defaultMemoryBytes     = 1 << 30
	defaultMaxInFlightCost = 32 << 10
	defaultPoolBytes       = 24 << 20
)

// Config configures a Cache. A zero value means the default.
type Config struct {
	Node *wire.Node
	// JoinAddresses are native addresses of any stores of the cluster.
	JoinAddresses []string
	// ClusterID is that of member.LinkConfig.
	ClusterID uint64
	// MemoryBytes bounds the entry table. The default is 1 GiB.
	MemoryBytes int64
	// MaxEntries bounds the number of entries. 0 means no bound other than MemoryBytes. A negative
	// value turns caching off, which is useful only to measure what caching gains.
	MaxEntries int64
	// MaxInFlightCost bounds the admitted requests of each loop. A Get costs 1.
	MaxInFlightCost int
	// PoolBytes bounds the finished operations and batches that each loop keeps for reuse.
	PoolBytes int
	// DisableDatagrams keeps all checks in the stream.
	DisableDatagrams bool
	// AssumesDenseLoad makes each loop act as if many busy clients used it. It is for the simulation, which has few.
	AssumesDenseLoad bool
	Logger           *slog.Logger
	Metrics          prometheus.Registerer
}

// Cache is a cache node. Its methods are safe for concurrent use.
type Cache struct {
	workers      []*worker
	entries      *entrytable.Table // nil if caching is off
	membership   *membership
	submissions  submissionQueue
	httpRefusals httpRefusals
}

// New starts a cache on loops. It must be called on loops[0].
func New(loops []event.Loop, config Config) (*Cache, error) {
	if len(loops) == 0 || config.Node == nil {
		return nil, errors.New("a cache needs a node description and at least one loop")
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MemoryBytes = cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	config.MaxInFlightCost = cmp.Or(config.MaxInFlightCost, defaultMaxInFlightCost)
	config.PoolBytes = cmp.Or(config.PoolBytes, defaultPoolBytes)

	c := &Cache{}
	if config.MaxEntries >= 0 {
		var err error
		if c.entries, err = entrytable.New(config.MemoryBytes, config.MaxEntries, loops[0].Rand()); err != nil {
			return nil, err
		}
	}
	register := func(cell uint32) { loops[0].Post(func() { c.membership.registrar.register(cell) }) }
	spans, limits := newSharedSpans(config.MemoryBytes), &limiter{}
	for _, loop := range loops {
		c.workers = append(c.workers, newWorker(loop, &config, c.entries, spans, limits, register))
	}
	for index, w := range c.workers {
		w.relay = newRelay(c.workers, index)
	}
	if config.Metrics != nil {
		if err := config.Metrics.Register(collector{c}); err != nil {
			c.closeEntries()
			return nil, fmt.Errorf("register cache metrics: %w", err)
		}
	}
	c.membership = newMembership(c.workers, &config)
	c.membership.httpRefusals = &c.httpRefusals
	return c, nil
}

// Handlers returns the handler of inbound connections for each loop.
func (c *Cache) Handlers() []event.Handler {
	handlers := make([]event.Handler, len(c.workers))
	for i, w := range c.workers {
		handlers[i] = w
	}
	return handlers
}

// Address returns the native address of the node.
func (c *Cache) Address() string { return c.membership.node.Address }

// GetClusterID returns the ID of the cache's cluster, or 0 until it has found one.
func (c *Cache) GetClusterID() uint64 { return c.membership.clusterID.Load() }

// GetClusterVersion returns 0 until the cache has registered. It is safe for concurrent use.
func (c *Cache) GetClusterVersion() clusterversion.Version {
	return clusterversion.Version(c.workers[0].clusterVersion.Load())
}

// Link returns the link to the cell's controller. It belongs to the first loop.
func (c *Cache) Link() *member.Link { return c.membership.link }

// IsReady reports whether the cache has its routing tables, has registered, is not stopping, and has
// not long been without an answer from any store.
func (c *Cache) IsReady() bool {
	return c.membership.isServing() && !c.membership.isIsolated.Load() && !c.membership.isUnlisted.Load()
}

// AnnounceStop makes the controller count the cache as stopped when it admits a maintenance. The cache serves on.
// It must be called on the first loop.
func (c *Cache) AnnounceStop() { c.membership.link.AnnounceStop() }

// Drain stops advertising the cache, gives clients time to move, refuses new requests, and calls
// done on the first loop once the requests in flight have been answered and the registrations
// released. It takes at most about 4 s.
func (c *Cache) Drain(done func()) {
	c.membership.loop.Post(func() { c.membership.drain(done) })
}

// Close fails the requests in flight, closes the outbound connections and releases the entry
// table. It does not wait for the loops, which may already have stopped.
func (c *Cache) Close() {
	c.membership.close()
	for _, w := range c.workers {
		w.loop.Post(w.close)
	}
	c.closeEntries()
}

func (c *Cache) closeEntries() {
	if c.entries != nil {
		c.entries.Close()
	}
}
