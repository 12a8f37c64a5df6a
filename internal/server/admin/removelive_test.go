package admin

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The cache does not reach the store, which in one of the cases runs the controller.
func TestRemoveRefusesAStoreThatOthersHearFrom(t *testing.T) {
	for _, name := range []string{"store-1a", "store-1b", "store-1c"} {
		for _, listsPeers := range []bool{true, false} { // A store of version 5 lists none, and objects to the declaration.
			t.Run(fmt.Sprint(name, ",listsPeers=", listsPeers), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) {
					declarationCount := 0
					service := startService(t, func(*simulation.Cluster) {}, func(cluster *simulation.Cluster) {
						cluster.SetPartition("admin", name, true)
						cluster.Filter = func(packet *simloop.Packet) bool {
							if packet.Message.GetStoreRequest().GetDeclareLost() != nil {
								declarationCount++
							}
							if description := packet.Message.GetStoreDescription(); description != nil && !listsPeers {
								description.LivePeers = nil
							}
							return true
						}
					})
					_, err := removeNode(t, service, name)
					require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err), "%v", err)
					require.False(t, listsPeers && declarationCount > 0, "a store was told of the loss")
				})
			})
		}
	}
}
