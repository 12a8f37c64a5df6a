package node

import (
	"fmt"
	"math"
	"time"

	"github.com/zephyrline/zephyr/internal/store"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/goheap"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const (
	// codeBytes is the resident part of the binary, and baseRuntimeBytes the Go memory of a node
	// without clients.
	codeBytes, baseRuntimeBytes = 40 << 20, 8 << 20
	// overloadBytes is what a full budget takes beyond its capacity and its garbage: the excess before an
	// eviction, the growth of stacks, and the runtime's metadata. A store has its headroom for that.
	overloadBytes = 12 << 20
	// The loops of a cache together keep 1/poolDivisor of its memory for reuse, and each at most maxPoolBytes.
	poolDivisor, maxPoolBytes = 32, 32 << 20
	// clientStallTimeout is how long a client may leave a reply unread, a request incomplete or its
	// connection idle before it can be closed in favour of others.
	clientStallTimeout = time.Second
)

// budgets divides what senders other than established nodes can make a node hold. Each port has its
// own for handshakes, so that neither clients nor a flood of the HTTP port keep nodes from connecting.
type budgets struct{ nativeHandshakes, httpHandshakes, clients *budget.Budget }

// budgetShares holds one quantity for each of the budgets.
type budgetShares struct{ nativeHandshakes, httpHandshakes, clients int }

func (c *Config) servesClients() bool { return c.Role == wire.NodeRole_NODE_ROLE_CACHE || c.isProxy() }

func (c *Config) getBudgetBytes() budgetShares {
	memoryBytes := int(c.MemoryBytes)
	if c.isProxy() { // It has no table.
		clientBytes := max(16<<20, memoryBytes/4)
		return budgetShares{clientBytes / 8, clientBytes / 16, clientBytes}
	}
	if c.servesClients() {
		// Thousands of clients need as much on a small cache as on a large one.
		// The last bound applies below 200 MiB, where the binary and the runtime take much of the memory.
		clientBytes := max(16<<20, memoryBytes/10, min(memoryBytes/4, 64<<20, (memoryBytes-64<<20)/8*3))
		return budgetShares{clientBytes / 8, clientBytes / 16, clientBytes}
	}
	handshakeBytes := min(max(4<<20, memoryBytes/16), 64<<20)
	return budgetShares{handshakeBytes, handshakeBytes / 4, handshakeBytes / 2}
}

// getBudgetDescriptors leaves the rest of descriptorLimit to files and other nodes. A native handshake
// briefly has two descriptors.
func (c *Config) getBudgetDescriptors(descriptorLimit int) budgetShares {
	if c.isGuest || c.hasColocatedCache() { // The storage engine may take half of the limit.
		descriptorLimit = descriptorLimit / 8 * 3
	}
	if c.servesClients() {
		return budgetShares{descriptorLimit / 16, descriptorLimit / 16, descriptorLimit / 8 * 5}
	}
	return budgetShares{descriptorLimit / 8, descriptorLimit / 16, descriptorLimit / 16}
}

// getPoolBytes returns what each loop of a cache may keep for reuse, as buffers and as operations. The buffers replace
// most of a cache's garbage, so only a quarter of them counts as its memory.
func (c *Config) getPoolBytes() (bufferBytes, operationBytes int) {
	byteCount := min(int(c.MemoryBytes)/poolDivisor/c.getCacheThreadCount(), maxPoolBytes)
	return byteCount, byteCount - byteCount/4
}

// getCodeBytes counts the binary once per process.
func (c *Config) getCodeBytes() int64 {
	if c.isGuest {
		return 0
	}
	return codeBytes
}

// getRuntimeBytes returns the memory of the Go runtime: what it may keep on the heap and the
// garbage of that, or more if the table of a cache or witness leaves more.
func (c *Config) getRuntimeBytes() int64 {
	shares := c.getBudgetBytes()
	budgetBytes := int64(shares.nativeHandshakes + shares.httpHandshakes + shares.clients)
	if c.Role == wire.NodeRole_NODE_ROLE_STORE {
		return baseRuntimeBytes + budgetBytes + store.GetHeapBytes(c.MemoryBytes) + int64(getHeadroomBytes(c.MemoryBytes))
	}
	byteCount := baseRuntimeBytes + overloadBytes + budgetBytes*(100+goheap.MinGCPercent)/100
	if c.servesClients() {
		byteCount += c.MemoryBytes / poolDivisor
	}
	return max(byteCount, c.MemoryBytes/4-c.getCodeBytes())
}

// getTableBytes returns the size of a cache's or witness's table, or the memory of a store's engine.
func (c *Config) getTableBytes() int64 {
	minBytes := c.MemoryBytes / 8
	if c.Role == wire.NodeRole_NODE_ROLE_WITNESS {
		minBytes = c.MemoryBytes / 4
	}
	return max(c.MemoryBytes-c.getCodeBytes()-c.getRuntimeBytes(), minBytes)
}

func (n *node) applyBudgets() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	byteCounts, descriptorCounts := n.config.getBudgetBytes(), n.config.getBudgetDescriptors(int(min(limit.Cur, math.MaxInt32)))
	n.budgets = budgets{
		nativeHandshakes: budget.NewForHandshakes(byteCounts.nativeHandshakes, descriptorCounts.nativeHandshakes),
		httpHandshakes:   budget.NewForHandshakes(byteCounts.httpHandshakes, descriptorCounts.httpHandshakes),
		clients: budget.New(budget.Config{
			CapacityBytes: byteCounts.clients, MaxConnectionCount: descriptorCounts.clients, StallTimeout: clientStallTimeout,
			DisplacesSurplus: true,
		}),
	}
	n.listener.SetLimits(transport.Limits{
		Handshakes: n.budgets.nativeHandshakes, Clients: n.budgets.clients, ServesClients: n.config.servesClients(),
		HostsControllers: n.config.Role == wire.NodeRole_NODE_ROLE_STORE,
	})
	registerBudgetMetrics(n.metrics, "native_handshakes", n.budgets.nativeHandshakes)
	registerBudgetMetrics(n.metrics, "http_handshakes", n.budgets.httpHandshakes)
	registerBudgetMetrics(n.metrics, "clients", n.budgets.clients)
	return nil
}

func registerBudgetMetrics(registerer prometheus.Registerer, name string, source *budget.Budget) {
	factory := promauto.With(registerer)
	describe := func(metric, help string) prometheus.Opts {
		return prometheus.Opts{Name: "zephyr_budget_" + metric, Help: help, ConstLabels: prometheus.Labels{"budget": name}}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts(describe("used_bytes", "Memory of connections, requests and unread replies.")),
		func() float64 { return float64(source.GetUsage().UsedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts(describe("capacity_bytes", "The limit on that memory.")),
		func() float64 { return float64(source.GetUsage().CapacityBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts(describe("connections", "Open connections.")),
		func() float64 { return float64(source.GetUsage().ConnectionCount) })
	factory.NewCounterFunc(prometheus.CounterOpts(describe("refusals_total", "Attempts to admit a connection or request that found no space.")),
		func() float64 { return float64(source.GetUsage().RefusalCount) })
	factory.NewCounterFunc(prometheus.CounterOpts(describe("evictions_total", "Connections closed to make space.")),
		func() float64 { return float64(source.GetUsage().EvictionCount) })
}
