package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// Routes precede the first heartbeat response, and an unbound loop would follow them to a node of any cluster.
func TestEveryLoopIsBoundBeforeTheFirstHeartbeatResponse(t *testing.T) {
	const clusterID = 7
	world := simloop.NewWorld(1)
	process := world.StartProcess("cache")
	loops := []event.Loop{process.Loop, process.AddLoop()}
	node := &wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE, Cell: 1, Address: "cache"}
	started, err := New(loops, Config{Node: node, JoinAddresses: []string{"controller"}, ClusterID: clusterID, MemoryBytes: 8 << 20})
	require.NoError(t, err)
	defer started.Close()
	world.RunFor(10 * time.Millisecond)
	for _, loop := range loops {
		require.EqualValues(t, clusterID, loop.GetIdentity().ClusterID)
	}
}
