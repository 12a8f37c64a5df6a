package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// changeRole replaces node by a new one of role at the same address.
func changeRole(node *simulation.Node, role wire.NodeRole) {
	node.Kill()
	node.Node = &wire.Node{Role: role, Cell: node.Cell, Name: "successor", Address: node.Address, Machine: node.Machine}
	node.Start()
}

func TestCallerLeavesACacheAtTheAddressOfTheLastController(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.getStatus(1)
	changeRole(f.findController(1), simulation.RoleCache)
	f.RunFor(10 * time.Second)
	require.NotEmpty(t, f.getStatus(1).GetNodes())
}

func TestOtherRoleAtTheAddressOfACacheCallsNoWriteInvalid(t *testing.T) {
	for _, role := range []wire.NodeRole{simulation.RoleWitness, simulation.RoleStore} {
		t.Run(role.String(), func(t *testing.T) {
			f := newFixture(t, simulation.Options{CellCount: 2, CacheCount: 1})
			client := f.NewPinnedClient(f.GetNodes(2, simulation.RoleCache)[0])
			f.RunFor(2 * time.Second)
			require.NoError(t, client.PutAndWait("key"))

			node := f.GetNodes(1, simulation.RoleCache)[0]
			changeRole(node, role)
			forwardCount := 0
			f.Filter = func(packet *simloop.Packet) bool {
				if packet.To == node.Address && packet.Message.GetPut() != nil {
					forwardCount++
				}
				return true
			}
			var codes []wire.Code
			for range 50 {
				write := client.NewWrite(simulation.Operation{Key: "key", Value: f.History.NewValue()})
				client.AttemptWrite(write, func(failure *wire.Error) { codes = append(codes, failure.GetCode()) })
				f.RunFor(100 * time.Millisecond)
			}
			require.Positive(t, forwardCount)
			require.NotContains(t, codes, wire.Code_CODE_INVALID_ARGUMENT)
			require.NoError(t, client.PutAndWait("key"))
		})
	}
}
