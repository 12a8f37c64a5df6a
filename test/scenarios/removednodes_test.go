package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/test/simulation"
)

func sendRetireOrder(s *scenario, order *wire.RetireNode) *wire.Error {
	return s.callController(&wire.Control{Cell: 1, Body: &wire.Control_RetireNode{RetireNode: order}}).GetError()
}

// The silent cache makes the revocation wait for the leases, so that the next controller finishes it.
// After the longest downtime, the ID has ended between the operator's status and the order.
func TestRemovedWitnessIsNeverListedAsDown(t *testing.T) {
	for _, downtime := range []time.Duration{time.Second, member.DefaultDeadTimeout / 2, 2 * member.DefaultDeadTimeout} {
		for _, isControllerRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,restart=%t", downtime, isControllerRestarted), func(t *testing.T) {
				s := newScenario(t, simulation.Options{WitnessCount: 4})
				witness, cache := s.GetNodes(1, simulation.RoleWitness)[3], s.GetNodes(1, simulation.RoleCache)[1]
				witnessID := witness.GetID()
				witness.Kill()
				s.RunFor(downtime - time.Second)
				cache.Kill()
				s.RunFor(time.Second)
				require.Nil(t, sendRetireOrder(s, &wire.RetireNode{NodeId: witnessID}))
				if isControllerRestarted {
					restartController(s)
				}
				s.RunFor(2 * member.DefaultDeadTimeout)
				require.Equal(t, map[string]string{witness.Address: "removed", cache.Address: "dead"}, getDepartedStates(s))
			})
		}
	}
}

func TestCacheIsRemovedOnlyWhileItIsSilent(t *testing.T) {
	for _, isControllerRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart=%t", isControllerRestarted), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			cache := s.GetNodes(1, simulation.RoleCache)[1]
			order := &wire.RetireNode{DepartedAddress: cache.Address}
			require.Equal(t, wire.Code_CODE_FAILED_PRECONDITION, sendRetireOrder(s, order).GetCode())

			cache.Kill()
			s.RunFor(5 * time.Second)
			require.Nil(t, sendRetireOrder(s, order))
			if isControllerRestarted {
				restartController(s)
			}
			require.NotContains(t, fmt.Sprint(s.getCellStatus(1).Nodes), cache.Address)
			s.RunFor(2 * member.DefaultDeadTimeout)
			require.Empty(t, getDepartedStates(s))

			cache.Start()
			s.RunFor(5 * time.Second)
			cache.Kill()
			s.RunFor(2 * member.DefaultDeadTimeout)
			require.Equal(t, map[string]string{cache.Address: "dead"}, getDepartedStates(s), "a removal covers no later crash")
		})
	}
}
