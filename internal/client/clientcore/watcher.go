package clientcore

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// watchCheckInterval is how long the watched cache may be silent before the watcher pings it, and
// then before it moves to another cache.
const watchCheckInterval = time.Second

// The wait for a reply counts sweeps, and not clock time, so that a pause or a backlog of the client does not
// count against the cache. A client without enough CPU would otherwise spend it all on new handshakes.
const watchSweepInterval = 20 * time.Millisecond

// A timeout may mean that the caches are busy, and each new watch costs them a handshake. So the watches
// that start within slowWatchPeriod after one have the longest interval.
const maxWatchCheckInterval, slowWatchPeriod = 5 * time.Second, time.Minute

// maxRewatchDelay spreads the handshakes of all clients that have watched a failed cache, while the others take over its load.
// It applies only to a client that has a connection for its calls.
const maxRewatchDelay = time.Second

// watchPingID is the ID of no call of a peer.
const watchPingID = math.MaxUint64

// warningInterval is the least time between two failed discoveries in the log.
const warningInterval = 10 * time.Second

var (
	errWatchTimeout    = errors.New("no routing update or ping response in time")
	errClosedByPeer    = errors.New("the cache answers no call, or has left service")
	errOutdatedRouting = errors.New("the cache is isolated from its controller")
)

// routingWatcher keeps a router's cells current from one cache, and moves to another when that one
// fails. All clients may have the same few seeds, so it asks a seed only for the cells, and then
// watches a random cache, which also sends the spans of a small cluster.
type routingWatcher struct {
	loop   event.Loop
	router *router
	logger *slog.Logger
	// rediscover may be nil. isRediscovering is set while it runs, and hasFreshSeeds from its success
	// until the next connection.
	rediscover                     func() ([]string, error)
	isRediscovering, hasFreshSeeds bool
	nextWarningAt                  time.Duration

	conn     event.Conn // nil between connections
	address  string
	dialedAt time.Duration
	// sharedWith is the peer that sends its calls over conn, or nil. peerHandler takes its events.
	sharedWith  *rpc.Peer
	peerHandler event.Handler
	// nextIndex rotates over the known addresses, from a random start that spreads clients.
	nextIndex int
	// isAtSeed is set if conn is to a seed, and isComplete once conn has delivered all cells.
	isAtSeed, isComplete bool
	// isReady is set once the router has the cells, and the first request for spans has ended.
	isReady   bool
	readiness *event.Condition
	// hasReceived is set if a message has arrived on conn since the last check.
	hasReceived bool
	isPinging   bool
	// failureCount counts the connections that have failed since a watch last succeeded.
	failureCount int
	// firstFailureAt is when the first of them failed.
	firstFailureAt time.Duration
	slowUntil      time.Duration
	lastError      error
	isRunning      bool
}

// newRoutingWatcher returns a watcher that has no connection until start.
func newRoutingWatcher(loop event.Loop, router *router, rediscover func() ([]string, error), logger *slog.Logger) *routingWatcher {
	w := &routingWatcher{loop: loop, router: router, rediscover: rediscover, logger: logger, hasFreshSeeds: true, nextIndex: loop.Rand().IntN(1 << 20)}
	w.readiness = event.NewCondition(loop)
	return w
}

// start may follow stop.
func (w *routingWatcher) start() {
	w.isRunning = true
	w.connect()
}

func (w *routingWatcher) setReady() {
	w.isReady = true
	w.readiness.Signal()
}

func (w *routingWatcher) hasCells() bool { return len(w.router.cells.Cells()) > 0 }

func (w *routingWatcher) connect() {
	if !w.isRunning || w.conn != nil {
		return
	}
	w.isAtSeed = w.hasFreshSeeds
	w.address, w.dialedAt = w.takeNextAddress(), w.loop.Now()
	conn := w.loop.Dial(w.address, event.AnyNode, w)
	conn.Send(&wire.Message{Body: &wire.Message_WatchRouting{WatchRouting: &wire.WatchRouting{IncludesSpans: !w.isAtSeed}}})
	w.conn, w.isComplete, w.hasReceived, w.isPinging = conn, false, false, false
	// The interval grows with failures, in case handshakes are slow because the caches are busy.
	interval := min(watchCheckInterval*time.Duration(1+w.failureCount), maxWatchCheckInterval)
	if w.loop.Now() < w.slowUntil {
		interval = maxWatchCheckInterval
	}
	w.scheduleCheck(conn, interval, interval)
}

// scheduleCheck calls checkProgress after remainingTime and then once per interval, for as long as conn lasts.
func (w *routingWatcher) scheduleCheck(conn event.Conn, remainingTime, interval time.Duration) {
	delay := remainingTime
	if isReplyOwed := !w.hasReceived && (w.isPinging || !w.isComplete); isReplyOwed {
		delay = min(delay, watchSweepInterval)
	}
	w.loop.After(delay, func() {
		if remainingTime -= delay; remainingTime == 0 && w.conn == conn {
			remainingTime = interval
			w.checkProgress()
		}
		if w.conn == conn {
			w.scheduleCheck(conn, remainingTime, interval)
		}
	})
}

