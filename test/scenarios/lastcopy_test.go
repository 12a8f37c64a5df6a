package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func (s *scenario) queryEvidence(store *node, rangeID uint64) []*wire.ReplicaEvidence {
	query := &wire.Message{Body: &wire.Message_EvidenceRequest{EvidenceRequest: &wire.EvidenceRequest{RangeIds: []uint64{rangeID}}}}
	return s.requireSuccess(s.startCall(store, query, time.Second)).GetEvidenceResponse().Replicas
}

// One follower acknowledges a split and misses its commit. The other gets the parent by a snapshot.
// The leader then loses the only replica of the child.
func TestUnappliedSplitOutlastsItsParentReplica(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		t.Run(fmt.Sprint("isRemoved=", isRemoved), func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 4, Store: store.Config{MaxLogMemoryBytes: 1}})
			leader, acknowledger, lagging := s.getReplicas(leftKey)
			parentID, latest := s.getRangeID(leftKey), s.putValue(rightKey)
			s.RunFor(settleDelay)
			appends := s.holdAppends(leftKey, lagging)
			s.holdMessages(func(p *simloop.Packet) bool {
				return p.From != acknowledger.Address && p.Message.GetStoreRequest().GetOfferSnapshot().GetState().GetRange().GetRangeId() > parentID
			})
			commitIndex := s.readGroup(leader, leftKey).Commit
			commits := s.holdRaftMessages(func(m raftMessage) bool {
				return m.RangeId == parentID && m.isTo(acknowledger) && m.Commit > commitIndex
			})
			parent := s.finishChange(s.startSplit(splitKey))
			acknowledger.Kill()
			commits.stop()
			s.RunFor(600 * time.Millisecond) // The leader truncates its log.
			appends.stop()
			s.putValue(leftKey)
			s.RunFor(settleDelay)
			require.Nil(t, s.inspectReplica(lagging, parent.NextRangeId))
			s.splitRange(leftKey + "2") // The child is no longer the parent's neighbour.
			if isRemoved {
				s.finishChange(s.startMove(leftKey, leader, lagging, s.getSpareStores(leftKey)[0]))
			}
			s.RunFor(settleDelay)

			leader.Wipe()
			s.StartAll()
			require.Equal(t, latest, s.getValue(rightKey))
		})
	}
}

// The follower could never create the child, so the leader would have its only copy.
func TestReplicaWithoutImportedFilesAcknowledgesNoSplit(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, staged, unstaged := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, unstaged.Address, true)
	chunks := s.holdSnapshotChunks(unstaged)
	s.waitForImport(s.startImport(asFiles))
	staged.Kill()
	split := s.startSplit(splitKey)
	s.RunFor(settleDelay)
	require.Nil(t, split.reply)
	chunks.release()
	s.finishChange(split)
	s.putValue(rightKey)
}

// loseWriteOfRemovedStore has the operator remove the only store that has an acknowledged write, and repairs
// the range without it. The store is down.
func (s *scenario) loseWriteOfRemovedStore(absence time.Duration) (removed *node, applied uint64) {
	removed, restored, lagging := s.getReplicas(leftKey)
	s.dropDurablePositions()
	lagging.Kill()
	image := restored.SaveDisk()
	s.applyWrites(leftKey, []*wire.Write{{Key: encodeKey("lost")}})
	s.RunFor(settleDelay)
	id, applied := removed.GetID(), s.getAppliedPosition(removed, leftKey)

	removed.Kill()
	s.restartWithDisk(restored, image)
	lagging.Start()
	s.RunFor(time.Second)
	s.DeclareLost(id)
	s.controller.stop()
	s.RunFor(absence)
	require.False(s.t, s.isMember(leftKey, removed))
	return removed, applied
}

