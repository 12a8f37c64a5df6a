package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/test/simulation"
)

// revokeWitnessesBesideDeadVoter kills a follower of leftKey and all witnesses, and restarts those after their revocation.
func (s *scenario) revokeWitnessesBesideDeadVoter() (dead *node) {
	_, dead, _ = s.getReplicas(leftKey)
	var witnesses []*node
	for _, witness := range s.getRoute(leftKey).Range.Witnesses {
		witnesses = append(witnesses, s.FindNode(witness.Id))
	}
	killNodes(append(witnesses, dead)...)
	s.requireNoWrite(rightKey, member.DefaultDeadTimeout)
	startNodes(witnesses...)
	return dead
}

func newScenarioWithSpareWitnesses(t *testing.T) *scenario {
	s := newScenario(t, simulation.Options{StoreCount: 6, WitnessCount: 6})
	s.finishChange(s.startMove(leftKey, s.getSpareStores(leftKey)...))
	s.RunFor(settleDelay)
	return s
}

// See journal/bugs/revoked-witnesses-beside-dead-store.md.
func TestKnownBugRangeWithRevokedWitnessesWaitsForADeadVoter(t *testing.T) {
	s := newScenarioWithSpareWitnesses(t)
	latest := s.putValue(leftKey)
	dead := s.revokeWitnessesBesideDeadVoter()
	s.requireNoWrite(rightKey, 2*maxSkipDuration)
	dead.Start()
	s.putValue(rightKey)
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestLeaderWithRevokedWitnessesKeepsNamingTheDeadVoter(t *testing.T) {
	s := newScenarioWithSpareWitnesses(t)
	dead := s.revokeWitnessesBesideDeadVoter()
	leader := s.getLeader(leftKey)
	for range 100 {
		require.NotEmpty(t, s.getWait(leader, dead).GetBlockingReason())
		s.RunFor(100 * time.Millisecond)
	}
}
