package scenarios

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A store acknowledges entries in place of a destroyed outgoing voter, and a crash brings that voter back without them.
func TestReturnOfADestroyedVoterIsNoRollback(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, remaining, outgoing := s.getReplicas(leftKey)
	incoming, rangeID, outgoingID := s.getSpareStores(leftKey)[0], s.getRangeID(leftKey), outgoing.GetID()

	// Nobody learns that the end of the joint configuration is committed. The outgoing voter gets a notice of its removal.
	leaveIndex := uint64(math.MaxUint64)
	s.holdRaftMessages(func(m raftMessage) bool {
		for _, entry := range m.Entries {
			if d := s.decodeCommand(entry).GetChange().GetRange(); d != nil && routing.FindReplicaOnStore(d, outgoingID) == nil {
				leaveIndex = routing.Position(entry.Position).Index()
			}
		}
		return m.RangeId == rangeID && m.isFrom(leader) && m.Commit >= leaveIndex && len(m.Entries) == 0
	})
	s.requireSuccess(s.startMove(leftKey, leader, remaining, incoming))
	s.pollUntil("the outgoing voter is destroyed", func() bool { return s.inspectReplica(outgoing, rangeID) == nil })

	// The next leader commits its first entry, and its disk is too slow to apply the end of the joint configuration.
	commits := s.observeRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && !m.isFrom(leader) && m.hasType(raft.MsgAppend) && m.Commit > leaveIndex
	})
	acknowledgements := s.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && !m.isTo(leader) && !m.IsDestroyed && m.hasType(raft.MsgAppendResponse)
	})
	leader.Kill()
	s.waitUntil("a survivor leads", acknowledgements.hasMatched)
	s.RunFor(20 * time.Millisecond)
	successor := remaining
	if acknowledgements.raftMessages[0].isTo(incoming) {
		successor = incoming
	}
	successor.Process.SetWorkStalled(true)
	acknowledgements.stop()
	s.waitUntil("the entry commits", commits.hasMatched)

	heartbeats := s.observeRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.isTo(outgoing) && m.hasType(raft.MsgHeartbeat)
	})
	restartNodes(outgoing)
	require.NotNil(t, s.inspectReplica(outgoing, rangeID))
	s.RunFor(700 * time.Millisecond)
	require.NoError(t, s.Err())
	require.True(t, heartbeats.hasMatched())
	require.Equal(t, outgoingID, outgoing.GetID())
	successor.Process.SetWorkStalled(false)
}
