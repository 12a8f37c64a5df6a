package clientcore

import (
	"fmt"
	"log/slog"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// proxyStartTimeout is how long a new client waits for its proxy before it loads the routing map itself.
	proxyStartTimeout = 300 * time.Millisecond
	// bypassCheckInterval is how often a client that bypasses its proxy checks whether it still has to.
	bypassCheckInterval = time.Second
	// A proxy has a backlog once all calls have waited for over maxProxyWait before it read them, for as long, and until
	// proxyBacklogLifetime after the last such reply.
	maxProxyWait, proxyBacklogLifetime = 500 * time.Millisecond, 100 * time.Millisecond
)

// proxyConn is the connection to the proxy of the client's machine.
//
// The proxy's client routes, batches, spends credit, hedges and retries. So an operation has one attempt here, with
// its whole timeout, and the proxy's reply is final: a second layer of retries would multiply the load of an overloaded
// cluster. Only the loss of the proxy, or of all its connections, makes the client bypass it. Until then it has no connection to any cache.
type proxyConn struct {
	client *Client
	logger *slog.Logger
	peer   *rpc.Peer
	health rpc.HealthTracker
	// inFlightCount counts the operations that await the proxy's reply.
	inFlightCount int
	// isBypassed is set while the client watches routing, and may have connections to caches.
	isBypassed bool
	// firstLateAt and lastLateAt are the ends of the current series of replies with more than maxProxyWait, or 0.
	firstLateAt, lastLateAt time.Duration
}

var errProxyBacklog = rpc.NewShedError(fmt.Sprintf("the proxy lacks CPU: calls wait for over %v before it reads them", maxProxyWait))

// hasBacklog reports whether a new call must be refused. The proxy cannot see the wait in its sockets, so it would
// otherwise spend all its time on calls whose callers have given up.
func (p *proxyConn) hasBacklog(now time.Duration) bool {
	return p.lastLateAt-p.firstLateAt >= maxProxyWait && now-p.lastLateAt < proxyBacklogLifetime
}

func (p *proxyConn) recordWait(wait, now time.Duration) {
	switch {
	case wait <= maxProxyWait:
		p.firstLateAt, p.lastLateAt = 0, 0
	case now-p.lastLateAt > maxProxyWait:
		p.firstLateAt, p.lastLateAt = now, now
	default:
		p.lastLateAt = now
	}
}

func startProxyConn(client *Client, address string, logger *slog.Logger) *proxyConn {
	peer := rpc.NewPeer(client.loop, address)
	p := &proxyConn{client: client, logger: logger, peer: peer, health: rpc.NewHealthTracker(peer, &hedgePolicy)}
	peer.TryPing(func(reply *wire.Message) {
		if reply.GetError() == nil && p.checkUsability() {
			client.watcher.setReady()
		} else {
			p.startBypass()
		}
	})
	client.loop.After(proxyStartTimeout, func() {
		if !client.IsReady() {
			p.startBypass()
		}
	})
	return p
}

// checkUsability may probe the proxy. A peer of version 4 is a cache at a wrong address, which would ignore new fields.
func (p *proxyConn) checkUsability() bool {
	return p.health.CheckHealth(p.client.loop.Now()) && p.peer.GetVersion() >= clusterversion.V5
}

// tryCall sends o to the proxy or refuses it, unless the proxy has failed.
func (p *proxyConn) tryCall(o *Operation) bool {
	now := p.client.loop.Now()
	if !p.checkUsability() || o.minVersion > p.peer.GetVersion() {
		p.startBypass()
		return false
	}
	if p.hasBacklog(now) {
		p.client.loop.Post(func() { p.client.finishOperation(o, nil, errProxyBacklog) })
		return true
	}
	o.sentAt = now
	p.inFlightCount++
	p.peer.Call(&o.message, o.deadline-now, func(reply *wire.Message) { p.handleReply(o, reply) })
	return true
}

func (p *proxyConn) handleReply(o *Operation, reply *wire.Message) {
	c, failure := p.client, reply.GetError()
	p.inFlightCount--
	c.longestAttempt = max(c.longestAttempt, c.loop.Now()-o.sentAt)
	if reply.HeldMilliseconds > 0 {
		p.recordWait(c.loop.Now()-o.sentAt-time.Duration(reply.HeldMilliseconds)*time.Millisecond, c.loop.Now())
	}
	switch {
	case failure.GetCode() == wire.Code_CODE_UNAVAILABLE && reply.HeldMilliseconds == 0: // The connection has failed, or those of the proxy.
		o.isOutcomeUnknown = o.isWrite()
		p.health.Penalize(o.sentAt, c.loop.Now())
		p.startBypass()
		c.resendOperation(o, failure, minCacheWait)
	case failure != nil:
		c.finishOperation(o, nil, failure)
	default:
		c.deliverReply(o, reply, p.peer.Address())
	}
}

// closeIfSilent makes the operations that wait for a silent proxy bypass it.
func (p *proxyConn) closeIfSilent() {
	if p.inFlightCount > 0 && !p.peer.CheckResponsiveness() {
		p.peer.Close()
	}
}

func (p *proxyConn) startBypass() {
	if p.isBypassed || p.client.isClosed {
		return
	}
	p.logger.Warn("the proxy is unavailable, so calls go to the caches directly", "address", p.peer.Address(), "error", p.peer.GetLastError())
	p.isBypassed = true
	p.client.watcher.start()
	event.Every(p.client.loop, bypassCheckInterval, func() bool { return !p.client.isClosed && !p.tryEndBypass() })
}

// tryEndBypass closes the connections to the caches once the proxy has all outstanding operations.
func (p *proxyConn) tryEndBypass() bool {
	c := p.client
	if !p.checkUsability() || !c.IsReady() || c.outstandingCount > p.inFlightCount {
		return false
	}
	p.logger.Info("calls go through the proxy again", "address", p.peer.Address())
	p.isBypassed = false
	c.watcher.stop()
	c.router.close()
	c.router.caches = nil // A closed connection would count as a failed one in the next bypass.
	clear(c.router.cachesByAddress)
	return true
}
