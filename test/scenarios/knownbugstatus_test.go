package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// See journal/bugs/listing-during-split.md.
func TestKnownBugListingCallsARangeUnavailableRightAfterItsSplit(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(rightKey)
	first, second, _ := s.getReplicas(rightKey)
	reports := s.holdMessages(func(packet *simloop.Packet) bool {
		return (packet.From == first.Address || packet.From == second.Address) && packet.Message.GetControl().GetHeartbeat() != nil
	})
	s.splitRange(splitKey)
	s.putValue(rightKey)
	s.RunFor(200 * time.Millisecond)
	listStates := func() (states []string) {
		reply := s.callController(&wire.Control{Cell: 1, Body: &wire.Control_ListRanges{ListRanges: &wire.ListRanges{}}})
		for _, listed := range reply.GetControlResponse().GetListRanges().GetRanges() {
			states = append(states, listed.State)
		}
		return states
	}
	require.Contains(t, listStates(), "unavailable", "the range has acknowledged a write")
	reports.release()
	s.RunFor(200 * time.Millisecond)
	require.NotContains(t, listStates(), "unavailable")
}

// See journal/bugs/new-controller-forgets-crash.md.
func TestKnownBugNewControllerListsACrashedWitnessAsRemoved(t *testing.T) {
	s := newMaintainedCell(t, 4, 1, 0)
	s.GetNodes(1, simulation.RoleWitness)[3].Kill()
	s.RunFor(member.DefaultDeadTimeout + 15*time.Second)
	getDepartedState := func() string {
		departed := s.getCellStatus(1).DepartedNodes
		require.Len(t, departed, 1)
		return departed[0].State
	}
	require.Equal(t, "dead", getDepartedState())
	restartNodes(s.GetNodes(1, simulation.RoleStore)...)
	s.RunFor(15 * time.Second)
	require.Equal(t, "removed", getDepartedState(), `only "dead" prevents a finalization`)
}
