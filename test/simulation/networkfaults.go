package simulation

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/simloop"
)

// networkFaults loses, delays and duplicates single messages, which is more than TCP would do.
type networkFaults struct {
	world *simloop.World
	// percent is the share of the messages that is disturbed.
	percent        int
	maxDelay       time.Duration
	disturbedLinks [][2]string
}

func (f *networkFaults) filterPacket(packet *simloop.Packet) (isDelivered bool) {
	random := f.world.Rand()
	if f.percent == 0 || !isChosen(random, f.percent) {
		return true
	}
	if link := [2]string{packet.From, packet.To}; !slices.Contains(f.disturbedLinks, link) {
		f.disturbedLinks = append(f.disturbedLinks, link)
	}
	if isOrderDependent(packet.Message) || isChosen(random, 33) {
		return false
	}
	packet.DeliverAfter(f.world.Draw(simloop.Interval{Max: f.maxDelay}))
	return isChosen(random, 50)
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
	i.setLinkCondition("partition", group, others, func(from, to string, isBlocked bool) {
		i.SetPartition(from, to, isBlocked)
		i.SetPartition(to, from, isBlocked)
	})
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
