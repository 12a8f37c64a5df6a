package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// revokeWitnessesBesideDeadVoter kills a follower of leftKey and all witnesses, and restarts those after their revocation.
func (s *scenario) revokeWitnessesBesideDeadVoter() (dead *node) {
	_, dead, _ = s.getReplicas(leftKey)
	witnesses := s.listWitnesses(leftKey)
	killNodes(append(witnesses, dead)...)
	s.requireNoWrite(rightKey, member.DefaultDeadTimeout)
	startNodes(witnesses...)
	return dead
}

func newScenarioWithSpareWitnesses(t *testing.T, version clusterversion.Version) *scenario {
	s := newScenario(t, simulation.Options{StoreCount: 6, WitnessCount: 6, InitialVersion: version})
	s.finishChange(s.startMove(leftKey, s.getSpareStores(leftKey)...))
	s.RunFor(settleDelay)
	return s
}

// A store of version 4 would take the word of three revoked witnesses for a proof.
func TestRangeOfVersion4WithRevokedWitnessesWaitsForADeadVoter(t *testing.T) {
	s := newScenarioWithSpareWitnesses(t, clusterversion.V4)
	latest := s.putValue(leftKey)
	dead := s.revokeWitnessesBesideDeadVoter()
	s.requireNoWrite(rightKey, 2*maxSkipDuration)
	dead.Start()
	s.putValue(rightKey)
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestLeaderWithRevokedWitnessesKeepsNamingTheDeadVoter(t *testing.T) {
	s := newScenarioWithSpareWitnesses(t, clusterversion.V4)
	dead := s.revokeWitnessesBesideDeadVoter()
	leader := s.getLeader(leftKey)
	for range 100 {
		require.NotEmpty(t, s.getWait(leader, dead).GetBlockingReason())
		s.RunFor(100 * time.Millisecond)
	}
}

func TestRangeWithRevokedWitnessesNeedsOnlyAMajority(t *testing.T) {
	s := newScenarioWithSpareWitnesses(t, clusterversion.Latest)
	latest := s.putValue(leftKey)
	_, dead, _ := s.getReplicas(leftKey)
	killNodes(append(s.listWitnesses(leftKey), dead)...)
	s.requireWriteWithin(rightKey, maxOverlapOutage)
	require.Equal(t, latest, s.getValue(leftKey))
}

func (s *scenario) listWitnesses(key string) (witnesses []*node) {
	for _, witness := range s.getRoute(key).Range.Witnesses {
		witnesses = append(witnesses, s.FindNode(witness.Id))
	}
	return witnesses
}

// The witnesses were only cut off, and remember the log from before the write. No voter is absent.
func TestRevokedWitnessesProveNothingToAnOldDisk(t *testing.T) {
	s := newScenarioWithSeparateUserRange(t)
	current, restored, lagging := s.getReplicas(leftKey)
	witnesses := s.listWitnesses(leftKey)
	s.dropDurablePositions()
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	image := restored.SaveDisk()
	appends, chunks := s.holdAppends(leftKey, lagging), s.holdSnapshotChunks(lagging)
	for _, witness := range witnesses {
		s.SetIsolated(witness, true)
	}
	latest := s.putValue(leftKey)

	current.Kill()
	s.restartWithDisk(restored, image)
	appends.stop()
	chunks.stop()
	for _, witness := range witnesses {
		s.ResetConnections(current.Address, witness.Address) // Drops the announcement that waits in the partition.
	}
	// The witnesses keep their IDs and their memory only while they do not reach the controller.
	heartbeats := s.holdMessages(func(p *simloop.Packet) bool {
		return p.Message.GetControl().GetHeartbeat() != nil && slices.ContainsFunc(witnesses, func(n *node) bool { return n.Address == p.From })
	})
	for _, witness := range witnesses {
		s.SetIsolated(witness, false)
	}
	s.requireNoWrite(rightKey, 2*maxSkipDuration)
	heartbeats.stop()
	current.Start()
	require.Equal(t, latest, s.getValue(leftKey))
}

// The first zone returns with a witness that has been revoked, while the second is cut off with a witness and caches.
func TestFencedWitnessCountsAsAnAcknowledgement(t *testing.T) {
	s := newScenario(t, sixMachines)
	witnesses := s.listWitnesses(leftKey)
	first, second := s.getZone(witnesses[0]), s.getZone(witnesses[1])
	caches := s.GetNodes(1, simulation.RoleCache)
	cache := caches[slices.IndexFunc(caches, func(n *node) bool { return n.Zone == witnesses[2].Zone })]
	s.reader, s.writer = s.NewPinnedClient(cache), s.NewPinnedClient(cache)
	s.setUnreachable(first, true)
	s.RunFor(time.Minute)
	latest := s.putValue(leftKey)

	s.setUnreachable(first, false)
	s.setUnreachable(second, true)
	s.requireWriteWithin(rightKey, maxOverlapOutage)
	require.Equal(t, latest, s.getValue(leftKey))
}
