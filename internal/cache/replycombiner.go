package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// replyCombiner turns the replies to the writes of one request into one: the first error, if there is any.
type replyCombiner struct {
	replier
	pendingCount int
	failure      *wire.Message
	// mayHaveEffect is set once a write has ended without being shed.
	mayHaveEffect bool
}

// SendWithin implements replier.
func (c *replyCombiner) SendWithin(reply *wire.Message, delay time.Duration) {
	if c.failure == nil && reply.GetError() != nil {
		c.failure = reply.CloneVT()
	}
	c.mayHaveEffect = c.mayHaveEffect || reply.GetError().GetCode() != wire.Code_CODE_RESOURCE_EXHAUSTED
	if c.pendingCount--; c.pendingCount > 0 {
		return
	}
	if c.failure != nil {
		reply = c.failure
	}
	// RESOURCE_EXHAUSTED promises that nothing changed.
	if failure := reply.GetError(); c.mayHaveEffect && failure.GetCode() == wire.Code_CODE_RESOURCE_EXHAUSTED {
		failure.Code = wire.Code_CODE_UNAVAILABLE
	}
	c.replier.SendWithin(reply, delay)
}
