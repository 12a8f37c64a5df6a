package simloop

import (
	"cmp"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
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

// SetBinaryVersion sets what event.Conn.GetPeerVersion returns to the peers of the process, in place of
// clusterversion.Latest. The process still runs the code of this release, and no peer refuses it.
func (p *Process) SetBinaryVersion(version clusterversion.Version) { p.binaryVersion = version }

// GetPeerVersion implements [event.Conn].
func (c *conn) GetPeerVersion() clusterversion.Version {
	if c.remote == nil {
		return 0
	}
	return cmp.Or(c.remote.loop.process.binaryVersion, clusterversion.Latest)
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
