package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// Two voters of the system range each miss a store, so the controller returns to the first and stays. The
// range of leftKey then has a dead replica, and one that only the other voter reaches.
func TestControllerMovesOnForARepairThatNeedsAnUnreachedStore(t *testing.T) {
	for name, leaderIndex := range map[string]int{"unreached leader": 3, "unreached follower": 1} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 7, HasNoPositionHolders: true})
			stores := s.GetNodes(1, simulation.RoleStore)
			if s.getControllerStore() != stores[0] {
				s.transferLeadership(s.getSystemRoute(), stores[0])
			}
			lost := stores[6]
			s.splitRange(splitKey)
			s.requireSuccess(s.startMove(leftKey, stores[1], stores[3], lost))
			s.requireSuccess(s.startMove(rightKey, stores[0], stores[4], stores[5]))
			s.RunFor(settleDelay)
			if s.getLeader(leftKey) != stores[leaderIndex] {
				s.transferLeadership(s.getRoute(leftKey), stores[leaderIndex])
			}
			systemRangeID, firstTerm := s.getSystemRoute().Range.RangeId, s.getSystemRoute().Term
			s.controller.stop()
			moves := s.holdMessages(func(packet *simloop.Packet) bool {
				request := packet.Message.GetStoreRequest()
				return request.GetReconfigure() != nil && (request.RangeId != systemRangeID || len(request.GetReconfigure().Stores) > 0)
			})
			s.setLinkPartition(stores[0], stores[3], true)
			s.setLinkPartition(stores[1], stores[4], true)
			lost.Kill()
			s.RunFor(25 * time.Second)
			require.Equal(t, stores[0], s.getControllerStore())
			require.Greater(t, s.getSystemRoute().Term, firstTerm)
			require.True(t, s.isMember(leftKey, lost))

			moves.stop()
			s.RunFor(3 * member.DefaultDeadTimeout)
			require.False(t, s.isMember(leftKey, lost))
			term := s.getSystemRoute().Term
			s.RunFor(3 * member.DefaultDeadTimeout)
			require.Equal(t, term, s.getSystemRoute().Term)
			s.putValue(leftKey)
		})
	}
}

// isRepairedBesideCutLinks kills one store of a range, and cuts another off from the controller or from all voters of the
// system range. None of those shares a range with it, so none reports a link to it. The controller must stop moving.
func isRepairedBesideCutLinks(t *testing.T, isMissedByAllVoters bool) bool {
	s := newScenario(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true})
	stores := s.GetNodes(1, simulation.RoleStore)
	unreached, lost := stores[3], stores[5]
	s.requireSuccess(s.startMove(leftKey, unreached, stores[4], lost))
	s.RunFor(settleDelay)
	for _, voter := range stores[:3] {
		s.setLinkPartition(voter, unreached, isMissedByAllVoters || voter == s.getControllerStore())
	}
	lost.Kill()
	s.RunFor(10 * time.Second)
	s.controller.stop()
	s.RunFor(5 * member.DefaultDeadTimeout)
	term := s.getSystemRoute().Term
	s.RunFor(3 * member.DefaultDeadTimeout)
	require.Equal(t, term, s.getSystemRoute().Term)
	s.putValue(leftKey)
	return !s.isMember(leftKey, lost)
}

func TestControllerTriesOtherVotersForARepairThatNeedsAnUnreachedStore(t *testing.T) {
	require.True(t, isRepairedBesideCutLinks(t, false))
}

// See journal/bugs/repair-needs-unreached-store.md.
func TestKnownBugRepairWaitsForAStoreThatNoSystemVoterReaches(t *testing.T) {
	require.False(t, isRepairedBesideCutLinks(t, true))
}
