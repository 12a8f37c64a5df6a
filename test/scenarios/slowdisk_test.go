package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

const fastDiskLatency = time.Millisecond

func setDiskLatency(store *node, latency time.Duration) {
	store.Process.SetWorkDelay(simloop.Interval{Min: latency, Max: latency})
}

// measureWrites writes for duration, and returns the longest latency.
func (s *scenario) measureWrites(duration time.Duration) (maxLatency time.Duration) {
	for deadline := s.Now() + duration; s.Now() < deadline; s.RunFor(10 * time.Millisecond) {
		startedAt := s.Now()
		s.putValue(leftKey)
		maxLatency = max(maxLatency, s.Now()-startedAt)
	}
	return maxLatency
}

func (s *scenario) listStoreFaults() []string {
	request := &wire.Control{Cell: 1, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}
	controller := s.FindNode(s.Ranges.FindByID(2).LeaderStoreId)
	reply := s.requireSuccess(s.startCall(controller, &wire.Message{Body: &wire.Message_Control{Control: request}}, time.Second))
	return reply.GetControlResponse().GetGetStatus().Cells[0].StoreFaults
}

func TestLeaderWithSlowDiskHandsOffItsRanges(t *testing.T) {
	for _, latency := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			leader := s.getLeader(leftKey)
			setDiskLatency(leader, latency)
			require.Less(t, s.measureWrites(3*time.Second), 600*time.Millisecond)
			require.Less(t, s.measureWrites(time.Second), 30*time.Millisecond)
			s.RunFor(2 * time.Second)
			faults := s.listStoreFaults()
			require.Len(t, faults, 1)
			require.Regexp(t, fmt.Sprintf(`^%s .*its disk is slow \(the last sync took \d+ ms\)`, leader.Name), faults[0])
			s.requireHandOff(leader, func() { setDiskLatency(leader, fastDiskLatency) })
			require.Empty(t, s.listStoreFaults())
		})
	}
}

func TestLeadersStayIfAllDisksAreSlow(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	before := s.getRoute(leftKey)
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		setDiskLatency(store, 400*time.Millisecond)
	}
	s.measureWrites(recoveryDelay)
	require.Equal(t, before.Term, s.getRoute(leftKey).Term)
}

func TestStoreWithFlappingDiskIsExcludedForLongerEachTime(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	flapping := s.getLeader(leftKey)
	var previousHold time.Duration
	for range 4 {
		setDiskLatency(flapping, 500*time.Millisecond)
		require.Less(t, s.measureWrites(time.Second), 600*time.Millisecond)
		setDiskLatency(flapping, fastDiskLatency)
		repairedAt := s.Now()
		for s.getLeader(leftKey) != flapping {
			require.Less(t, s.Now()-repairedAt, time.Minute)
			s.requireSuccess(s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{LeaderStoreId: flapping.GetID()}, callTimeout))
			s.RunFor(500 * time.Millisecond)
		}
		require.Greater(t, s.Now()-repairedAt, previousHold*3/2)
		previousHold = s.Now() - repairedAt
	}
}

// hideSyncLatencies makes a leader with a slow disk keep its ranges, as among stores of version 4.
func (s *scenario) hideSyncLatencies() {
	s.observeMessages(func(packet *simloop.Packet) bool {
		if heartbeat := packet.Message.GetStoreBatch().GetHeartbeat(); heartbeat != nil {
			heartbeat.SyncLatencyNanoseconds = nil
		}
		return false
	})
}
