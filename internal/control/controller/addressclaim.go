package controller

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// claimTimeout is shorter than the timeout of the heartbeat that waits for the check.
const claimTimeout = time.Second

// claimAddress retires the member that has the address of heartbeat's sender, and then handles the
// heartbeat again. It first checks who answers there, because any node can advertise any address.
// It returns false if no member has the address.
func (m *membership) claimAddress(r request, heartbeat *wire.Heartbeat) (isHeld bool) {
	index := slices.IndexFunc(m.nodes, func(n *node) bool {
		return n.Node.Address == heartbeat.Node.Address && (!n.IsRevoking || n.isRevocationCancellable)
	})
	if index < 0 {
		return false
	}
	holder := m.nodes[index]
	m.checkAddressClaim(heartbeat, holder, func(isValid bool) {
		if !isValid {
			r.fail(wire.Code_CODE_INVALID_ARGUMENT, `address %s belongs to %s %s; correct --advertise, or run "zephyr remove %[3]s" if that node is gone`,
				holder.Node.Address, member.FormatRole(holder.Node.Role), holder.getName())
			return
		}
		if m.find(holder.Id) == holder {
			m.retire(holder, "another data directory has its address")
		}
		m.handleHeartbeat(r, heartbeat)
	})
	return true
}

// checkAddressClaim tells done whether the sender of heartbeat has replaced holder. A store proves that
// by answering with its incarnation. A witness cannot, so it replaces only a witness that does not answer.
func (m *membership) checkAddressClaim(heartbeat *wire.Heartbeat, holder *node, done func(isValid bool)) {
	// An existing connection could lead to the previous process at the address.
	switch loop := m.cell.loop; {
	case heartbeat.Node.Role == wire.NodeRole_NODE_ROLE_STORE:
		peer, probe := rpc.NewPeer(loop, holder.Node.Address), &wire.StoreRequest{Operation: &wire.StoreRequest_Probe{Probe: &wire.Probe{}}}
		peer.Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: probe}}, claimTimeout, func(reply *wire.Message) {
			peer.Close()
			done(reply.GetProbeResponse().GetIncarnation() == heartbeat.Incarnation)
		})
	case holder.isStore():
		done(false)
	default:
		peer := rpc.NewMemberPeer(loop, holder.getMember())
		peer.Call(newPing(), claimTimeout, func(reply *wire.Message) {
			peer.Close()
			done(reply.GetError() != nil)
		})
	}
}
