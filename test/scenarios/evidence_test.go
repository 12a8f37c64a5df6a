package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// maxRecoveryDuration is how long a restart may keep a range with a live majority from taking writes.
const maxRecoveryDuration = 2 * time.Second

// dropDurablePositions makes all later durable positions get lost, so that no rollback to a later image is detected.
func (s *scenario) dropDurablePositions() {
	s.observeMessages(func(p *simloop.Packet) bool {
		if batch := p.Message.GetStoreBatch(); batch != nil {
			batch.DurablePosition = nil
		}
		if request := p.Message.GetEvidenceRequest(); request != nil {
			request.DurablePosition = nil
		}
		return false
	})
	s.RunFor(settleDelay)
}

// restartWithDisk brings a store back with image.
func (s *scenario) restartWithDisk(store *node, image *vfs.MemFS) {
	store.RestoreDisk(image)
	store.Start()
}

// requireNoWrite fails if a write of key is acknowledged within duration.
func (s *scenario) requireNoWrite(key string, duration time.Duration) {
	s.t.Helper()
	for deadline := s.Now() + duration; s.Now() < deadline; s.RunFor(100 * time.Millisecond) {
		require.NotNil(s.t, s.attemptWrite(s.writer, s.newWrite(key)), "a write succeeded at %v", s.Now())
	}
}

func (s *scenario) requireWriteWithin(key string, limit time.Duration) {
	s.t.Helper()
	startedAt := s.Now()
	s.putValue(key)
	require.Less(s.t, s.Now()-startedAt, limit)
}

// getWait returns what the status of store says about awaited, or nil.
func (s *scenario) getWait(store, awaited *node) *wire.RecoveryWait {
	query := &wire.StoreRequest{Operation: &wire.StoreRequest_GetRecoveryStatus{GetRecoveryStatus: &wire.GetRecoveryStatus{}}}
	for _, wait := range s.requireSuccess(s.startStoreRequest(store, query, time.Second)).GetRecoveryStatus().Waits {
		if wait.Store.Address == awaited.Address {
			return wait
		}
	}
	return nil
}

func TestUndetectedOldDiskWaitsForItsPeer(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	current, restored, lagging := s.getReplicas(leftKey)
	s.dropDurablePositions()
	lagging.Kill()
	image := restored.SaveDisk()
	latest := s.putValue(leftKey)

	current.Kill()
	s.restartWithDisk(restored, image)
	lagging.Start()
	s.requireNoWrite(rightKey, 10*time.Second)
	require.Contains(t, s.getWait(restored, current).GetBlockingReason(), "knows of entry")
	require.False(t, restored.IsReady())

	current.Start()
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestLeaderThatLostItsLastWriteVotesOnlyForALogThatHasIt(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, current, lagging := s.getReplicas(leftKey)
	s.dropDurablePositions()
	lagging.Kill()
	image := leader.SaveDisk()
	latest := s.putValue(leftKey)

	// The two that lack the write are a majority, and the third cannot campaign.
	campaigns := s.holdRaftMessages(func(m raftMessage) bool { return m.isFrom(current) && m.hasType(raft.MsgPreVote) })
	s.restartWithDisk(leader, image)
	lagging.Start()
	s.requireNoWrite(rightKey, 5*time.Second)
	campaigns.stop()
	require.Equal(t, latest, s.getValue(leftKey))
}

// The third replica never restarts, so only the votes of the restored one keep it from leading.
func TestOldDiskGrantsNoVoteBelowItsFloor(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, current, lagging := s.getReplicas(leftKey)
	s.dropDurablePositions()
	s.holdAppends(leftKey, lagging)
	image := leader.SaveDisk()
	s.putValue(leftKey)

	s.holdRaftMessages(func(m raftMessage) bool { return m.isFrom(current) && m.hasType(raft.MsgPreVote) })
	rangeID := s.getRangeID(leftKey)
	requests := s.observeRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.isFrom(lagging) && m.isTo(leader) && m.hasType(raft.MsgPreVote)
	})
	elections := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.hasType(raft.MsgVote) })
	s.restartWithDisk(leader, image)
	s.RunFor(5 * time.Second)
	require.True(t, requests.hasMatched())
	require.False(t, elections.hasMatched())
}

