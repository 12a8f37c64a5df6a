package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newLongCopy returns a scenario in which a snapshot to spare has many chunks and takes seconds.
func newLongCopy(t *testing.T) (s *scenario, spare *node) {
	s = newScenario(t, withSmallLogMemory(simulation.Options{StoreCount: 4, Store: store.Config{SnapshotChunkBytes: 1}}))
	for index := range 400 {
		s.putValue(fmt.Sprint(leftKey, index))
	}
	spare = s.getSpareStores(leftKey)[0]
	s.SetLinkDelay(s.getLeader(leftKey).Address, spare.Address, 30*time.Millisecond)
	return s, spare
}

func TestOneSnapshotSufficesWhenTheCopyOutlastsTheLog(t *testing.T) {
	s, spare := newLongCopy(t)
	leader, follower, _ := s.getReplicas(leftKey)
	offers := s.observeSnapshotOffers(spare)
	move, writeCount := s.startMove(leftKey, leader, follower, spare), 0
	for ; move.reply == nil; writeCount++ {
		s.putValue(leftKey)
		s.RunFor(20 * time.Millisecond)
	}
	s.requireSuccess(move)
	require.Greater(t, writeCount, 100, "the writes fit in the log's memory")
	require.Len(t, offers.packets, 1)
}

func TestSnapshotWithALostChunkIsNotInstalled(t *testing.T) {
	s, spare := newLongCopy(t)
	leader, follower, _ := s.getReplicas(leftKey)
	offers := s.observeSnapshotOffers(spare)
	lost := s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetStoreRequest().GetSnapshotChunk().GetIndex() == 1 })
	move := s.startMove(leftKey, leader, follower, spare)
	s.waitUntil("a chunk is lost", lost.hasMatched)
	lost.stop()
	s.requireSuccess(move)
	require.Len(t, offers.packets, 2)
}
