package scenarios

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// listAfterWrites alternates a write with a LIST that must show it, each from another start key.
// It returns the number of pages from each store's address.
func (s *scenario) listAfterWrites(listCount int) map[string]int {
	pages := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetReadResponse().GetPage() != nil })
	for index := range listCount {
		latest := s.putValue(leftKey)
		page := s.fetchPage(&zephyrv1.ListRequest{StartAfter: fmt.Sprint("a", index)})
		require.EqualValues(s.t, latest, page.Objects[0].Size)
	}
	pageCounts := map[string]int{}
	for _, packet := range pages.packets {
		pageCounts[packet.From]++
	}
	return pageCounts
}

func TestScansSpreadOverReplicasWithoutWaitingForHeartbeats(t *testing.T) {
	const listCount = 150
	s := newScenario(t, simulation.Options{})
	// A follower then learns of the last commit only from an append.
	s.observeRaftMessages(func(m raftMessage) bool {
		if m.RangeId == s.getRangeID(leftKey) && !m.hasType(raft.MsgAppend) {
			m.Commit, m.IsQuiescing = 0, false
		}
		return false
	})
	pageCounts := s.listAfterWrites(listCount)
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		require.Greater(t, pageCounts[store.Address], listCount/5, store.Address)
	}
}

func TestTrailingFollowerLeavesScansToTheLeader(t *testing.T) {
	const listCount = 30
	s := newScenario(t, simulation.Options{})
	_, trailing, _ := s.getReplicas(leftKey)
	s.holdAppends(leftKey, trailing)
	refusals := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == trailing.Address && p.Message.GetError().GetRoutes() != nil
	})
	require.Zero(t, s.listAfterWrites(listCount)[trailing.Address])
	require.True(t, refusals.hasMatched())
}

func TestSummaryOnlyHoldsInEveryRange(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	for _, key := range []string{leftKey, rightKey} {
		s.putObject(&zephyrv1.PutRequest{
			Key: key, Size: 7, Checksum: []byte("sum"), Location: []byte("disk"), UserMetadata: map[string]string{"owner": "ada"},
		})
	}
	expected := s.fetchPage(&zephyrv1.ListRequest{})
	require.Len(t, expected.Objects, 2)
	for _, object := range expected.Objects {
		require.NotEmpty(t, object.Location)
		object.Location, object.UserMetadata = nil, nil
	}
	require.Equal(t, expected.String(), s.fetchPage(&zephyrv1.ListRequest{SummaryOnly: true}).String())
}