// Two candidates ask for votes in one term. The voter forgets the first before it hears the second.
func TestOldDiskGrantsNoSecondVoteInATerm(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	first, second, voter := s.getReplicas(leftKey)
	route := s.getRoute(leftKey)
	s.dropDurablePositions()
	isOfType := func(m raftMessage, messageType raft.MessageType) bool {
		return m.RangeId == route.Range.RangeId && m.hasType(messageType)
	}
	// No candidate gets an answer to its vote request, and none gets beyond its first term.
	grants := s.holdRaftMessages(func(m raftMessage) bool {
		return isOfType(m, raft.MsgVoteResponse) && m.isFrom(voter) && !m.IsRejection
	})
	s.holdRaftMessages(func(m raftMessage) bool {
		return isOfType(m, raft.MsgPreVote) && (m.isFrom(voter) || m.Term > route.Term+1) ||
			m.RangeId == route.Range.RangeId && !m.isFrom(voter) && !m.isTo(voter)
	})
	rejections := s.observeRaftMessages(func(m raftMessage) bool { return isOfType(m, raft.MsgVoteResponse) })
	requests := s.holdRaftMessages(func(m raftMessage) bool { return isOfType(m, raft.MsgVote) && m.isTo(voter) })
	first.Kill()
	first.Start()
	s.waitUntil("two vote requests", func() bool { return len(requests.raftMessages) == 2 })
	requests.stop()

	// sendRequest adds a held request to the candidate's next batch.
	sendRequest := func(request raftMessage) {
		isSent := false
		s.observeMessages(func(p *simloop.Packet) bool {
			if batch := p.Message.GetStoreBatch(); batch != nil && !isSent && p.From == request.packet.From && p.To == voter.Address {
				batch.Messages, isSent = append(batch.Messages, request.RaftMessage), true
			}
			return false
		})
		s.RunFor(500 * time.Millisecond)
	}
	image := voter.SaveDisk()
	sendRequest(requests.raftMessages[0])
	require.Len(t, grants.raftMessages, 1)
	s.restartWithDisk(voter, image)
	s.RunFor(settleDelay)
	require.Nil(t, s.getWait(voter, second))
	sendRequest(requests.raftMessages[1])
	require.Len(t, grants.raftMessages, 1)
	require.False(t, rejections.hasMatched())
}

func TestOldDiskFollowsNoDeposedLeader(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	deposed, successor, restored := s.getReplicas(leftKey)
	rangeID := s.getRangeID(leftKey)
	s.dropDurablePositions()
	image := restored.SaveDisk()
	deposed.Process.Pause()
	s.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.isFrom(restored) && m.hasType(raft.MsgPreVote)
	})
	s.SetIsolated(deposed, true)
	require.Same(t, successor, s.waitForNewLeader(leftKey, deposed))
	s.putValue(leftKey)

	// The successor only gives evidence, and the deposed leader still takes itself for the leader.
	s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId != rangeID || m.isFrom(successor) || m.isTo(successor) })
	s.restartWithDisk(restored, image)
	s.SetIsolated(deposed, false)
	deposed.Process.Resume()
	d := s.getRoute(leftKey).Range
	for range 20 {
		require.NotNil(t, s.waitForReply(s.startReadIndexRead(deposed, d, leftKey)).GetError())
		s.RunFor(100 * time.Millisecond)
	}
}

// The store has forgotten that it had the range at all, and gets it again from a split or a snapshot.
func TestForgottenChildOfASplitNeedsItsOwnEvidence(t *testing.T) {
	for name, options := range map[string]simulation.Options{"split": {}, "snapshot": {Store: store.Config{MaxLogMemoryBytes: 1, CheckpointBytes: 1}}} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, options)
			_, restored, _ := s.getReplicas(leftKey)
			parentID := s.getRangeID(leftKey)
			s.dropDurablePositions()
			image := restored.SaveDisk()
			s.splitRange(splitKey)
			s.putValue(rightKey)
			s.RunFor(settleDelay)

			child := s.getRoute(rightKey).Range
			evidenceRequests := s.holdMessages(func(p *simloop.Packet) bool {
				return p.From == restored.Address && slices.Contains(p.Message.GetEvidenceRequest().GetRangeIds(), child.RangeId)
			})
			for _, peer := range s.GetNodes(1, simulation.RoleStore) {
				peer.Kill()
			}
			offers := s.observeSnapshotOffers(restored)
			restored.RestoreDisk(image)
			s.StartAll()
			s.pollUntil("the store has the child", func() bool { return s.inspectReplica(restored, child.RangeId) != nil })
			s.RunFor(settleDelay)
			require.NotNil(t, s.inspectReplica(restored, parentID))
			require.True(t, evidenceRequests.hasMatched())
			require.True(t, offers.hasMatched() || name == "split")
			s.requireError(s.startRead(restored, child, rightKey, 0), wire.Code_CODE_UNAVAILABLE)
		})
	}
}

