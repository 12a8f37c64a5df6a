package member

import (
	"cmp"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A store that has not answered a call for pingInterval gets a ping. If that has no reply within pingTimeout, the
// search continues, so that a silent store does not take the call's whole timeout.
const (
	pingInterval = 250 * time.Millisecond
	pingTimeout  = 750 * time.Millisecond
)

// Caller delivers Control messages to whichever store runs the addressed controller. It belongs
// to one loop.
type Caller struct {
	loop     event.Loop
	getSeeds func(cell uint32) []string
	peers    *rpc.Pool
	// lastAddresses holds, by cell, the store that answered last.
	lastAddresses map[uint32]string
	// failedAt holds when each store last gave no reply, unless it has replied since. A search tries
	// those last, because a silent one delays every call that starts with it.
	failedAt map[string]time.Duration
	isClosed bool
}

// NewCaller returns a caller that starts each search for a cell's controller at getSeeds(cell).
func NewCaller(loop event.Loop, getSeeds func(cell uint32) []string) *Caller {
	return &Caller{
		loop: loop, getSeeds: getSeeds, peers: rpc.NewPool(loop),
		lastAddresses: map[uint32]string{}, failedAt: map[string]time.Duration{},
	}
}

// Call sends control and later calls done exactly once with the reply. Until timeout, it follows
// redirects and retries after UNAVAILABLE, so control must be idempotent.
func (c *Caller) Call(control *wire.Control, timeout time.Duration, done func(reply *wire.Message)) {
	now := c.loop.Now()
	call := &controlCall{caller: c, control: control, deadline: now + timeout, done: done}
	call.search = search{startedAt: now, queue: call.getSeeds(), failedAt: c.failedAt}
	call.retry(&wire.Error{Message: "no store address is known"})
}

// Close closes the connections. Outstanding calls end with an error.
func (c *Caller) Close() {
	c.isClosed = true
	c.peers.Close()
}

type controlCall struct {
	caller   *Caller
	control  *wire.Control
	deadline time.Duration
	// done is nil once it has been called.
	done   func(reply *wire.Message)
	search search
	// refusal is the last UNAVAILABLE that a store has answered. It names the cause, which the redirects and
	// connection errors of the further search would hide.
	refusal *wire.Error
}

func (c *controlCall) finish(reply *wire.Message) {
	if done := c.done; done != nil {
		c.done = nil
		done(reply)
	}
}

func (c *controlCall) getSeeds() []string {
	seeds := appendMissing(nil, c.caller.lastAddresses[c.control.Cell])
	return appendMissing(seeds, c.caller.getSeeds(c.control.Cell)...)
}

func (c *controlCall) retry(failure *wire.Error) {
	loop := c.caller.loop
	address, delay := c.search.advance(loop.Now(), failure.RedirectAddresses, c.getSeeds)
	loop.After(min(delay, c.deadline-loop.Now()), func() {
		switch {
		case c.done == nil:
		case c.caller.isClosed || loop.Now() >= c.deadline:
			c.finish(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "controller of cell %d: %s", c.control.Cell, cmp.Or(c.refusal, failure).Message))
		case address == "":
			c.retry(failure)
		default:
			c.send(address)
		}
	})
}

// controlAttempt is one request of a call. An answer still counts after the search has continued.
type controlAttempt struct {
	call    *controlCall
	address string
	// hasFailed means that the search has continued.
	hasFailed bool
}

func (c *controlCall) send(address string) {
	attempt := &controlAttempt{call: c, address: address}
	request := &wire.Message{Body: &wire.Message_Control{Control: c.control}}
	c.caller.peers.Get(address).Call(request, c.deadline-c.caller.loop.Now(), attempt.handleReply)
	attempt.schedulePing()
}

func (a *controlAttempt) isPending() bool {
	return !a.hasFailed && a.call.done != nil && !a.call.caller.isClosed
}

func (a *controlAttempt) schedulePing() {
	caller := a.call.caller
	caller.loop.After(pingInterval, func() {
		if !a.isPending() {
			return
		}
		caller.peers.Get(a.address).Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, pingTimeout, func(reply *wire.Message) {
			if reply.CallId != 0 {
				a.schedulePing()
			} else if a.isPending() {
				a.handleReply(reply)
			}
		})
	})
}

func (a *controlAttempt) handleReply(reply *wire.Message) {
	caller, cell := a.call.caller, a.call.control.Cell
	if reply.CallId != 0 {
		delete(caller.failedAt, a.address)
	} else if !a.hasFailed { // a timeout or a connection error
		caller.failedAt[a.address] = caller.loop.Now()
	}
	switch failure := reply.GetError(); failure.GetCode() {
	case wire.Code_CODE_NOT_LEADER, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_DEADLINE_EXCEEDED:
		if a.hasFailed {
			return
		}
		if caller.lastAddresses[cell] == a.address {
			delete(caller.lastAddresses, cell)
		}
		if reply.CallId != 0 && failure.Code == wire.Code_CODE_UNAVAILABLE {
			a.call.refusal = failure.CloneVT()
		}
		if len(failure.RedirectAddresses) > 0 && len(failure.Routes) > 0 && failure.Routes[0].LeaderStoreId != 0 {
			// The leader may have failed only for lack of time. It would stay last, and lack it in every call.
			delete(caller.failedAt, failure.RedirectAddresses[0])
		}
		a.hasFailed = true
		a.call.retry(failure)
	default:
		caller.lastAddresses[cell] = a.address
		a.call.finish(reply)
	}
}
