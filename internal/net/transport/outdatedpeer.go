package transport

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A cell that was lost before a finalization keeps its old binary, and must still learn of its replacement when it boots.
// That binary gives up at a later version in the acceptor's preamble, before it has named its own. So a store answers
// every dialer that may be a controller with the oldest version, and checks the dialer's version at each message instead.

// defersVersionCheck reports whether the acceptor hosts controllers, and dialer can be the preamble of a controller's call.
// Commands advertise no address, new nodes have no cluster, and the traffic of ranges names its receiver.
func (h handshake) defersVersionCheck(dialer preamble) bool {
	own := h.own.identity
	return h.hostsControllers && own.ClusterVersion >= clusterversion.V6 && !dialer.isClientOnly && dialer.address != "" &&
		dialer.identity.ClusterID == own.ClusterID && dialer.identity.NodeID == 0
}

// admitUncheckedMessage reports whether message may be delivered while c.isVersionUnchecked. If not, it fails c.
func (c *conn) admitUncheckedMessage(message *wire.Message) bool {
	identity := c.set.loop.GetIdentity()
	err := identity.CheckPeerVersion(c.GetPeerVersion())
	if c.isVersionUnchecked = err != nil; err == nil || rpc.IsPermittedToOutdatedPeer(message) {
		return true
	}
	c.set.loop.config.Metrics.handshakeFailures.Inc()
	reply := rpc.NewError(wire.Code_CODE_UNAVAILABLE, "this node runs a release of version %d, and the cluster is finalized at version %d; upgrade this node",
		c.GetPeerVersion(), identity.ClusterVersion)
	reply.CallId = message.CallId
	c.refuse(reply, err)
	return false
}