func TestRangeYoungerThanTheBootNeedsNoEvidence(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, dead, _ := s.getReplicas(leftKey)
	dead.Kill()
	s.splitRange(splitKey)
	s.requireWriteWithin(rightKey, time.Second)
}

func TestWitnessesRevealARollbackOfAllStores(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	stores := s.GetNodes(1, simulation.RoleStore)
	saveDisks := func() (images []*vfs.MemFS) {
		for _, store := range stores {
			images = append(images, store.SaveDisk())
		}
		return images
	}
	restoreDisks := func(images []*vfs.MemFS) {
		for index, store := range stores {
			store.RestoreDisk(images[index])
		}
		s.StartAll()
	}
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	older := saveDisks()
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	for _, n := range s.Nodes {
		n.CutPower()
	}
	current := saveDisks()

	// The stores reach each other sooner than the witnesses.
	for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
		s.setNodeDelay(witness, 600*time.Millisecond)
	}
	messages := s.observeRaftMessages(func(raftMessage) bool { return true })
	restoreDisks(older)
	s.requireNoWrite(leftKey, 5*time.Second)
	require.False(t, messages.hasMatched())
	for _, store := range stores {
		require.Zero(t, store.GetID())
	}
	for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
		s.setNodeDelay(witness, 0)
	}
	restoreDisks(current)
}

func TestLateAcknowledgementFromBeforeABootIsIgnored(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, restored, other := s.getReplicas(leftKey)
	s.dropDurablePositions()
	image := restored.SaveDisk()
	s.holdAppends(leftKey, other)
	late := s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == restored.Address && p.To == leader.Address && len(p.Message.GetStoreBatch().GetMessages()) > 0
	})
	write := s.newWrite(leftKey)
	isAcknowledged := false
	s.writer.AttemptWrite(write, func(failure *wire.Error) { isAcknowledged = failure == nil })
	s.waitUntil("the acknowledgement is on its way", late.hasMatched)
	s.RunFor(50 * time.Millisecond)
	late.stop()

	s.holdAppends(leftKey, restored)
	s.restartWithDisk(restored, image)
	s.RunFor(300 * time.Millisecond)
	for _, packet := range late.packets {
		s.startCall(leader, packet.Message.CloneVT(), time.Second)
	}
	s.RunFor(time.Second)
	require.False(t, isAcknowledged, "only the leader has the write")
}

func TestStoreThatForgotAConfirmedFreezeTakesASnapshot(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, restored, _ := s.getReplicas(leftKey)
	s.splitRange(splitKey)
	leftValue := s.putValue(leftKey)
	s.dropDurablePositions()
	image, d := restored.SaveDisk(), s.getRoute(leftKey).Range
	latest := s.putValue(rightKey)
	s.holdRaftMessages(func(m raftMessage) bool { // The leader keeps the merge in its log.
		return m.RangeId == d.RangeId && m.isTo(restored) && m.hasType(raft.MsgAppend) && s.getRoute(rightKey).Range.FrozenFor != nil
	})
	s.commitMerge(s.freezeRightRange())
	s.RunFor(settleDelay)
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		store.Kill()
	}
	restored.RestoreDisk(image)
	s.StartAll()
	merged := s.getRoute(leftKey).Range
	s.pollUntil("the store has the merged range", func() bool {
		return s.inspectReplica(restored, d.RangeId).GetRange().GetGeneration() >= merged.Generation
	})
	s.requireValue(s.startRead(restored, merged, rightKey, 0), latest)
	s.requireValue(s.startRead(restored, merged, leftKey, 0), leftValue)
	s.controller.stop()
	require.NoError(t, s.WaitUntilConsistent())
}

func TestCrashOfEveryNodeWithOneWipedDiskRecovers(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	wiped, d, latest := s.getLeader(leftKey), s.getRoute(leftKey).Range, s.putValue(leftKey)
	for _, n := range s.Nodes {
		n.CutPower()
	}
	wiped.Wipe()
	s.StartAll()
	s.requireWriteWithin(rightKey, member.DefaultDeadTimeout/4)
	s.requireRebuilt(wiped, d, latest)
}

