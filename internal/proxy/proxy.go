// Package proxy shares one client among the processes of a front end's machine. A cache then has one connection
// per machine, and the requests of all those processes share packets.
//
// The proxy knows its calls only from the method table. It holds nothing but the calls in progress. A write keeps
// its caller's request ID, so a caller that loses the proxy can repeat the write at any cache.
package proxy

import (
	"runtime"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// callBytes is the memory of a call in progress, without the strings of its request. A reply needs no
	// reservation, because it leaves in the iteration in which it arrives.
	callBytes = 1 << 10
	// The client allows one call per budgetBytesPerCall, so that small calls of many connections leave memory for replies.
	budgetBytesPerCall = 4 * callBytes
	// The default number of loops is one per cpusPerLoop, up to maxDefaultLoopCount. A loop carries about 50,000 calls per
	// second, or 20,000 on a busy host, and each further one passes more of them between threads.
	cpusPerLoop, maxDefaultLoopCount = 2, 4
	// A loop with crowdedCallCount calls in progress reaches its capacity even if each takes a millisecond longer.
	crowdedCallCount = 64

	cutOffMessage = "the proxy has no connection to any cache"
)

// Config configures a Proxy.
type Config struct {
	// Address is the proxy's native address.
	Address string
	// Client configures the shared client. New sets its MaxOutstanding and OnSample.
	Client clientcore.Config
	// BudgetBytes is the capacity of the memory budget of the callers' connections. It is required.
	BudgetBytes int
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Proxy serves native callers, and is the backend of the HTTP API. New and IsReady must be called on its first loop.
// Its other methods are safe for concurrent use.
type Proxy struct {
	loops     []event.Loop
	address   string
	clusterID uint64
	group     *clientcore.Group
	isClosed  atomic.Bool
	// callCounts and failureCounts are indexed by method.Method.Index.
	callCounts, failureCounts [method.MaxCount]prometheus.Counter
	// These count the calls that the HTTP server has refused.
	queueRefusalCount, memoryRefusalCount prometheus.Counter
}

// GetDefaultLoopCount returns the number of loops for the machine's usable CPUs.
func GetDefaultLoopCount() int {
	return min(max(1, runtime.GOMAXPROCS(0)/cpusPerLoop), maxDefaultLoopCount)
}

// New returns a proxy, whose client starts to watch routing.
func New(loops []event.Loop, config Config) *Proxy {
	config.Client.MaxOutstanding = min(clientcore.DefaultMaxOutstanding, config.BudgetBytes/budgetBytesPerCall)
	factory, labels := promauto.With(config.Metrics), []string{"method"}
	config.Client.OnSample = newStageMetrics(factory).record
	p := &Proxy{loops: loops, address: config.Address, clusterID: config.Client.ClusterID, group: clientcore.NewGroup(loops, config.Client)}
	calls := factory.NewCounterVec(prometheus.CounterOpts{Name: "zephyr_proxy_calls_total", Help: "Calls that the proxy has answered."}, labels)
	failures := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "zephyr_proxy_failures_total", Help: "Calls that were shed, timed out or found the cluster unavailable.",
	}, labels)
	for _, m := range method.All {
		p.callCounts[m.Index], p.failureCounts[m.Index] = calls.WithLabelValues(m.Name), failures.WithLabelValues(m.Name)
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "zephyr_proxy_http_refusals_total", Help: "gRPC and JSON calls, and operations of batches, that were refused before they reached the proxy's client.",
	}, []string{"reason"})
	p.queueRefusalCount, p.memoryRefusalCount = refusals.WithLabelValues("queue"), refusals.WithLabelValues("memory")
	return p
}

// GetSettings implements httpapi.RefusalCounter. The proxy knows no limits of accounts.
func (p *Proxy) GetSettings() *wire.Settings { return nil }

// CountRefusal implements httpapi.RefusalCounter.
func (p *Proxy) CountRefusal(bool) { p.queueRefusalCount.Inc() }

