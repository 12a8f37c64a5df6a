package simulation

import (
	"reflect"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// networkFaults loses, delays and duplicates single messages, which is more than TCP would do.
type networkFaults struct {
	// unpublishedAddress is the store whose published durable positions are lost, or "".
	unpublishedAddress string

	world *simloop.World
	// percent is the share of the messages that is disturbed.
	percent  int
	maxDelay time.Duration
	// rules delay all messages of a kind.
	rules          []*delayRule
	disturbedLinks [][2]string
}

// delayRule delays the messages of one kind that some nodes send or receive.
type delayRule struct {
	kind      messageKind
	addresses []string
	delay     simloop.Interval
}

type messageKind struct {
	name    string
	matches func(message *wire.Message) bool
}

func newMessageKind[Body any]() messageKind {
	return messageKind{reflect.TypeFor[Body]().Name(), func(message *wire.Message) bool {
		_, matches := any(message.Body).(*Body)
		return matches
	}}
}

var witnessMessageKinds = []messageKind{
	{"announcements", func(message *wire.Message) bool { return len(message.GetAnnounceRequest().GetAnnouncements()) > 0 }},
	{"acknowledgements", func(message *wire.Message) bool { return message.Body == nil }},
	newMessageKind[wire.Message_InitRequest](), newMessageKind[wire.Message_InitResponse](),
	newMessageKind[wire.Message_CheckResponse](),
}

var otherMessageKinds = []messageKind{
	{"Raft messages", func(message *wire.Message) bool { return len(message.GetStoreBatch().GetMessages()) > 0 }},
	newMessageKind[wire.Message_ReadRequest](), newMessageKind[wire.Message_ReadResponse](),
	newMessageKind[wire.Message_WriteRequest](), newMessageKind[wire.Message_WriteResponse](),
	newMessageKind[wire.Message_RoutingUpdate](), newMessageKind[wire.Message_ControlResponse](),
	newMessageKind[wire.Message_StoreRequest](),
}

func (f *networkFaults) filterPacket(packet *simloop.Packet) (isDelivered bool) {
	if packet.From == f.unpublishedAddress && isPublishedPosition(packet.Message) {
		return false
	}
	random := f.world.Rand()
	for _, rule := range f.rules {
		isAddressed := slices.Contains(rule.addresses, packet.From) || slices.Contains(rule.addresses, packet.To)
		if isAddressed && rule.kind.matches(packet.Message) && !isOrderDependent(packet.Message) {
			f.markDisturbed(packet)
			packet.DeliverAfter(f.world.Draw(rule.delay))
			return false
		}
	}
	if f.percent == 0 || !isChosen(random, f.percent) {
		return true
	}
	f.markDisturbed(packet)
	if isOrderDependent(packet.Message) || isChosen(random, 33) {
		return false
	}
	packet.DeliverAfter(f.world.Draw(simloop.Interval{Max: f.maxDelay}))
	return isChosen(random, 50)
}

func (f *networkFaults) markDisturbed(packet *simloop.Packet) {
	if link := [2]string{packet.From, packet.To}; !slices.Contains(f.disturbedLinks, link) {
		f.disturbedLinks = append(f.disturbedLinks, link)
	}
}

// isOrderDependent reports whether message is defined relative to the earlier ones on its
// connection. Such a message can be lost, as its call then fails, but never repeated or reordered.
func isOrderDependent(message *wire.Message) bool {
	return message.GetControl().GetHeartbeat().GetStore() != nil || message.GetStoreRequest().GetSnapshotChunk() != nil
}

func (f *networkFaults) resetDisturbedConnections() {
	for _, link := range f.disturbedLinks {
		f.world.ResetConnections(link[0], link[1])
	}
	f.disturbedLinks = nil
}

func (i *injector) disturbMessages() {
	i.network.percent = pick(i.Rand(), 2, 10, 30)
	i.network.maxDelay = pick(i.Rand(), 5*time.Millisecond, 300*time.Millisecond, 3*time.Second)
	i.scheduleRepair(func() { i.network.percent = 0 })
}

func (i *injector) delayMessages(kind messageKind) {
	rule := &delayRule{
		kind: kind, addresses: getAddresses(sample(i.Rand(), i.Nodes, 1+i.Rand().IntN(len(i.Nodes)))),
		delay: simloop.Interval{Max: pick(i.Rand(), 30*time.Millisecond, 200*time.Millisecond, 2*time.Second)},
	}
	i.logger.Info("delay", "kind", kind.name, "nodes", rule.addresses, "max_delay", rule.delay.Max)
	i.network.rules = append(i.network.rules, rule)
	i.scheduleRepair(func() {
		i.network.rules = slices.DeleteFunc(i.network.rules, func(other *delayRule) bool { return other == rule })
	})
}

// isolateWitnesses leaves witnesses answering caches while stores, and so the controller, lose them.
func (i *injector) isolateWitnesses() {
	witnesses := sample(i.Rand(), i.GetNodes(i.pickNode().Cell, RoleWitness), 1+i.Rand().IntN(3))
	stores := i.GetNodes(0, RoleStore)
	if isChosen(i.Rand(), 40) {
		stores = []*Node{i.pickLeader()}
	}
	i.setLinkCondition("cut off", witnesses, stores, i.setTwoWayPartition)
}

func (i *injector) setTwoWayPartition(first, second string, isBlocked bool) {
	i.SetPartition(first, second, isBlocked)
	i.SetPartition(second, first, isBlocked)
}

func (i *injector) resetConnections() {
	node := i.pickNode()
	for _, other := range sample(i.Rand(), i.Nodes, 1+i.Rand().IntN(len(i.Nodes))) {
		i.ResetConnections(node.Address, other.Address)
	}
}

// setLinkCondition sets a condition on every link from one group to another, until it is repaired.
func (i *injector) setLinkCondition(name string, sources, targets []*Node, set func(from, to string, isActive bool)) {
	setAll := func(isActive bool) {
		i.logger.Info(name, "from", getAddresses(sources), "to", getAddresses(targets), "is_active", isActive)
		for _, source := range sources {
			for _, target := range targets {
				if source != target {
					set(source.Address, target.Address, isActive)
				}
			}
		}
	}
	setAll(true)
	i.scheduleRepair(func() { setAll(false) })
}

func (i *injector) separateNodes(group []*Node) {
	others := slices.DeleteFunc(slices.Clone(i.Nodes), func(node *Node) bool { return slices.Contains(group, node) })
	i.setLinkCondition("partition", group, others, i.setTwoWayPartition)
}

func (i *injector) partitionNetwork() {
	i.separateNodes(sample(i.Rand(), i.Nodes, 1+i.Rand().IntN(len(i.Nodes)/2)))
}

// isolateLeader leaves a deposed leader with a cache and some witnesses, which is where a stale
// read would come from.
func (i *injector) isolateLeader() {
	leader := i.pickLeader()
	witnesses := sample(i.Rand(), i.GetNodes(leader.Cell, RoleWitness), i.Rand().IntN(4))
	i.separateNodes(append(witnesses, leader, pick(i.Rand(), i.GetNodes(leader.Cell, RoleCache)...)))
}

// pickLinks returns one node and a random set of others, in either order.
func (i *injector) pickLinks() (sources, targets []*Node) {
	sources, targets = []*Node{i.pickNode()}, sample(i.Rand(), i.Nodes, 1+i.Rand().IntN(len(i.Nodes)))
	if isChosen(i.Rand(), 50) {
		return targets, sources
	}
	return sources, targets
}

func (i *injector) blockLinks() {
	sources, targets := i.pickLinks()
	i.setLinkCondition("block", sources, targets, i.SetPartition)
}

func (i *injector) delayLinks() {
	sources, targets := i.pickLinks()
	maxDelay := pick(i.Rand(), 10*time.Millisecond, 100*time.Millisecond, time.Second)
	i.setLinkCondition("delay", sources, targets, func(from, to string, isDelayed bool) {
		var delay time.Duration
		if isDelayed {
			delay = i.Draw(simloop.Interval{Max: maxDelay})
		}
		i.SetLinkDelay(from, to, delay)
	})
}

// limitBandwidth draws limits around the traffic of a link, so that some queues grow without bound.
func (i *injector) limitBandwidth() {
	sources, targets := i.pickLinks()
	if isChosen(i.Rand(), 30) {
		sources = i.GetNodes(0, RoleStore)
		targets = sources
	}
	limit := pick(i.Rand(), 1<<10, 4<<10, 16<<10, 128<<10)
	i.logger.Info("bandwidth", "bytes_per_second", limit)
	i.setLinkCondition("limit", sources, targets, func(from, to string, isLimited bool) {
		var bytesPerSecond int
		if isLimited {
			bytesPerSecond = limit
		}
		i.SetLinkBandwidth(from, to, bytesPerSecond)
	})
}
