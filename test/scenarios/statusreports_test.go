package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// holdSplitReports splits the range of rightKey, of which only one follower's report reaches the controller before release.
func holdSplitReports(s *scenario) (release func()) {
	s.putValue(rightKey)
	leader, follower, _ := s.getReplicas(rightKey)
	reports := s.holdMessages(func(packet *simloop.Packet) bool {
		return (packet.From == leader.Address || packet.From == follower.Address) && packet.Message.GetControl().GetHeartbeat() != nil
	})
	s.splitRange(splitKey)
	s.putValue(rightKey)
	s.RunFor(200 * time.Millisecond)
	return reports.release
}

func listRangeStates(s *scenario) (states []string) {
	reply := s.callController(&wire.Control{Cell: 1, Body: &wire.Control_ListRanges{ListRanges: &wire.ListRanges{StartKey: []byte(keys.UserStart)}}})
	for _, listed := range reply.GetControlResponse().GetListRanges().GetRanges() {
		states = append(states, listed.State)
	}
	return states
}

func TestListingAndStatusWaitForTheReportsOfASplit(t *testing.T) {
	for name, check := range map[string]func(*testing.T, *scenario){
		"listing": func(t *testing.T, s *scenario) { require.Equal(t, []string{"healthy", "healthy"}, listRangeStates(s)) },
		"status": func(t *testing.T, s *scenario) {
			status := s.getCellStatus(1)
			require.Zero(t, status.UnavailableRangeCount+status.LeaderlessRangeCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			s.After(100*time.Millisecond, holdSplitReports(s))
			check(t, s)
		})
	}
}

func TestListingCallsARangeUnavailableWhoseStoresDoNotReportItsSplit(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	release := holdSplitReports(s)
	require.Contains(t, listRangeStates(s), "unavailable")
	release()
}

func getDepartedStates(s *scenario) map[string]string {
	states := map[string]string{}
	for _, departed := range s.getCellStatus(1).DepartedNodes {
		states[departed.Address] = departed.State
	}
	return states
}

func restartController(s *scenario) {
	restartNodes(s.GetNodes(1, simulation.RoleStore)...)
	s.RunFor(15 * time.Second)
}

func TestNewControllerKnowsWhichNodesHaveCrashed(t *testing.T) {
	// After the shorter time the cache is no longer listed for clients, and not dead yet.
	for _, downtime := range []time.Duration{5 * time.Second, member.DefaultDeadTimeout + 15*time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{WitnessCount: 4})
			witness, cache := s.GetNodes(1, simulation.RoleWitness)[3], s.GetNodes(1, simulation.RoleCache)[1]
			witness.Kill()
			cache.Kill()
			s.RunFor(downtime)
			restartController(s)
			s.RunFor(member.DefaultDeadTimeout)
			require.Equal(t, map[string]string{witness.Address: "dead", cache.Address: "dead"}, getDepartedStates(s))

			order := &wire.Control_RetireNode{RetireNode: &wire.RetireNode{DepartedAddress: witness.Address}}
			require.Nil(t, s.callController(&wire.Control{Cell: 1, Body: order}).GetError())
			restartController(s)
			require.Equal(t, map[string]string{witness.Address: "removed", cache.Address: "dead"}, getDepartedStates(s))

			s.RunFor(10 * member.DefaultDeadTimeout)
			restartController(s)
			require.Equal(t, map[string]string{witness.Address: "removed"}, getDepartedStates(s))
		})
	}
}
