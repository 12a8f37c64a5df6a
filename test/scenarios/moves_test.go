package scenarios

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func withSmallLogMemory(options simulation.Options) simulation.Options {
	options.Store.MaxLogMemoryBytes = 8 << 10
	return options
}

// overflowLogMemory writes more entries than withSmallLogMemory allows, and waits for the truncation.
func (s *scenario) overflowLogMemory(key string) {
	for range 160 {
		s.putValue(key)
	}
	s.RunFor(time.Second)
}

func TestQueuedReadOfRemovedReplicaIsRefused(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4, Store: store.Config{WorkerCount: 1, OpenEngine: simulation.OpenUncachedEngine}})
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	leader, removed, other := s.getReplicas(leftKey)
	d := s.getRoute(leftKey).Range

	// A slow read occupies the only worker. The second read passes its routing check and queues.
	removed.Process.SetWorkDelay(simloop.Interval{Min: time.Second, Max: time.Second})
	slow := s.startRead(removed, d, leftKey, 0)
	s.RunFor(time.Millisecond)
	removed.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	queued := s.startRead(removed, d, leftKey, 0)

	s.finishChange(s.startMove(leftKey, leader, other, s.getSpareStores(leftKey)[0]))
	s.pollUntil("the replica is stopped", func() bool { return s.inspectReplica(removed, d.RangeId) == nil })
	s.RunFor(10 * time.Millisecond)
	require.Nil(t, slow.reply)
	require.Nil(t, queued.reply)
	s.requireError(queued, wire.Code_CODE_RANGE_MISMATCH)
}

func TestSnapshotsFromBeforeAndAfterMergeLeaveOneOwner(t *testing.T) {
	for _, isOutdatedFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("isOutdatedFirst=", isOutdatedFirst), func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 4})
			s.splitRange(splitKey)
			s.putValue(rightKey)
			leader, follower, _ := s.getReplicas(rightKey)
			spare, rightID := s.getSpareStores(rightKey)[0], s.getRangeID(rightKey)
			targets := []*node{leader, follower, spare}

			// A move of the right range times out with its snapshot in transit.
			outdated := s.holdSnapshotChunks(spare)
			placement := &wire.Reconfigure{Stores: getMembers(targets)}
			s.requireError(s.startReconfiguration(s.getRoute(rightKey), placement, time.Second), wire.Code_CODE_DEADLINE_EXCEEDED)
			require.Len(t, outdated.packets, 1)
			outdated.stop()

			s.commitMerge(s.freezeRightRange())
			latest := s.putValue(rightKey)
			current := s.holdSnapshotChunks(spare)
			move := s.startMove(leftKey, targets...)
			s.waitUntil("both snapshots are in transit", current.hasMatched)

			reply := s.observeReply(outdated.packets[0])
			if isOutdatedFirst {
				outdated.deliverHeld()
				s.pollUntil("the outdated snapshot is installed", func() bool { return s.inspectReplica(spare, rightID) != nil })
			}
			current.release()
			merged := s.finishChange(move)
			if !isOutdatedFirst {
				outdated.deliverHeld()
				s.waitUntil("the outdated snapshot is answered", reply.hasMatched)
				require.Contains(t, reply.packets[0].Message.GetError().GetMessage(), "overlaps")
			}
			require.Nil(t, s.inspectReplica(spare, rightID))
			s.requireValue(s.startRead(spare, merged, rightKey, 0), latest)
		})
	}
}

func TestOneSnapshotSufficesOverSlowLink(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4, Store: store.Config{CheckpointBytes: 1}})
	leader, follower, _ := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)[0]
	s.SetLinkDelay(leader.Address, spare.Address, 150*time.Millisecond)
	offers := s.observeSnapshotOffers(spare)

	move := s.startMove(leftKey, leader, follower, spare)
	for move.reply == nil {
		s.putValue(leftKey)
		s.RunFor(20 * time.Millisecond)
	}
	s.requireSuccess(move)
	require.Len(t, offers.packets, 1)

	// Checkpoints have truncated the log on disk beyond the snapshot's position.
	offered := offers.packets[0].Message.GetStoreRequest().GetOfferSnapshot().State
	require.Greater(t, s.readGroup(leader, leftKey).Base, routing.Position(offered.AppliedPosition))
}

func TestStalledSnapshotDoesNotPinTheLog(t *testing.T) {
	s := newScenario(t, withSmallLogMemory(simulation.Options{StoreCount: 4}))
	leader, follower, _ := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)[0]
	offers, chunks := s.observeSnapshotOffers(spare), s.holdSnapshotChunks(spare)
	move := s.startMove(leftKey, leader, follower, spare)
	s.waitUntil("the transfer has stalled", chunks.hasMatched)
	s.overflowLogMemory(leftKey)
	require.Len(t, offers.packets, 1)

	// The entries after the first snapshot are gone, so the move needs a second one.
	chunks.release()
	s.requireSuccess(move)
	require.Len(t, offers.packets, 2)
}