// CountMemoryRefusal implements httpapi.RefusalCounter.
func (p *Proxy) CountMemoryRefusal() { p.memoryRefusalCount.Inc() }

// Address returns the address of the native protocol.
func (p *Proxy) Address() string { return p.address }

// GetClusterID returns the only cluster that the proxy talks to.
func (p *Proxy) GetClusterID() uint64 { return p.clusterID }

// GetClusterVersion returns this release's version. The proxy's client checks each call against the cache that gets it,
// and the operations of a Batch are calls of their own.
func (p *Proxy) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

// IsReady reports whether the proxy has the routing map, and has lately reached a cache. Without the map, the caches at
// its endpoints forward its calls.
func (p *Proxy) IsReady() bool {
	first := p.group.Members[0]
	return first.IsReady() && !first.IsIsolated()
}

// IsCrowded reports whether the loop with index has so many calls that it may delay them to save wake-ups. It must be called on that loop.
func (p *Proxy) IsCrowded(index int) bool {
	return p.group.Members[index].GetOutstandingCount() >= crowdedCallCount
}

// Handlers returns the handler of native callers for each loop.
func (p *Proxy) Handlers() (handlers []event.Handler) {
	for index := range p.loops {
		handlers = append(handlers, &nativeHandler{proxy: p, index: index})
	}
	return handlers
}

// Close fails the submitted calls. Those of native callers get no reply, which would be final. The caller of Close
// must close their connections, so that they repeat the calls at the caches.
func (p *Proxy) Close() {
	p.isClosed.Store(true)
	for index, loop := range p.loops {
		loop.Post(p.group.Members[index].Close)
	}
}

// Submit takes ownership of request, a call of the method table. It calls done exactly once, on a loop, with a
// reply that done may keep.
func (p *Proxy) Submit(request *wire.Message, done func(reply *wire.Message)) {
	p.submit(request, false, done, nil)
}

func (p *Proxy) submit(request *wire.Message, isNative bool, done func(reply *wire.Message), tryStall func(cell uint32) bool) {
	m := method.Find(request)
	index := p.group.PickMember(m.GetTarget(request))
	p.loops[index].Post(func() {
		p.startCall(index, m, request, isNative, func(reply *wire.Message) { done(reply.CloneVT()) }, tryStall)
	})
}

// SubmitAll implements httpapi.Backend.
func (p *Proxy) SubmitAll(requests []*wire.Message, done func(index int, reply *wire.Message), tryStall admission.StallFunc) {
	for index, request := range requests {
		p.submit(request, false, func(reply *wire.Message) { done(index, reply) }, func(cell uint32) bool { return tryStall(index, cell) })
	}
}

// startCall must run on the loop with index. The reply is valid only until done returns. Only a native caller has
// another way to the caches, so the others wait for their return.
func (p *Proxy) startCall(index int, m *method.Method, request *wire.Message, isNative bool, done func(reply *wire.Message), tryStall func(cell uint32) bool) {
	hasEnded, member := false, p.group.Members[index]
	finishCall := func(reply *wire.Message) {
		p.countReply(m, reply)
		hasEnded = true
		done(reply)
	}
	if isNative && member.HasNoConnection() {
		finishCall(rpc.NewError(wire.Code_CODE_UNAVAILABLE, cutOffMessage))
		return
	}
	operation := member.Call(m, request, rpc.GetTimeout(request), finishCall)
	if operation.TryStall = tryStall; !isNative && tryStall != nil && m.Kind == method.KindPage {
		p.loops[index].After(admission.PageStallAge, func() {
			if !hasEnded {
				tryStall(operation.GetCell()) // Without a share, the page keeps running.
			}
		})
	}
}

func (p *Proxy) countReply(m *method.Method, reply *wire.Message) {
	p.callCounts[m.Index].Inc()
	if clientcore.IsRetryable(reply.GetError().GetCode()) {
		p.failureCounts[m.Index].Inc()
	}
}
