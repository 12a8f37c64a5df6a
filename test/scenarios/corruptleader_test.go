package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A damaged replica is repaired only once its range has all voters, which takes a snapshot that it
// cannot read.
func TestCorruptLeaderHandsOffSoThatSnapshotsSucceed(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	leader, wiped, _ := s.getReplicas(leftKey)
	for index := range 20 {
		s.putObject(&zephyrv1.PutRequest{Key: fmt.Sprint("key", index), Location: make([]byte, 1000)})
	}
	s.RunFor(settleDelay)
	id := leader.GetID()
	s.damageKey(leader, encodeKey("key7"), simulation.FlipBit(0.01))
	wiped.Wipe()
	wiped.Start()
	s.controller.stop()
	s.RunFor(settleDelay)
	require.NoError(t, s.WaitUntilConsistent())
	require.Equal(t, id, leader.GetID())
}

// The controller reads all records of its range when it starts.
func TestDamagedSystemRangeCostsNoStoreItsOtherReplicas(t *testing.T) {
	t.Parallel()
	for _, damagedCount := range []int{1, 2} {
		t.Run(fmt.Sprint("damagedCount=", damagedCount), func(t *testing.T) {
			s := newScenario(t, frequentCheckpoints)
			latest := s.putValue(leftKey)
			s.RunFor(settleDelay)
			stores, ids := s.GetNodes(1, simulation.RoleStore), s.listStoreIDs()
			systemKey, _ := keys.GetSystemSpan(1)
			for _, store := range stores[1:damagedCount] {
				s.damageKey(store, systemKey, simulation.FlipBit(0.01))
			}
			s.restartAsDamagedLeader(stores[0], systemKey)
			require.NoError(t, s.WaitUntilConsistent())
			require.Equal(t, latest, s.getValue(leftKey))
			require.Equal(t, ids, s.listStoreIDs())
		})
	}
}

// The followers' heartbeats stand in for stores that have damage in other ranges.
func TestDamagedLeaderIsRepairedWithoutAHealthySuccessor(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	for index := range 20 {
		s.putObject(&zephyrv1.PutRequest{Key: fmt.Sprint("key", index), Location: make([]byte, 1000)})
	}
	s.RunFor(settleDelay)
	leader, ids := s.getLeader(leftKey), s.listStoreIDs()
	s.observeMessages(func(p *simloop.Packet) bool {
		if heartbeat := p.Message.GetStoreBatch().GetHeartbeat(); heartbeat != nil && p.To == leader.Address {
			heartbeat.IsDegraded = true
		}
		return false
	})
	s.restartAsDamagedLeader(leader, encodeKey("key7"))
	require.NoError(t, s.WaitUntilConsistent())
	require.Equal(t, ids, s.listStoreIDs())
}

// restartAsDamagedLeader restarts all stores, which empties their memory, and lets only leader campaign.
func (s *scenario) restartAsDamagedLeader(leader *node, storageKey []byte) {
	cutPower(s.GetNodes(1, simulation.RoleStore))
	s.damageKey(leader, storageKey, simulation.FlipBit(0.01))
	// If leader won another range first, it could find the damage there, and repair this one as a follower.
	rangeID, hasWon := s.Ranges.Find(storageKey).Range.RangeId, false
	campaigns := s.holdRaftMessages(func(m raftMessage) bool {
		hasWon = hasWon || m.RangeId == rangeID && m.isFrom(leader) && m.hasType(raft.MsgAppend)
		return m.hasType(raft.MsgPreVote) && (!m.isFrom(leader) || m.RangeId != rangeID && !hasWon)
	})
	s.StartAll()
	s.RunFor(time.Second)
	require.Equal(s.t, leader.GetID(), s.Ranges.Find(storageKey).LeaderStoreId)
	campaigns.stop()
}

func (s *scenario) listStoreIDs() (ids []uint32) {
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		ids = append(ids, store.GetID())
	}
	return ids
}