func TestDestroyedOutgoingVoterLetsSurvivorsElectLeader(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, remaining, outgoing := s.getReplicas(leftKey)
	incoming, rangeID := s.getSpareStores(leftKey)[0], s.getRangeID(leftKey)

	// The entry that leaves the joint configuration commits, but only the outgoing voter learns that.
	leaveIndex := uint64(math.MaxUint64)
	s.holdRaftMessages(func(m raftMessage) bool {
		for _, entry := range m.Entries {
			if d := s.decodeCommand(entry).GetChange().GetRange(); d != nil && routing.FindReplicaOnStore(d, outgoing.GetID()) == nil {
				leaveIndex = routing.Position(entry.Position).Index()
			}
		}
		return m.RangeId == rangeID && m.isFrom(leader) && !m.isTo(outgoing) && m.Commit >= leaveIndex && len(m.Entries) == 0
	})
	s.requireSuccess(s.startMove(leftKey, leader, remaining, incoming))
	s.pollUntil("the outgoing voter is destroyed", func() bool { return s.inspectReplica(outgoing, rangeID) == nil })
	for _, survivor := range []*node{remaining, incoming} {
		require.NotNil(t, routing.FindReplicaOnStore(s.inspectReplica(survivor, rangeID).Range, outgoing.GetID()))
	}

	// Of the old configuration only one voter is left, and the survivors still need two.
	answers := s.observeRaftMessages(func(m raftMessage) bool { return m.isFrom(outgoing) && m.IsDestroyed })
	leader.Kill()
	s.putValue(leftKey)
	require.True(t, slices.ContainsFunc(answers.raftMessages, func(m raftMessage) bool { return m.hasType(raft.MsgVoteResponse) }))
}

func TestRecoverRebuildsRangeFromLastReplica(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 5})
	founders, lost := s.GetNodes(1, simulation.RoleStore)[:3], s.getSpareStores(leftKey)
	survivor := s.getLeader(leftKey)
	old := s.finishChange(s.startMove(leftKey, survivor, lost[0], lost[1]))
	latest := s.putValue(leftKey)
	s.getValue(leftKey)
	oldVersion := s.inspectReplica(survivor, old.RangeId).LastVersion
	startRecovery := func() *pendingCall {
		recovery := &wire.Recover{Stores: getMembers(founders), Witnesses: old.Witnesses}
		return s.startStoreRequest(survivor, &wire.StoreRequest{RangeId: old.RangeId, Operation: &wire.StoreRequest_Recover{Recover: recovery}}, callTimeout)
	}
	s.requireError(startRecovery(), wire.Code_CODE_FAILED_PRECONDITION)

	for _, store := range lost {
		store.Destroy()
	}
	s.RunFor(5 * time.Second)
	require.NotNil(t, s.attemptWrite(s.writer, s.newWrite(rightKey)))
	recovered := s.requireSuccess(startRecovery()).GetRoute().Range
	require.NotEqual(t, old.RangeId, recovered.RangeId)

	// The reply implies durability, although no log entry describes the recovery.
	survivor.CutPower()
	require.Greater(t, s.readState(survivor.SaveDisk(), recovered.RangeId).GetLastVersion(), oldVersion+1<<32)
	survivor.Start()
	require.Equal(t, latest, s.getValue(leftKey))
	latest = s.putValue(leftKey)
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestRecoverWaitsForSurvivingLeaderToStepDown(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 5})
	founders, lost := s.GetNodes(1, simulation.RoleStore)[:3], s.getSpareStores(leftKey)
	survivor := s.getLeader(leftKey)
	old := s.finishChange(s.startMove(leftKey, survivor, lost[0], lost[1]))
	latest := s.putValue(leftKey)
	for _, store := range lost {
		store.Destroy()
	}
	s.RunFor(time.Second) // longer than failure detection, and shorter than Raft's quorum check

	recovery := &wire.Recover{Stores: getMembers(founders), Witnesses: old.Witnesses}
	request := &wire.StoreRequest{RangeId: old.RangeId, Operation: &wire.StoreRequest_Recover{Recover: recovery}}
	call := s.startStoreRequest(survivor, request, callTimeout)
	s.RunFor(50 * time.Millisecond)
	require.Nil(t, call.reply, "the survivor has already stepped down, or has refused")
	s.requireSuccess(call)
	require.Equal(t, latest, s.getValue(leftKey))
}

// A view that is created while another snapshot replaces the sender's replica may lack all keys. The
// simulation has no such interleaving, so this test stops the replica by a removal.
func TestReplicaThatStopsBeforeItsViewExistsOffersNoSnapshot(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, first, second := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)[0]
	notices := s.holdRaftMessages(func(m raftMessage) bool { return m.IsMissing && m.isTo(leader) })
	offers := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == leader.Address && p.Message.GetStoreRequest().GetOfferSnapshot() != nil
	})
	s.startMove(leftKey, first, second, spare)
	s.waitUntil("the learner is reported missing", notices.hasMatched)
	s.RunFor(200 * time.Millisecond)

	s.hideSyncLatencies()
	leader.Process.SetWorkDelay(simloop.Interval{Min: 500 * time.Millisecond, Max: 500 * time.Millisecond})
	notices.stop()
	missing := s.observeRaftMessages(func(m raftMessage) bool { return m.IsMissing && m.isTo(leader) })
	s.waitUntil("the leader starts a snapshot", missing.hasMatched)
	s.RunFor(10 * time.Millisecond)
	leader.Process.SetWorkDelay(simloop.Interval{Min: 20 * time.Second, Max: 20 * time.Second})
	evidence := s.getRoute(leftKey).Range.CloneVT()
	evidence.Generation += 10
	evidence.Replicas = slices.DeleteFunc(evidence.Replicas, func(r *wire.Replica) bool { return r.Store.Id == leader.GetID() })
	s.requireSuccess(s.startLeaderRequest(leftKey, &wire.StoreRequest{
		Operation: &wire.StoreRequest_RemoveReplica{RemoveReplica: &wire.RemoveReplica{Evidence: evidence}},
	}))
	leader.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	s.RunFor(time.Second)
	require.False(t, offers.hasMatched())

	leader.Destroy()
	s.waitForNewLeader(leftKey, leader)
}
