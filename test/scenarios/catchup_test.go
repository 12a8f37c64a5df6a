package scenarios

import (
	"fmt"
	"maps"
	"slices"
	"strings"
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

func TestFollowerWithApplyBacklogIsSentNoEntriesUntilItHasApplied(t *testing.T) {
	const maxUnappliedEntries = 1024
	s := newScenario(t, simulation.Options{})
	leader, follower, _ := s.getReplicas(leftKey)
	rangeID := s.getRangeID(leftKey)
	follower.Kill()
	for range maxUnappliedEntries + 100 {
		s.putValue(leftKey)
	}

	var unappliedCount, matchedIndex uint64
	s.observeRaftMessages(func(m raftMessage) bool {
		if m.RangeId == rangeID && m.isFrom(follower) {
			unappliedCount = m.UnappliedCount
			if m.hasType(raft.MsgAppendResponse) && !m.IsRejection {
				matchedIndex = max(matchedIndex, m.Index)
			}
		}
		return false
	})
	follower.Start()
	follower.Process.SetWorkDelay(simloop.Interval{Min: 600 * time.Millisecond, Max: 600 * time.Millisecond})
	s.waitUntil("the follower reports its backlog", func() bool { return unappliedCount >= maxUnappliedEntries })
	s.RunFor(10 * time.Millisecond)

	appends := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.isTo(follower) && len(m.Entries) > 0 })
	for range 10 {
		s.putValue(leftKey)
	}
	s.RunFor(200 * time.Millisecond)
	require.GreaterOrEqual(t, unappliedCount, uint64(maxUnappliedEntries))
	require.False(t, appends.hasMatched())

	follower.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	s.waitUntil("the follower has all entries", func() bool { return matchedIndex >= maxUnappliedEntries+110 })
	s.pollUntil("it has applied them", func() bool { return s.getAppliedPosition(follower, leftKey) == s.getAppliedPosition(leader, leftKey) })
	require.True(t, appends.hasMatched())
}

func TestStoreThatCatchesUpAcceptsNoOtherRangeYet(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	leader, follower, _ := s.getReplicas(rightKey)
	appends := s.holdAppends(leftKey, follower)
	for range 200 {
		s.putValue(leftKey)
	}
	appends.stop()
	s.RunFor(400 * time.Millisecond)
	s.requireSuccess(s.startReconfiguration(s.getRoute(rightKey), &wire.Reconfigure{LeaderStoreId: follower.GetID()}, callTimeout))
	s.RunFor(settleDelay)
	require.Same(t, leader, s.getLeader(rightKey))
	s.transferLeadership(s.getRoute(rightKey), follower)
}

func TestLeaderSendsTheMissedEntriesOfManyRangesInSmallBursts(t *testing.T) {
	const rangeCount, putCount = 8, 30
	s := newScenario(t, simulation.Options{Store: store.Config{MemoryBytes: 256 << 20}})
	leader, follower, _ := s.getReplicas(leftKey)
	for index := range rangeCount {
		s.splitRange(fmt.Sprint("range", index))
	}
	s.RunFor(settleDelay)
	s.SetIsolated(follower, true)
	s.RunFor(settleDelay)
	metadata := map[string]string{"tag": strings.Repeat("x", 8000)}
	for index := range rangeCount * putCount {
		s.putObject(&zephyrv1.PutRequest{Key: fmt.Sprint("range", index%rangeCount, "/", index), UserMetadata: metadata})
	}
	bytesByTime, totalBytes := map[time.Duration]int{}, 0
	s.observeMessages(func(p *simloop.Packet) bool {
		if p.From == leader.Address && p.To == follower.Address && p.Message.GetStoreBatch().GetIsBulk() {
			bytesByTime[p.SentAt] += p.Message.SizeVT()
			totalBytes += p.Message.SizeVT()
		}
		return false
	})
	s.Heal()
	s.RunFor(time.Second)
	require.Greater(t, totalBytes, rangeCount*putCount*8000)
	require.Less(t, slices.Max(slices.Collect(maps.Values(bytesByTime))), 800<<10)
}

func TestSlowFollowerHoldsNoMoreUnappliedBytesThanItsShare(t *testing.T) {
	const logMemoryBytes, objectCount = 1 << 20, 1000
	s := newScenario(t, simulation.Options{Store: store.Config{MemoryBytes: 256 << 20, MaxLogMemoryBytes: logMemoryBytes, DisableLoadSplits: true}})
	leader, follower, _ := s.getReplicas(leftKey)
	rangeID, firstIndex := s.getRangeID(leftKey), routing.Position(s.getAppliedPosition(follower, leftKey)).Index()
	entryBytes, maxUnappliedBytes := map[uint64]int{}, 0
	s.observeRaftMessages(func(m raftMessage) bool {
		if m.RangeId == rangeID && m.isTo(follower) {
			for _, entry := range m.Entries {
				entryBytes[routing.Position(entry.Position).Index()] = len(entry.Data)
			}
		}
		return false
	})
	follower.Process.SetWorkDelay(simloop.Interval{Min: 200 * time.Millisecond, Max: 200 * time.Millisecond})
	for range objectCount / 20 {
		s.fillLargeBucket(20)
		s.RunFor(10 * time.Millisecond)
		unappliedBytes := 0
		for index := max(firstIndex, routing.Position(s.getAppliedPosition(follower, leftKey)).Index()) + 1; entryBytes[index] > 0; index++ {
			unappliedBytes += entryBytes[index]
		}
		maxUnappliedBytes = max(maxUnappliedBytes, unappliedBytes)
	}
	// The follower reports its backlog only after a sync, and the entries of that time come on top.
	require.Less(t, maxUnappliedBytes, 3*logMemoryBytes, "of 8 MB")
	follower.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	s.pollUntil("the follower has caught up", func() bool { return s.getAppliedPosition(follower, leftKey) == s.getAppliedPosition(leader, leftKey) })
}