func TestReplacedStoreKeepsCommittedEntriesThatItsRangeLost(t *testing.T) {
	for name, absence := range map[string]time.Duration{"replaced": time.Minute, "retired": 6 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 4})
			current, applied := s.loseWriteOfRemovedStore(absence)
			id, rangeID := current.GetID(), s.getRangeID(leftKey)

			current.Start()
			s.RunFor(20 * time.Second)
			require.Equal(t, id, current.GetID())
			require.Equal(t, applied, s.queryEvidence(current, rangeID)[0].LastPosition)
			current.Wipe()
		})
	}
}

// The former voters have no replica of the range any more, so only the controller can tell the store.
func TestReplacedStoreKeepsCommittedEntriesOfARangeThatHasMerged(t *testing.T) {
	t.Parallel()
	for name, absence := range map[string]time.Duration{"replaced": time.Minute, "retired": 6 * time.Minute} {
		for _, isSplitAgain := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",isSplitAgain=", isSplitAgain), func(t *testing.T) {
				s := newScenario(t, simulation.Options{StoreCount: 4})
				const firstKey, secondKey = "a", "b"
				s.splitRange(secondKey)
				rangeID := s.getRangeID(leftKey)
				current, applied := s.loseWriteOfRemovedStore(absence)
				id := current.GetID()
				s.pollUntil("the ranges have merged", func() bool { s.RunFor(5 * time.Second); return s.getRangeID(leftKey) == s.getRangeID(firstKey) })
				if isSplitAgain {
					s.holdMessages(s.isPlacementRequest)
					s.splitRange(firstKey)
					require.Empty(t, s.Ranges.Find(encodeKey("0")).Range.AbsorbedRanges)
					s.interceptors = nil
				}

				current.Start()
				s.RunFor(20 * time.Second)
				require.Equal(t, id, current.GetID())
				require.Equal(t, applied, s.queryEvidence(current, rangeID)[0].LastPosition)
				current.Wipe()
			})
		}
	}
}

// The first news of the range that reaches the store is a Raft message for its new learner.
func TestStoreThatIsAddedAgainKeepsCommittedEntriesThatItsRangeLost(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	removed, applied := s.loseWriteOfRemovedStore(time.Minute)
	s.holdMessages(s.isPlacementRequest)
	s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == removed.Address && p.Message.GetEvidenceRequest() != nil
	})
	removed.Start()
	s.RunFor(settleDelay)
	leader, follower, _ := s.getReplicas(leftKey)
	messages := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == s.getRangeID(leftKey) && m.isTo(removed) })
	s.startMove(leftKey, leader, follower, removed)
	s.RunFor(2 * settleDelay)
	require.NotEmpty(t, messages.raftMessages)
	require.Equal(t, applied, s.queryEvidence(removed, s.getRangeID(leftKey))[0].LastPosition)
	removed.Wipe()
}

func TestQuarantineKeepsCommittedEntriesThatTheirRangeLost(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	removed, _ := s.loseWriteOfRemovedStore(time.Minute)
	removed.Start()
	s.RunFor(20 * time.Second)
	removed.CutPower()
	directory := s.findFile(removed, "data-*")
	removed.DamageFile(s.findFile(removed, "IDENTITY"), simulation.LoseFile)
	removed.Start()
	require.NoError(t, s.WaitUntilConsistent())
	s.RunFor(time.Minute)
	names, err := removed.SaveDisk().List(directory + ".quarantined")
	require.NoError(t, err)
	require.Subset(t, names, []string{"log", "state"})

	query := &wire.Control{Cell: 1, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}
	controller := s.FindNode(s.Ranges.FindByID(2).LeaderStoreId)
	reply := s.requireSuccess(s.startCall(controller, &wire.Message{Body: &wire.Message_Control{Control: query}}, time.Second))
	faults := reply.GetControlResponse().GetGetStatus().Cells[0].StoreFaults
	require.Len(t, faults, 1)
	require.Contains(t, faults[0], removed.Name+" has committed writes that their range has lost")
}

