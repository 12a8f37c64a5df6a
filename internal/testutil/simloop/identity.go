package simloop

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// GetIdentity implements [event.Loop].
func (l *Loop) GetIdentity() event.Identity { return l.identity }

// SetIdentity implements [event.Loop].
func (l *Loop) SetIdentity(identity event.Identity) {
	if identity == l.identity {
		return
	}
	l.identity = identity
	for _, c := range slices.Clone(l.process.conns) {
		if c.loop != l || c.binding == nil {
			continue
		}
		if err := c.binding.Recheck(identity, c.isDialer); err != nil {
			c.abort(err)
		}
	}
}

// abort closes the connection at once, and reports err unless the handler closes it first.
func (c *conn) abort(err error) {
	c.Close()
	c.closeError = err
	c.loop.enqueueTask(func() {
		if c.closeError != nil {
			c.handler.HandleClose(c, err)
		}
	})
}
