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

// hangLeaderWithLongestLog hangs the disk of the leader of leftKey with an entry that no other store gets, and
// restarts both followers.
func (s *scenario) hangLeaderWithLongestLog() (hung, restarted *node) {
	hung, restarted, other := s.getReplicas(leftKey)
	killNodes(restarted, other)
	hung.Process.SetWorkStalled(true)
	request := &wire.WriteRequest{RangeId: s.getRangeID(leftKey), Writes: []*wire.Write{{Key: encodeKey("unsynced")}}}
	s.startCall(hung, &wire.Message{Body: &wire.Message_WriteRequest{WriteRequest: request}}, time.Second)
	s.RunFor(settleDelay)
	startNodes(restarted, other)
	return hung, restarted
}

func TestHungVoterWithTheLongestLogIsSkippedOnProof(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader := s.getLeader(leftKey)
	announcements := s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == leader.Address && len(p.Message.GetAnnounceRequest().GetAnnouncements()) > 0
	})
	hung, _ := s.hangLeaderWithLongestLog()
	require.True(t, announcements.hasMatched())
	s.requireWriteWithin(leftKey, maxSkipDuration)
	hung.Process.SetWorkStalled(false)
}

// As for a dead leader, only the operator can rule out that a follower has lost the entry.
func TestHungVoterWithAnAnnouncedEntryIsNamed(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	hung, restarted := s.hangLeaderWithLongestLog()
	s.requireNoWrite(leftKey, member.DefaultDeadTimeout)
	require.Contains(t, s.getWait(restarted, hung).GetBlockingReason(), "knows of entry")
	hung.Kill()
	s.DeclareLost(hung.GetID())
	s.requireWriteWithin(leftKey, maxSkipDuration)
}

// The hung store says nothing about the child of a split that it has yet to replay.
func TestVoterThatHangsInItsReplayIsSkippedOnProof(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.putValue(rightKey)
	s.RunFor(settleDelay)
	_, hung, _ := s.getReplicas(rightKey)
	restartNodes(s.GetNodes(1, simulation.RoleStore)...)
	hung.Process.SetWorkStalled(true)
	s.requireWriteWithin(rightKey, 2*maxSkipDuration)
	require.Nil(t, s.inspectReplica(hung, s.getRangeID(rightKey)))
	hung.Process.SetWorkStalled(false)
}

// The witnesses prove nothing after their restart, so only the answer of the hung store lets the range serve.
func TestAnswerOfAHungVoterCounts(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	first, hung, second := s.getReplicas(leftKey)
	hung.Process.SetWorkStalled(true)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	require.False(t, hung.IsReady())
	killNodes(first, second)
	restartNodes(append(s.GetNodes(1, simulation.RoleWitness), first)...)
	s.RunFor(maxSkipDuration)
	second.Start()
	s.requireWriteWithin(leftKey, maxSkipDuration)
	hung.Process.SetWorkStalled(false)
}
