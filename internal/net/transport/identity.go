package transport

import "github.com/zephyrline/zephyr/internal/base/event"

// GetIdentity implements event.Loop. It is safe for concurrent use, because handshakes run off the loop.
func (l *Loop) GetIdentity() event.Identity {
	if identity := l.identity.Load(); identity != nil {
		return *identity
	}
	return event.Identity{}
}

// SetIdentity implements event.Loop. A handshake that is in progress is rechecked when it ends.
func (l *Loop) SetIdentity(identity event.Identity) {
	if identity == l.GetIdentity() {
		return
	}
	l.identity.Store(&identity)
	for _, c := range l.conns.bySocket {
		if c != nil {
			c.enforceBinding()
		}
	}
}

// enforceBinding fails an established connection that the loop's identity no longer permits.
func (c *conn) enforceBinding() {
	identity := c.set.loop.GetIdentity()
	err := c.binding.Recheck(identity, !c.isInbound)
	if err == nil && !c.isClientOnly && !c.isVersionUnchecked {
		err = identity.CheckPeerVersion(c.GetPeerVersion())
	}
	if err != nil {
		c.fail(err)
	}
}
