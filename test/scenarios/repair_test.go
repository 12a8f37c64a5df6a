package scenarios

import (
	"bytes"
	"fmt"
	"io"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/test/simulation"
)

// damageKey damages the newest table file of store that has a record of storageKey.
func (s *scenario) damageKey(store *node, storageKey []byte, damage simulation.FileDamage) {
	filePath := s.findTableWithKey(store, storageKey)
	require.NotEmpty(s.t, filePath, "no table file has %q", storageKey)
	store.DamageFile(filePath, damage)
}

// findTableWithKey returns the newest table file of store that has a record of storageKey, or "".
func (s *scenario) findTableWithKey(store *node, storageKey []byte) string {
	image := store.SaveDisk()
	for _, filePath := range slices.Backward(store.ListFiles()) {
		if _, isTable := table.ParseName(path.Base(filePath)); !isTable {
			continue
		}
		hasKey := false
		require.NoError(s.t, table.Dump(io.Discard, image, filePath, func(storedKey, _ []byte, _ bool) error {
			hasKey = hasKey || bytes.Equal(storedKey, storageKey)
			return nil
		}))
		if hasKey {
			return filePath
		}
	}
	return ""
}

// repairScenario has two ranges, and a stopped follower that has lost a file with leftKey. Its file with
// rightKey is intact.
type repairScenario struct {
	*scenario
	leader, damaged, other *node
	id                     uint32
	latest                 simulation.Value
}

func newRepairScenario(t *testing.T) *repairScenario {
	s := &repairScenario{scenario: newScenario(t, frequentCheckpoints)}
	s.splitRange(splitKey)
	s.leader, s.damaged, s.other = s.getReplicas(leftKey)
	s.id = s.damaged.GetID()
	findTable := func(key string) string { return s.findTableWithKey(s.damaged, encodeKey(key)) }
	// A compaction after every few flushes puts both keys into one file, so each attempt has another number of them.
	for attempt := 0; slices.Contains([]string{findTable(rightKey), findTable(rightKey + "2")}, findTable(leftKey)); attempt++ {
		require.Less(t, attempt, 10)
		for range attempt + 1 {
			s.putValue(rightKey)
			s.RunFor(settleDelay)
		}
		s.putValue(rightKey + "2") // Each checkpoint flushes the write before it.
		s.RunFor(settleDelay)
		s.latest = s.putValue(leftKey)
		s.RunFor(settleDelay)
		s.putValue(leftKey + "2")
		s.RunFor(settleDelay)
	}
	s.damaged.CutPower()
	require.NotEmpty(t, findTable(rightKey))
	s.damageKey(s.damaged, encodeKey(leftKey), simulation.LoseFile)
	return s
}

func TestDamagedFileRebuildsOnlyItsRange(t *testing.T) {
	s := newRepairScenario(t)
	d, offers := s.getRoute(leftKey).Range, s.observeSnapshotOffers(s.damaged)
	s.damaged.Start()
	for index := range 50 {
		s.putValue(fmt.Sprint(leftKey, index))
		s.RunFor(20 * time.Millisecond)
	}
	s.RunFor(settleDelay)
	require.Equal(t, s.id, s.damaged.GetID())
	require.Equal(t, d.Generation, s.getRoute(leftKey).Range.Generation)
	require.Len(t, offers.packets, 1)
	require.Equal(t, d.RangeId, offers.packets[0].Message.GetStoreRequest().GetOfferSnapshot().State.Range.RangeId)
	s.requireValue(s.startRead(s.damaged, d, leftKey, 0), s.latest)
}

// The leader and the damaged replica have a write that the source of the first snapshot lacks.
func TestRepairNeverMovesTheStateBack(t *testing.T) {
	for _, isLeaderAsked := range []bool{false, true} {
		t.Run(fmt.Sprint("isLeaderAsked=", isLeaderAsked), func(t *testing.T) {
			s := newRepairScenario(t)
			appends := s.holdAppends(leftKey, s.other)
			requests := s.holdRaftMessages(func(m raftMessage) bool { return m.IsMissing && (m.isTo(s.leader) != isLeaderAsked) })
			blocked := s.holdRaftMessages(func(m raftMessage) bool { return m.IsMissing })
			s.damaged.Start()
			s.latest = s.putValue(leftKey + "2")
			s.RunFor(500 * time.Millisecond)
			applied := s.getRoute(leftKey).Range
			blocked.stop()
			installs := s.observeMessages(func(p *simloop.Packet) bool {
				return p.To == s.damaged.Address && p.Message.GetStoreRequest().GetSnapshotChunk() != nil
			})
			s.RunFor(12 * time.Second)
			require.Equal(t, isLeaderAsked, installs.hasMatched())
			appends.stop()
			requests.stop()
			s.RunFor(12 * time.Second)
			require.Equal(t, s.id, s.damaged.GetID())
			s.requireValue(s.startRead(s.damaged, applied, leftKey+"2", 0), s.latest)
		})
	}
}

// Only the leader and the damaged replica have a write, which the latter has not applied when it stops.
func TestRepairKeepsAcknowledgedEntries(t *testing.T) {
	s := newRepairScenario(t)
	d, appends := s.getRoute(leftKey).Range, s.holdAppends(leftKey, s.other)
	s.observeRaftMessages(func(m raftMessage) bool {
		if m.RangeId == d.RangeId && m.isFrom(s.leader) {
			m.Commit, m.IsQuiescing = 0, false
		}
		return false
	})
	requests := s.holdRaftMessages(func(m raftMessage) bool { return m.IsMissing })
	s.damaged.Start()
	s.waitUntil("the first attempt has started", requests.hasMatched)
	latest := s.putValue(leftKey + "2")
	requestCount := len(requests.raftMessages)
	s.waitUntil("the next attempt has started", func() bool { return len(requests.raftMessages) > requestCount })

	s.leader.Kill()
	appends.stop()
	s.RunFor(5 * time.Second)
	s.requireValue(s.startRead(s.other, d, leftKey+"2", 0), latest)
}

func TestDamagedReplicaVotesWhileAnotherVoterIsDown(t *testing.T) {
	for _, isLeaderKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("isLeaderKilled=", isLeaderKilled), func(t *testing.T) {
			s := newRepairScenario(t)
			chunks := s.holdSnapshotChunks(s.damaged)
			s.damaged.Start()
			s.waitUntil("the repair has started", chunks.hasMatched)
			map[bool]*node{false: s.other, true: s.leader}[isLeaderKilled].Kill()
			killedAt := s.Now()
			s.putValue(leftKey + "2")
			require.Less(t, s.Now()-killedAt, 2*time.Second)
			require.Equal(t, s.id, s.damaged.GetID())
		})
	}
}
