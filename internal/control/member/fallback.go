package member

import (
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// fallbackDelay is how long no store must have answered before a link tries other nodes.
const fallbackDelay = 5 * time.Second

// fallback leads a node back to its controller if all the stores that it knew were replaced while it was away.
type fallback struct {
	// isSilent means that no store has answered from silentSince on.
	isSilent    bool
	silentSince time.Duration
	// isCellSilent means the same for the stores of the node's own cell, and isIsolated that this has lasted.
	isCellSilent, isIsolated bool
	cellSilentSince          time.Duration
	// answeringAddress is the last store that answered during the current search, or "".
	answeringAddress string
	roundCount       int
	// Until controllerKnownUntil, the cell counts as having a controller, because a store has named one that the node
	// cannot reach, or a witness reaches one.
	controllerKnownUntil time.Duration
	nextWitnessQueryAt   time.Duration
}

// recordStoreAnswer takes the address of a store that has redirected a heartbeat, or "" for the controller.
func (l *Link) recordStoreAnswer(address string) {
	l.fallback.isSilent, l.fallback.answeringAddress = false, address
	isOwnStore := slices.Contains(l.GetControllerAddresses(), address) ||
		slices.ContainsFunc(l.members, func(n *wire.Node) bool { return n.Address == address })
	l.updateIsolation(address == "" || isOwnStore && l.loop.Now() >= l.fallback.controllerKnownUntil)
}

// recordRedirect takes the routes of a redirect. A cell without a controller isolates no node, because
// its ranges carry on. A leader that cannot commit answers no heartbeat either, so only its connection counts.
func (l *Link) recordRedirect(routes []*wire.Route) {
	if len(routes) == 0 || routes[0].GetRange().GetCell() != l.config.Node.Cell {
		return
	}
	leader := routing.FindReplicaOnStore(routes[0].Range, routes[0].LeaderStoreId)
	if peer := l.peers[leader.GetStore().GetAddress()]; peer != nil && peer.GetLastError() != nil {
		l.fallback.controllerKnownUntil = l.loop.Now() + 2*fallbackDelay
	}
}

// queryWitnesses finds out whether the cell has a controller, and where. The stores that answer the node name
// none if they are cut off from it too, or have missed its moves. A store always has one of these: itself.
func (l *Link) queryWitnesses() {
	f, now := &l.fallback, l.loop.Now()
	if now < max(f.nextWitnessQueryAt, l.search.startedAt+fallbackDelay) {
		return
	}
	f.nextWitnessQueryAt = now + heartbeatTimeout
	addresses := slices.Clone(l.getIdentity().WitnessAddresses)
	for _, node := range l.members {
		if node.Role == wire.NodeRole_NODE_ROLE_WITNESS {
			addresses = appendMissing(addresses, node.Address)
		}
	}
	query := &wire.Control{Cell: l.config.Node.Cell, Body: &wire.Control_Heartbeat{Heartbeat: &wire.Heartbeat{}}}
	for _, address := range addresses {
		l.pollPeers.Get(address).Call(&wire.Message{Body: &wire.Message_Control{Control: query}}, heartbeatTimeout, l.recordWitnessAnswer)
	}
	l.queryStores()
}

// queryStores makes a store known to all that its cell has or had. A rebuild may start from one that has been away since before
// this one joined, and would otherwise give up its data.
func (l *Link) queryStores() {
	query, addresses := NewStoreQuery(l.config.Node), l.storeAddresses
	if l.config.GetCallerAddresses != nil {
		addresses = appendMissing(slices.Clone(addresses), l.config.GetCallerAddresses()...)
	}
	for _, address := range addresses {
		if address == l.config.Node.Address {
			continue
		}
		l.pollPeers.Get(address).Call(query, heartbeatTimeout, func(reply *wire.Message) {
			// Only a controller notices that the query is no valid heartbeat.
			failure := reply.GetError()
			if l.search != nil && (failure.GetCode() == wire.Code_CODE_INVALID_ARGUMENT || failure.GetReachesController()) {
				l.search.reportedAddress = address
			}
		})
	}
}

// NewStoreQuery returns the request by which sender makes itself known to a store of its cell, and asks it for the controller.
func NewStoreQuery(sender *wire.Node) *wire.Message {
	query := &wire.Control{Cell: sender.Cell, Body: &wire.Control_Heartbeat{Heartbeat: &wire.Heartbeat{Node: sender}}}
	return &wire.Message{Body: &wire.Message_Control{Control: query}}
}

func (l *Link) recordWitnessAnswer(reply *wire.Message) {
	redirect := reply.GetError()
	if !redirect.GetReachesController() || len(redirect.RedirectAddresses) == 0 || l.search == nil {
		return
	}
	l.search.reportedAddress = strings.Clone(redirect.RedirectAddresses[0]) // It may alias a received frame.
	isUnreachable := func(address string) bool { return l.peers[address] != nil && l.peers[address].GetLastError() != nil }
	if slices.ContainsFunc(redirect.RedirectAddresses, isUnreachable) {
		l.fallback.controllerKnownUntil = l.loop.Now() + 2*fallbackDelay
	}
}

func (l *Link) recordSilence() {
	if f := &l.fallback; !f.isSilent {
		f.isSilent, f.silentSince = true, l.loop.Now()
	}
	l.updateIsolation(false)
}

func (l *Link) isSilentFor(duration time.Duration) bool {
	return l.fallback.isSilent && l.loop.Now()-l.fallback.silentSince >= duration
}

func (l *Link) updateIsolation(hasCellAnswered bool) {
	f := &l.fallback
	if !f.isCellSilent {
		f.cellSilentSince = l.loop.Now()
	}
	f.isCellSilent = !hasCellAnswered
	isIsolated := f.isCellSilent && l.loop.Now()-f.cellSilentSince >= DefaultDeadTimeout
	if isIsolated != l.fallback.isIsolated && l.config.OnIsolationChange != nil {
		l.fallback.isIsolated = isIsolated
		l.config.OnIsolationChange(isIsolated)
	}
}

// getSeedsWithFallback adds one fallback address per round, because each silent one costs a timeout.
func (l *Link) getSeedsWithFallback() []string {
	seeds := appendMissing(l.getSeeds(), l.fallback.answeringAddress, l.search.reportedAddress)
	if !l.isSilentFor(fallbackDelay) {
		return seeds
	}
	candidates := appendMissing(slices.Clone(seeds), l.getIdentity().WitnessAddresses...)
	if l.config.GetFallbackAddresses != nil {
		candidates = appendMissing(candidates, l.config.GetFallbackAddresses()...)
	}
	if candidates = candidates[len(seeds):]; len(candidates) == 0 {
		return seeds
	}
	l.fallback.roundCount++
	return append(seeds, candidates[l.fallback.roundCount%len(candidates)])
}

// NewRedirect returns the answer of a node that is no store to a message for the controller.
func (l *Link) NewRedirect() *wire.Message {
	return rpc.WrapError(&wire.Error{
		Code: wire.Code_CODE_UNAVAILABLE, Message: l.config.Node.Address + " is a " + FormatRole(l.config.Node.Role) + ", not a store",
		RedirectAddresses: l.GetControllerAddresses(), ReachesController: l.ReachesController(),
	})
}
