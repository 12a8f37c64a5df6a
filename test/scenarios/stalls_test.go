package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The store refuses the snapshots of the children until it has that of their parent.
func TestRefusedSnapshotsDelayNoOthers(t *testing.T) {
	const childCount = 200
	s := newScenario(t, simulation.Options{Store: store.Config{MaxLogMemoryBytes: 1}})
	_, lagging, _ := s.getReplicas(leftKey)
	parentID := s.getRangeID(leftKey)
	lagging.Kill()
	split := &wire.Split{}
	for index := range childCount {
		split.Keys = append(split.Keys, encodeKey(fmt.Sprintf("m%03d", index)))
	}
	s.finishChange(s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Split{Split: split}}))
	s.RunFor(2 * time.Second)
	appends, offers := s.holdAppends(leftKey, lagging), s.observeSnapshotOffers(lagging)
	lagging.Start()
	s.waitUntil("a child is offered", offers.hasMatched)
	s.RunFor(500 * time.Millisecond)
	appends.stop()
	startedAt := s.Now()
	s.pollUntil("the parent is replaced", func() bool { return s.inspectReplica(lagging, parentID).GetRange().GetNextRangeId() != 0 })
	require.Less(t, s.Now()-startedAt, time.Second)
}

// A follower learns of a commit with the leader's next message. Until then only the leader can serve that key.
func TestPausedLeaderDelaysOnlyReadsOfItsLastWrites(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	settled := s.putValue(rightKey)
	s.getValue(leftKey)
	s.RunFor(settleDelay)
	latest, leader := s.putValue(leftKey), s.getLeader(leftKey)
	leader.Process.Pause()
	startedAt := s.Now()
	require.Equal(t, settled, s.getValue(rightKey))
	require.Less(t, s.Now()-startedAt, 100*time.Millisecond)
	require.Same(t, leader, s.getLeader(leftKey))
	require.Equal(t, latest, s.getValue(leftKey))
	require.Greater(t, s.Now()-startedAt, 100*time.Millisecond, "the read needs the next leader")
	leader.Process.Resume()
}

// keepWriting calls disturb repeatedly for duration, beside a write after each call.
func (s *scenario) keepWriting(duration time.Duration, disturb func()) {
	for deadline := s.Now() + duration; s.Now() < deadline; {
		s.startWrite(s.writer, s.newWrite(leftKey))
		disturb()
	}
}

func TestLeaderThatRunsATenthOfTheTimeHandsOff(t *testing.T) {
	for _, pause := range []time.Duration{90 * time.Millisecond, 180 * time.Millisecond, 270 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			leader := s.getLeader(leftKey)
			s.keepWriting(20*time.Second, func() {
				leader.Process.Pause()
				s.RunFor(pause)
				leader.Process.Resume()
				s.RunFor(pause / 9)
			})
			require.NotSame(t, leader, s.getLeader(leftKey))
		})
	}
}

func TestLeaderWithLongPausesHandsOffOnlyIfTheyTakeMostOfTheTime(t *testing.T) {
	for runningTime, handsOff := range map[time.Duration]bool{100 * time.Millisecond: true, 220 * time.Millisecond: true, 600 * time.Millisecond: false} {
		t.Run(runningTime.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			leader := s.getLeader(leftKey)
			pause := 150 * time.Millisecond // It grows slowly enough for the failure timeout to adapt.
			s.keepWriting(30*time.Second, func() {
				pause = min(pause+50*time.Millisecond, 400*time.Millisecond)
				leader.Process.Pause()
				s.RunFor(pause)
				leader.Process.Resume()
				s.RunFor(runningTime)
			})
			require.Equal(t, handsOff, leader != s.getLeader(leftKey))
		})
	}
}

func TestStoreThatIsPausedForTwoOfThreeSecondsAcceptsNoLeadership(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, paused, _ := s.getReplicas(leftKey)
	for range 6 {
		paused.Process.Pause()
		s.RunFor(2 * time.Second)
		paused.Process.Resume()
		s.RunFor(time.Second)
	}
	s.requireSuccess(s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{LeaderStoreId: paused.GetID()}, callTimeout))
	s.RunFor(settleDelay)
	require.Same(t, leader, s.getLeader(leftKey))
}

// TCP turns the loss of packets into delays of some messages.
func TestLeaderWithIntermittentDelaysHandsOff(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader := s.getLeader(leftKey)
	s.keepWriting(20*time.Second, func() {
		s.setNodeDelay(leader, 200*time.Millisecond)
		s.RunFor(50 * time.Millisecond)
		s.setNodeDelay(leader, 0)
		s.RunFor(550 * time.Millisecond)
	})
	require.NotSame(t, leader, s.getLeader(leftKey))
}
