package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/simulation"
)

// Whether a cache becomes suspect before the controller steps down depends on the phases of two timers, which delay varies.
func TestClientsKeepWritingWhenTheControllerIsPartitionedWithOneCache(t *testing.T) {
	const clientCount = 8
	for delay := time.Duration(0); delay < time.Second; delay += 125 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			f := newFixture(t, simulation.Options{})
			var clients []*simulation.Client
			for range clientCount {
				clients = append(clients, f.NewClient())
			}
			f.RunFor(time.Second + delay)
			minority := []*simulation.Node{f.findController(1), f.GetNodes(1, simulation.RoleCache)[0]}
			f.partitionNodes(minority, slices.DeleteFunc(slices.Clone(f.Nodes), func(n *simulation.Node) bool { return slices.Contains(minority, n) }))
			f.RunFor(5 * time.Second)
			startedAt := f.Now()
			for _, client := range clients {
				require.NoError(t, client.PutAndWait("key"))
			}
			require.Less(t, f.Now()-startedAt, clientCount*time.Second)
		})
	}
}
