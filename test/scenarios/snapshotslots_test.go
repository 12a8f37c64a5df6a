package scenarios

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/simulation"
)

// stallSnapshots makes leader send the snapshots of rangeCount new ranges to receiver, which gets none of their chunks.
func (s *scenario) stallSnapshots(leader, receiver *node, rangeCount int) (chunks *interceptor) {
	var rangeKeys []string
	for index := range rangeCount {
		rangeKeys = append(rangeKeys, fmt.Sprintf("%s%03d", splitKey, index))
		s.splitRange(rangeKeys[index])
	}
	s.RunFor(settleDelay)
	chunks = s.holdSnapshotChunks(receiver)
	appends := s.holdRaftMessages(func(m raftMessage) bool { return m.isTo(receiver) && len(m.Entries) > 0 })
	for index := range 4000 {
		s.putValue(rangeKeys[index%rangeCount])
	}

	appends.stop()
	s.RunFor(maxSkipDuration)
	require.True(s.t, chunks.hasMatched())
	require.Equal(s.t, leader, s.getLeader(leftKey))
	return chunks
}

func TestSnapshotForAQuorumDoesNotWaitForOtherTransfers(t *testing.T) {
	for name, rangeCount := range map[string]int{"all slots are taken": 6, "the queue is full": 330} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withSmallLogMemory(simulation.Options{}))
			leader, hung, lagging := s.getReplicas(leftKey)
			chunks := s.stallSnapshots(leader, hung, rangeCount)
			lagging.Kill()
			s.overflowLogMemory(leftKey)
			offers := s.observeSnapshotOffers(lagging)
			lagging.Start()
			s.RunFor(maxSkipDuration)
			require.False(t, offers.hasMatched())

			hung.Process.SetWorkStalled(true)
			chunks.release()
			s.requireWriteWithin(leftKey, maxSkipDuration)
			require.True(t, offers.hasMatched())
			hung.Process.SetWorkStalled(false)
		})
	}
}
