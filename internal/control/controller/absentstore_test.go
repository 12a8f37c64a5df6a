package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// See journal/bugs/returned-store-knows-no-running-node.md.
func TestStoreThatKnowsNoRunningNodeIsCalledByTheController(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores := f.GetNodes(1, simulation.RoleStore)
	returning, successors := stores[0], stores[3:]
	f.RunFor(2 * time.Second)
	f.killUntilDead(returning)
	for _, store := range stores[1:3] {
		require.Nil(t, f.drain(store).GetError())
		f.waitUntil("the drain", func() bool { return f.observeDrain(store).GetIsFinished() })
		store.Destroy()
	}
	// The store reaches only those that have called it, as if it had never heard of the others.
	hasCalled := map[string]bool{}
	f.Filter = func(packet *simloop.Packet) bool {
		if packet.To == returning.Address && packet.Message.GetControl().GetHeartbeat() != nil {
			hasCalled[packet.From] = true
		}
		return packet.From != returning.Address || packet.Message.GetControl().GetHeartbeat() == nil || hasCalled[packet.To]
	}
	nodes := f.Nodes
	f.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *simulation.Node) bool { return slices.Contains(successors, n) })
	returning.Start()
	f.Nodes = nodes
	f.waitUntil("the return of the store", func() bool { return f.getNodeState(returning) == "live" })
}