// With a committed change of members that it cannot apply, the follower could not campaign. The other one has
// the shorter log, and no state to send.
func TestReplicaWithoutImportedFilesBlocksNoElection(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, lagging, unstaged := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, unstaged.Address, true)
	chunks, appends := s.holdSnapshotChunks(unstaged), s.holdAppends(leftKey, lagging)
	s.waitForImport(s.startImport(asFiles))
	s.RunFor(settleDelay)
	learner := s.getSpareStores(leftKey)[0]
	learnerChunks := s.holdSnapshotChunks(learner)
	s.startMove(leftKey, leader, lagging, learner)
	s.RunFor(settleDelay)
	leader.Kill()
	chunks.stop()
	learnerChunks.stop()
	appends.stop()
	s.putValue(leftKey)
}

// The replica without the files gets no snapshot, as on a full disk.
func TestReplicaWithoutImportedFilesBlocksNoRepair(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, lost, unstaged := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, unstaged.Address, true)
	s.holdSnapshotChunks(unstaged)
	s.waitForImport(s.startImport(asFiles))
	s.RunFor(settleDelay)
	lost.Kill()
	s.finishChange(s.startMove(leftKey, leader, unstaged, s.getSpareStores(leftKey)[0]))
	s.putValue(leftKey)
}

// The follower has committed the promotion of a learner that has not heard of it, and has the longest log.
func TestReplicaWithoutImportedFilesGetsTheStateOfANewVoter(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, lagging, unstaged := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, unstaged.Address, true)
	s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == leader.Address && p.To == unstaged.Address && p.Message.GetStoreRequest().GetOfferSnapshot() != nil
	})
	appends := s.holdAppends(leftKey, lagging)
	s.waitForImport(s.startImport(asFiles))
	s.RunFor(settleDelay)
	learner, rangeID := s.getSpareStores(leftKey)[0], s.getRangeID(leftKey)
	s.holdRaftMessages(func(m raftMessage) bool { return m.isFrom(leader) && m.isTo(learner) && len(m.Entries) > 0 })
	offers := s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == learner.Address && p.Message.GetStoreRequest().GetOfferSnapshot() != nil
	})
	s.finishChange(s.startMove(leftKey, leader, unstaged, learner))
	s.RunFor(settleDelay)
	require.NotNil(t, s.inspectReplica(learner, rangeID))
	leader.Kill()
	appends.stop()
	offers.release()
	s.pollUntil("the follower has a snapshot", func() bool {
		state := s.inspectReplica(unstaged, rangeID)
		return state != nil && routing.FindReplicaOnStore(state.Range, learner.GetID()) != nil
	})
	s.putValue(leftKey)
}

// The leader that has skipped a voter may restart before the range changes for another reason.
func TestSkipReachesTheDescriptorAtOnce(t *testing.T) {
	for _, restartsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsFirst=", restartsFirst), func(t *testing.T) {
			s := newScenario(t, simulation.Options{Store: store.Config{AbsenceDelay: time.Hour}})
			silent, first, second := s.getReplicas(leftKey)
			id, rangeID, term := silent.GetID(), s.getRangeID(leftKey), s.getRoute(leftKey).Term
			silent.Kill()
			restartNodes(first, second)
			commits := s.observeRaftMessages(func(m raftMessage) bool {
				position := routing.Position(m.Position)
				return m.RangeId == rangeID && m.hasType(raft.MsgAppend) && position.Term() > term && m.Commit == position.Index()
			})
			s.DeclareLost(id)
			s.waitUntil("the first entry of the next leader commits", commits.hasMatched)
			if restartsFirst {
				silent.Start()
				restartNodes(first, second)
			}
			s.pollUntil("the descriptor has the skip", func() bool {
				return slices.Contains(s.getRoute(leftKey).Range.SkipPositions, commits.raftMessages[0].Position)
			})
		})
	}
}