// takeNextAddress prefers a cache that has just answered discovery, because all known ones may be gone.
func (w *routingWatcher) takeNextAddress() string {
	if w.hasFreshSeeds {
		w.hasFreshSeeds = false
		return w.router.seeds[w.loop.Rand().IntN(len(w.router.seeds))]
	}
	addresses := slices.Compact(slices.Sorted(w.router.getKnownAddresses()))
	w.nextIndex++
	return addresses[w.nextIndex%len(addresses)]
}

func (w *routingWatcher) refreshSeeds() {
	if w.rediscover == nil || w.isRediscovering {
		return
	}
	w.isRediscovering = true
	var seeds []string
	var err error
	w.loop.Go(func() { seeds, err = w.rediscover() }, func() {
		w.isRediscovering = false
		if err == nil {
			w.router.seeds, w.hasFreshSeeds = seeds, true
			w.router.onChange()
		} else if w.loop.Now() >= w.nextWarningAt {
			w.nextWarningAt = w.loop.Now() + warningInterval
			w.logger.Warn("no endpoint leads to the cluster", "error", err)
		}
	})
}

func (w *routingWatcher) checkProgress() {
	switch {
	case w.conn.IsHandshaking():
		w.hasReceived = true // The first update has a whole interval after the handshake.
	case w.hasReceived, w.sharedWith != nil && !w.sharedWith.IsIdle(): // A peer with calls detects silence itself.
		w.hasReceived, w.isPinging = false, false
	case w.isComplete && !w.isPinging:
		w.isPinging = true
		w.conn.Send(&wire.Message{CallId: watchPingID, Body: &wire.Message_Ping{Ping: &wire.Ping{}}})
	default:
		if w.conn.GetPathRoundTrip() > 0 {
			w.slowUntil = w.loop.Now() + slowWatchPeriod
		}
		w.conn.Close()
		w.HandleClose(w.conn, errWatchTimeout)
	}
}

func (w *routingWatcher) HandleMessage(conn event.Conn, message *wire.Message) {
	if w.hasReceived = true; w.sharedWith != nil {
		w.peerHandler.HandleMessage(conn, message)
		return
	}
	update := message.GetRoutingUpdate()
	w.router.applyUpdate(update)
	switch {
	case update != nil && !update.IsComplete && !w.isComplete:
		conn.Close()
		w.HandleClose(conn, errOutdatedRouting)
	case !update.GetIsComplete():
	case w.isAtSeed && len(w.router.cells.Cells()) > 1:
		conn.Close()
		w.conn = nil
		w.connect()
		w.readiness.Signal()
	default:
		w.isComplete, w.failureCount, w.lastError = true, 0, nil
		w.shareConnection()
		w.setReady()
	}
}

// shareConnection lets calls use conn. That saves a handshake, and gives a client that is ready a connection.
func (w *routingWatcher) shareConnection() {
	cache := w.router.getCache(w.address)
	if handler, isAdopted := cache.peer.TryAdopt(sharedConn{w.conn, w}); isAdopted {
		w.sharedWith, w.peerHandler, cache.handshakeTime = cache.peer, handler, w.loop.Now()-w.dialedAt
		if w.router.hasSlowStart = cache.handshakeTime > crowdedDelay; w.router.hasSlowStart {
			cache.sender.LowerInitialCredit()
		}
	}
}

// sharedConn is the watcher's connection as a peer sees it.
type sharedConn struct {
	event.Conn
	watcher *routingWatcher
}

func (c sharedConn) Close() {
	c.Conn.Close()
	c.watcher.sharedWith = nil
	c.watcher.HandleClose(c.Conn, errClosedByPeer)
}

func (w *routingWatcher) HandleClose(conn event.Conn, err error) {
	if w.sharedWith != nil {
		w.sharedWith = nil
		defer w.peerHandler.HandleClose(conn, err)
	}
	if w.conn = nil; !w.isRunning {
		return
	}
	w.lastError = fmt.Errorf("watch routing at %s: %w", w.address, err)
	w.isReady = w.isReady || w.hasCells()
	w.readiness.Signal()
	w.logger.Debug("lost the routing connection", "address", w.address, "error", err)
	if w.failureCount == 0 {
		w.firstFailureAt = w.loop.Now()
	}
	// Every other attempt remains for the caches in the map. That includes the first, because discovery
	// costs each endpoint a handshake just when it takes over the failed cache's load.
	if w.failureCount++; w.failureCount%2 == 0 {
		w.refreshSeeds()
	}
	delay := addJitter(w.loop, getBackoff(w.failureCount))
	if w.isComplete && slices.ContainsFunc(w.router.caches, func(cache *cacheConn) bool {
		return cache.peer.Address() != w.address && cache.peer.IsConnected()
	}) {
		delay += time.Duration(w.loop.Rand().Int64N(int64(maxRewatchDelay)))
	}
	w.loop.After(delay, w.connect)
}

func (w *routingWatcher) stop() {
	w.isRunning = false
	if w.sharedWith != nil {
		w.sharedWith.Close()
	} else if w.conn != nil {
		w.conn.Close()
		w.conn = nil
	}
}
