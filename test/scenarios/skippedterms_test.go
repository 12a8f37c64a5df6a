package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func (s *scenario) setPartitionsOf(store *node, isCut bool) {
	for _, other := range s.Nodes {
		s.setLinkPartition(store, other, isCut)
	}
}

func (s *scenario) setLinkPartition(a, b *node, isCut bool) {
	if a != b {
		s.SetPartition(a.Address, b.Address, isCut)
		s.SetPartition(b.Address, a.Address, isCut)
	}
}

// Two stores hold elections after a skip, and no other node hears of them. One of the two forgets its votes and
// skips the other, which leaves out only the terms of the first skip.
func TestForgottenVotesAfterASkipLoseNoWrite(t *testing.T) {
	t.Run("one cell of three stores", func(t *testing.T) { newScenario(t, simulation.Options{}).forgetVotesAfterSkip() })
	t.Run("user range", func(t *testing.T) { newScenarioWithSeparateUserRange(t).forgetVotesAfterSkip() })
}

func (s *scenario) forgetVotesAfterSkip() {
	skipping, restored, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	s.setPartitionsOf(restored, true)
	s.setPartitionsOf(lagging, true)
	restartNodes(skipping)
	s.RunFor(maxSkipDuration)

	image := restored.SaveDisk()
	s.setPartitionsOf(skipping, true)
	unsent := s.holdMessages(func(p *simloop.Packet) bool { return p.From == restored.Address && p.To != skipping.Address }) // A partition only delays.
	votes := s.observeRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgVote) && m.Term > recovery.SkippedTermCount })
	for _, isCut := range []bool{false, true, false, true, false} {
		s.setLinkPartition(skipping, restored, isCut)
		s.RunFor(maxSkipDuration)
	}
	require.True(s.t, votes.hasMatched())

	restored.RestoreDisk(image)
	for _, other := range s.Nodes {
		s.setLinkPartition(restored, other, other == skipping)
		s.setLinkPartition(lagging, other, other == skipping)
	}
	s.RunFor(settleDelay)
	unsent.stop()
	restored.Start()
	latest := s.putValue(leftKey)

	s.Heal()
	s.RunFor(maxSkipDuration)
	require.Equal(s.t, latest, s.getValue(leftKey))
}

func TestElectionAfterASkipNeedsWitnessesOrEveryVoter(t *testing.T) {
	for name, endWait := range map[string]func(s *scenario, silent *node){
		"the voter returns":    func(_ *scenario, silent *node) { silent.Process.Resume() },
		"the voter is removed": func(s *scenario, silent *node) { s.DeclareLost(silent.GetID()) },
		"a witness returns":    func(s *scenario, _ *node) { s.GetNodes(1, simulation.RoleWitness)[0].Start() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			skipping, voter, silent := s.getReplicas(leftKey)
			rangeID := s.getSystemRoute().Range.RangeId
			s.RunFor(settleDelay)
			voter.Process.Pause()
			silent.Process.Pause()
			restartNodes(skipping)
			s.RunFor(maxSkipDuration)
			killNodes(s.GetNodes(1, simulation.RoleWitness)...)

			appends := s.observeRaftMessages(func(m raftMessage) bool {
				return m.RangeId == rangeID && m.hasType(raft.MsgAppend) && m.Term > recovery.SkippedTermCount
			})
			voter.Process.Resume()
			s.RunFor(4 * maxSkipDuration)
			require.False(t, appends.hasMatched())
			s.pollUntil("the status names the wait", func() bool { return s.getWait(voter, silent).GetBlockingReason() != "" })
			endWait(s, silent)
			require.True(t, s.RunUntil(appends.hasMatched, 2*maxSkipDuration))
			silent.Process.Resume()
		})
	}
}

func TestStatusBlamesNoAnsweringWitnessForAHeldVote(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, skipping, voter := s.getReplicas(leftKey)
	rangeID := s.getRangeID(leftKey)
	s.RunFor(settleDelay)
	for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
		s.SetLinkDelay(voter.Address, witness.Address, 50*time.Millisecond)
	}
	leader.Kill()
	restartNodes(skipping)
	appends := s.observeRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.hasType(raft.MsgAppend) && m.Term > recovery.SkippedTermCount
	})
	for deadline := s.Now() + 2*maxSkipDuration; !appends.hasMatched(); s.RunFor(10 * time.Millisecond) {
		require.Less(t, s.Now(), deadline)
		require.Empty(t, s.getWait(voter, leader).GetBlockingReason())
	}
}

// skipBesideVoterWithOneWitness kills the leader of leftKey and restarts one follower, while the other reaches one witness.
// appends matches once the range has a new leader.
func (s *scenario) skipBesideVoterWithOneWitness() (appends *interceptor) {
	leader, skipping, voter := s.getReplicas(leftKey)
	rangeID := s.getRangeID(leftKey)
	s.RunFor(settleDelay)
	for _, witness := range s.GetNodes(1, simulation.RoleWitness)[:2] {
		s.setLinkPartition(voter, witness, true)
	}
	leader.Kill()
	restartNodes(skipping)
	return s.observeRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.hasType(raft.MsgAppend) && m.Term > recovery.SkippedTermCount
	})
}

func TestVoteAfterASkipReachesTheWitnessesThroughAnotherVoter(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, _, voter := s.getReplicas(leftKey)
	latest, witnesses := s.putValue(leftKey), s.GetNodes(1, simulation.RoleWitness)
	positions := s.observeMessages(func(p *simloop.Packet) bool {
		request := p.Message.GetEvidenceRequest()
		return p.From != voter.Address && (p.To == witnesses[0].Address || p.To == witnesses[1].Address) &&
			request.GetFrom().GetId() == voter.GetID() && request.DurablePosition != nil
	})
	require.True(t, s.RunUntil(s.skipBesideVoterWithOneWitness().hasMatched, 2*maxSkipDuration))
	require.True(t, positions.hasMatched())
	require.Equal(t, latest, s.getValue(leftKey))
	s.requireWriteWithin(leftKey, maxSkipDuration)
}

func TestAnswerOfAStoreThatDoesNotForwardReleasesNoVote(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	requests := s.observeMessages(func(p *simloop.Packet) bool {
		request := p.Message.GetEvidenceRequest()
		if request.GetWitnessAddress() == "" {
			return false
		}
		request.WitnessAddress = "" // An earlier release ignores the field.
		return true
	})
	appends := s.skipBesideVoterWithOneWitness()
	s.RunFor(2 * maxSkipDuration) // Later, a controller on the voter would revoke the two witnesses.
	require.True(t, requests.hasMatched())
	require.False(t, appends.hasMatched())

	requests.stop()
	require.True(t, s.RunUntil(appends.hasMatched, 2*maxSkipDuration))
}
