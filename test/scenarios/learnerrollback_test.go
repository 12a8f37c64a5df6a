package scenarios

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// Two of five disks return to before a promotion. The only quorum that answers the former learner has
// one member that took part in the promotion, which is the other of the two.
func TestVoterThatIsRolledBackToALearnerLosesNoWrite(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6, ReplicationFactor: 5})
	s.putValue(leftKey)
	s.dropDurablePositions()
	leader, learner := s.getLeader(leftKey), s.getSpareStores(leftKey)[0]
	followers := slices.DeleteFunc(s.GetNodes(1, simulation.RoleStore), func(store *node) bool { return store == leader || store == learner })
	informed, restored, lagging, outgoing := followers[0], followers[1], followers[2], followers[3]

	inquiries := s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == learner.Address && len(p.Message.GetEvidenceRequest().GetRangeIds()) > 0
	})
	move := s.startMove(leftKey, leader, informed, restored, lagging, learner)
	s.waitUntil("the learner has its snapshot", inquiries.hasMatched)
	s.RunFor(settleDelay)
	learnerImage, restoredImage := learner.SaveDisk(), restored.SaveDisk()
	isolate := func(store *node, others ...*node) *interceptor {
		return s.holdRaftMessages(func(m raftMessage) bool { return m.isTo(store) && slices.ContainsFunc(others, m.isFrom) })
	}
	holds := []*interceptor{isolate(lagging, leader), isolate(outgoing, leader, informed, restored, learner)}
	inquiries.release()
	s.finishChange(move)
	holds = append(holds, isolate(informed, leader))
	latest := s.putValue(leftKey)

	leader.Kill()
	holds = append(holds, s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == learner.Address && p.To == informed.Address && p.Message.GetEvidenceRequest() != nil
	}))
	s.restartWithDisk(restored, restoredImage)
	s.restartWithDisk(learner, learnerImage)
	s.RunFor(maxSkipDuration)
	for _, hold := range holds {
		hold.stop()
	}
	s.requireNoWrite(rightKey, 2*maxSkipDuration)
	leader.Start()
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestLearnerReplacesALostVoterAmongStoresOfAnEarlierRelease(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	s.observeMessages(func(p *simloop.Packet) bool {
		for _, evidence := range p.Message.GetEvidenceResponse().GetReplicas() {
			evidence.IsRecovered = false
		}
		return false
	})
	leader, follower, lost := s.getReplicas(leftKey)
	latest, spare := s.putValue(leftKey), s.getSpareStores(leftKey)[0]
	lostID := lost.GetID()
	lost.Destroy()
	s.RunFor(settleDelay)
	s.DeclareLost(lostID)
	s.pollUntil("the move succeeds", func() bool {
		move := s.startMove(leftKey, leader, follower, spare)
		s.waitUntil("the move ends", func() bool { return move.reply != nil })
		return move.reply.GetError() == nil
	})
	require.Equal(t, latest, s.getValue(leftKey))
}
