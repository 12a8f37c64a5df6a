package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// These faults last, and stay below the second from which a disk counts as stalled.

func setDiskDelay(delay time.Duration, stores ...*node) {
	for _, store := range stores {
		store.Process.SetWorkDelay(simloop.Interval{Min: delay, Max: delay})
	}
}

func TestSlowPositionHoldersCauseNoFurtherElection(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond} {
		for _, isOneHolderSlow := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, ",isOneHolderSlow=", isOneHolderSlow), func(t *testing.T) {
				s := newScenario(t, simulation.Options{StoreCount: 6})
				s.putValue(leftKey)
				leader, spare := s.getLeader(leftKey), s.getSpareStores(leftKey)
				slow := s.GetNodes(1, simulation.RoleStore)
				if isOneHolderSlow {
					slow = spare[:1]
					spare[1].CutPower()
				}
				setDiskDelay(delay, slow...)
				defer setDiskDelay(time.Millisecond, slow...)
				s.RunFor(3 * time.Second)
				leader.CutPower()
				s.writer.Timeout = 10 * time.Second
				s.RunFor(15 * time.Second)
				term := s.getRoute(leftKey).Term
				for range 3 {
					require.Nil(t, s.attemptWrite(s.writer, s.newWrite(leftKey)))
				}
				require.Equal(t, term, s.getRoute(leftKey).Term)
			})
		}
	}
}

func TestDeadLearnerBlocksNoElectionOfAllVoters(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6})
	leader, first, second := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)
	s.holdSnapshotChunks(spare[0])
	s.startMove(leftKey, leader, first, spare[0])
	s.waitUntil("the range has a learner", func() bool { return s.isMember(leftKey, spare[0]) })
	s.RunFor(settleDelay)
	term := s.getRoute(leftKey).Term
	cutPower(s.GetNodes(1, simulation.RoleStore))
	campaigns := s.holdRaftMessages(func(raftMessage) bool { return true })
	for _, store := range []*node{leader, first, second} {
		store.Start()
	}
	s.RunFor(3 * time.Second) // The stores find their holders silent.
	campaigns.stop()
	s.waitUntil("the range has a new leader", func() bool { return s.getRoute(leftKey).Term > term && s.getLeader(leftKey) != nil })
}

// The learners follow every entry at a constant distance in time, which is hundreds of entries.
func TestBusyRangeMovesToSlowerStores(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(s *scenario, leader, learner *node){
		"disk": func(_ *scenario, _, learner *node) { setDiskDelay(500*time.Millisecond, learner) },
		"link": func(s *scenario, leader, learner *node) {
			s.SetLinkDelay(leader.Address, learner.Address, 80*time.Millisecond)
		},
	} {
		for _, learnerCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ",learnerCount=", learnerCount), func(t *testing.T) {
				s := newScenario(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true})
				leader, first, second := s.getReplicas(leftKey)
				learners := s.getSpareStores(leftKey)[:learnerCount]
				for _, learner := range learners {
					slowDown(s, leader, learner)
				}
				defer setDiskDelay(time.Millisecond, learners...)
				members := getMembers(slices.Concat([]*node{leader, first, second}[:3-learnerCount], learners))
				move := s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{Stores: members}, 20*time.Second)
				for move.reply == nil {
					request := &wire.WriteRequest{RangeId: s.getRangeID(leftKey), Writes: []*wire.Write{{Key: encodeKey(rightKey), IsDelete: true}}}
					s.startCall(leader, &wire.Message{Body: &wire.Message_WriteRequest{WriteRequest: request}}, callTimeout)
					s.RunFor(2 * time.Millisecond)
				}
				s.requireSuccess(move)
			})
		}
	}
}
