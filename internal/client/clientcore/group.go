package clientcore

import (
	"cmp"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// cpusPerLoop gives the default number of loops. The callers of a saturated loop use several times its CPU, and
// each further loop is woken for fewer calls at a time.
const cpusPerLoop = 16

// GetDefaultLoopCount returns the number of loops for a Group that has the machine's usable CPUs.
func GetDefaultLoopCount() int { return max(1, runtime.GOMAXPROCS(0)/cpusPerLoop) }

// Group is one client on several loops. It divides the cells among its members, so it has one connection per cache,
// with the batches and the credit of a single client. An operation's hedges and retries stay within its cell, and so
// on one loop. journal/client-loops.md has the measurements.
type Group struct {
	// Members has a client for each loop. Only the first watches routing, so it alone has the methods of readiness.
	Members []*Client

	// home is the first member's.
	home atomic.Pointer[homeCell]

	// accountHashKey is random, so that no customer can choose a name with the hash of another account.
	accountHashKey uint64

	spanMutex sync.RWMutex
	spans     *routing.SpanCache
	// accounts counts the outstanding operations that are not canceled.
	accountMutex sync.Mutex
	accounts     *admission.FairBudget
}

// NewGroup is like New, and must be called on loops[0]. With config.ProxyAddress there must be only one loop.
func NewGroup(loops []event.Loop, config Config) *Group {
	if len(config.CacheAddresses) == 0 {
		panic("clientcore.Config.CacheAddresses is empty")
	} else if config.ProxyAddress != "" && len(loops) > 1 {
		panic("clientcore.Config.ProxyAddress is set for more than one loop")
	}
	config.CacheAddresses = slices.Compact(slices.Sorted(slices.Values(config.CacheAddresses)))
	config.MaxOutstanding, config.Logger = cmp.Or(config.MaxOutstanding, DefaultMaxOutstanding), cmp.Or(config.Logger, slog.Default())
	g := &Group{spans: routing.NewSpanCache(maxSpanBytes), accounts: admission.NewFairBudget(admission.GetFilledCapacity(config.MaxOutstanding))}
	home := homeCell{seed: loops[0].Rand().Uint64(), directCellCount: cmp.Or(config.MaxDirectCells, DefaultMaxDirectCells)}
	g.home.Store(&home)
	g.accountHashKey = home.seed
	for _, loop := range loops {
		g.Members = append(g.Members, newMember(g, loop, home, config))
	}
	identity, first := event.Identity{ClusterID: config.ClusterID}, g.Members[0]
	first.loop.SetIdentity(identity)
	for _, loop := range loops[1:] {
		loop.Post(func() { loop.SetIdentity(identity) })
	}
	first.router.onChange = g.publishRouting
	first.watcher = newRoutingWatcher(first.loop, first.router, config.Rediscover, config.Logger)
	if config.ProxyAddress == "" {
		first.watcher.start()
	} else {
		first.proxy = startProxyConn(first, config.ProxyAddress, config.Logger)
	}
	return g
}

var keyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// PickMember returns the index of the member that has the connections for target. It is safe for concurrent use.
// Any other member would answer as well, over connections of its own.
func (g *Group) PickMember(target method.Target) int {
	if len(g.Members) == 1 {
		return 0
	}
	key := keyBuffers.Get().(*[]byte)
	defer keyBuffers.Put(key)
	*key = keys.Append((*key)[:0], target.Bucket, target.Key)
	cell, _ := g.home.Load().redirectCell(g.findCellID(*key))
	return int(cell % uint32(len(g.Members)))
}

// GetHolder returns the account and the class of request, a call of m. It is safe for concurrent use.
func (g *Group) GetHolder(m *method.Method, target method.Target, request *wire.Message) admission.Holder {
	holder := admission.Holder{Account: keys.HashAccount(g.accountHashKey, target.Account, target.Bucket), Class: m.Class}
	if request.IsBackground || m.IsBackground(request) {
		holder.Class = admission.ClassBackground
	}
	return holder
}

// publishRouting passes the first member's cells and seeds, which are never modified in place, to the others.
func (g *Group) publishRouting() {
	source := g.Members[0].router
	home, seeds, update := source.home, source.seeds, &wire.RoutingUpdate{Cells: source.cells.Cells()}
	for _, member := range g.Members[1:] {
		member.loop.Post(func() {
			member.router.seeds = seeds
			member.router.applyUpdate(update)
		})
	}
	g.home.Store(&home)
}

func (g *Group) findCellID(key []byte) uint32 {
	g.spanMutex.RLock()
	cell := g.spans.PeekCellID(key)
	g.spanMutex.RUnlock()
	if cell != 0 {
		return cell
	}
	g.spanMutex.Lock()
	defer g.spanMutex.Unlock()
	return g.spans.FindCellID(key)
}

func (g *Group) addSpans(spans []*wire.Span) {
	g.spanMutex.Lock()
	defer g.spanMutex.Unlock()
	g.spans.AddSpans(spans)
}

func (g *Group) tryAcquireSlot(o *Operation) bool {
	o.slot = admission.Holding{Holder: admission.Holder{Account: o.account, Class: o.class}, Cost: 1}
	g.accountMutex.Lock()
	defer g.accountMutex.Unlock()
	return g.accounts.TryAcquire(o.slot)
}

// tryStall reports whether o may go on waiting for its cell, or for a range of that.
func (g *Group) tryStall(o *Operation) bool {
	if o.isCanceled {
		return true
	}
	if o.TryStall != nil && !o.TryStall(o.cell) {
		return false
	}
	g.accountMutex.Lock()
	defer g.accountMutex.Unlock()
	return g.accounts.TryStall(&o.slot, o.cell, o.slot.Cost) // Its share may have shrunk since an earlier attempt.
}

func (g *Group) releaseSlot(o *Operation) {
	g.accountMutex.Lock()
	defer g.accountMutex.Unlock()
	g.accounts.Release(o.slot)
}