func TestSilentVoterIsNotSkippedWithoutTheWitnesses(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	silent, restarted, _ := s.getReplicas(leftKey)
	silent.CutPower()
	restarted.Kill()
	for _, witness := range s.GetNodes(1, simulation.RoleWitness)[1:] {
		s.SetPartition(witness.Address, restarted.Address, true)
	}
	restarted.Start()
	s.requireNoWrite(leftKey, 2*member.DefaultDeadTimeout)
	require.Contains(t, s.getWait(restarted, silent).GetBlockingReason(), "only 1 of 3 witnesses answer")
}

func TestWitnessThatKnowsALaterEntryLeavesTheSkipToTheOperator(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, first, second := s.getReplicas(leftKey)
	s.putValue(leftKey)
	appends := s.holdRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgAppend) })
	s.startWrite(s.writer, s.newWrite(leftKey))
	s.RunFor(100 * time.Millisecond)
	lostID := leader.GetID()
	leader.Destroy()
	first.CutPower()
	second.CutPower()
	appends.stop()
	s.StartAll()
	s.requireNoWrite(leftKey, 2*member.DefaultDeadTimeout)
	require.Contains(t, s.getWait(first, leader).GetBlockingReason(), "knows of entry")

	// The declaration outlasts a restart.
	first.Kill()
	s.DeclareLost(lostID)
	s.RunFor(time.Second)
	second.Kill()
	s.StartAll()
	s.RunFor(time.Second)
	require.Nil(t, s.getWait(second, leader))
	require.NotNil(t, s.getWait(first, leader))
	s.DeclareLost(lostID)
	s.requireWriteWithin(leftKey, 2*maxRecoveryDuration)
}

// This is outside the guarantees: the operator removes the only store that has an acknowledged write.
func TestReturningStoreKeepsCommittedEntriesThatItsRangeLost(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	current, restored, lagging := s.getReplicas(leftKey)
	d := s.getRoute(leftKey).Range
	s.dropDurablePositions()
	lagging.Kill()
	image := restored.SaveDisk()
	s.applyWrites(leftKey, []*wire.Write{{Key: encodeKey("lost")}})
	s.RunFor(settleDelay)
	committed := s.readGroup(current, leftKey)

	current.Kill()
	s.restartWithDisk(restored, image)
	lagging.Start()
	s.RunFor(time.Second)
	s.DeclareLost(current.GetID())
	s.putValue(leftKey)
	current.Start()
	s.RunFor(5 * time.Second)
	s.requireError(s.startRead(current, d, leftKey, 0), wire.Code_CODE_UNAVAILABLE)
	require.Equal(t, committed.Commit, s.readGroup(current, leftKey).Commit)
	s.putValue(leftKey)
	current.Wipe()
}

func TestSilenceCountsForReplicasThatAppearLater(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	_, lagging, destroyed := s.getReplicas(leftKey)
	lagging.CutPower()
	s.splitRange(splitKey)
	s.putValue(rightKey)
	destroyed.Destroy()
	lagging.Start()

	// The store gets the right range only after it has skipped the silent voter for the left one.
	s.RunFor(member.DefaultDeadTimeout)
	s.requireWriteWithin(rightKey, member.DefaultDeadTimeout/3)
}

func TestLeaderThatHasAForgottenAcknowledgementRevealsTheRollback(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, restored, _ := s.getReplicas(leftKey)
	s.dropDurablePositions()
	image, d := restored.SaveDisk(), s.getRoute(leftKey).Range
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)
	s.restartWithDisk(restored, image)
	s.requireRebuilt(restored, d, latest)
}

// With five voters, two old disks and a leader that crashed before its own sync, the earlier answer
// could lack a committed entry that the later one has lost.
func TestAnswerFromBeforeAnotherVotersBootDoesNotCount(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	early, restarted, late := s.getReplicas(leftKey)
	d := s.getRoute(leftKey).Range
	late.Kill()
	restarted.Kill()
	restarted.Start()
	s.RunFor(settleDelay)

	evidenceRequests := s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == restarted.Address && p.To == early.Address && p.Message.GetEvidenceRequest() != nil
	})
	late.Start()
	s.RunFor(settleDelay)
	s.requireError(s.startRead(restarted, d, leftKey, 0), wire.Code_CODE_UNAVAILABLE)
	evidenceRequests.release()
	s.RunFor(settleDelay)
	s.requireSuccess(s.startRead(restarted, d, leftKey, 0))
}
