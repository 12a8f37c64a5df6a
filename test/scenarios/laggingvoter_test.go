package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A slow voter receives slowVoterBytesPerSecond, which is about 30 puts of newLargeWriter.
const slowVoterBytesPerSecond, maxFailoverTime = 256 << 10, 2 * time.Second

func newSmallLogScenario(t *testing.T) *scenario {
	return newScenario(t, simulation.Options{Store: store.Config{MemoryBytes: 256 << 20, MaxLogMemoryBytes: 256 << 10, DisableLoadSplits: true}})
}

// newLargeWriter returns a tenant that puts objects of 8 KB under new keys of largeBucket.
func (s *scenario) newLargeWriter(account string, rate float64) *tenant {
	random := rand.NewChaCha8([32]byte{})
	return &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), rate: rate, newRequest: func(index int) *wire.Message {
		put := &zephyrv1.PutRequest{Bucket: largeBucket, Account: account, Key: getLargeKey(index), Location: make([]byte, 1000)}
		value := make([]byte, 3500) // Snapshots would compress repeated bytes.
		_, _ = random.Read(value)
		_, _ = random.Read(put.Location)
		put.UserMetadata = map[string]string{"a": fmt.Sprintf("%x", value)}
		return &wire.Message{Body: &wire.Message_Put{Put: put}}
	}}
}

func (s *scenario) slowDownVoter(slow *node) {
	s.limitLinks(s.GetNodes(1, simulation.RoleStore), []*node{slow}, slowVoterBytesPerSecond)
}

func (s *scenario) requireFailoverInTime(leader *node) {
	leader.Kill()
	killedAt := s.Now()
	s.putValue(leftKey)
	s.t.Logf("the outage took %v", s.Now()-killedAt)
	require.Less(s.t, s.Now()-killedAt, maxFailoverTime)
}

// See journal/bugs/flood-keeps-follower-behind.md.
func TestFloodBesideASlowFollowerDoesNotProlongTheLossOfTheLeader(t *testing.T) {
	const putCount = 250
	for _, rate := range []float64{25, 100} {
		t.Run(fmt.Sprint(rate, " puts per second"), func(t *testing.T) {
			s := newSmallLogScenario(t)
			leader, slow, _ := s.getReplicas(leftKey)
			s.slowDownVoter(slow)
			s.runTenants(putCount*time.Second/time.Duration(rate), s.newLargeWriter("", rate))
			s.requireFailoverInTime(leader)
		})
	}
}

func TestLastingFloodRunsAtTheSpeedOfASlowFollowerAndFailsNoQuietAccount(t *testing.T) {
	for _, test := range []struct{ rangeCount, accountCount int }{{1, 1}, {12, 1}, {1, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			const floodRate, floodSeconds = 120, 10
			s := newSmallLogScenario(t)
			tenants := []*tenant{s.newLargeWriter("quiet", 3)}
			for index := range test.accountCount {
				flood := s.newLargeWriter(fmt.Sprint("flood", index), float64(floodRate/test.accountCount))
				newRequest := flood.newRequest
				flood.newRequest = func(index int) *wire.Message {
					request := newRequest(index)
					request.GetPut().Bucket, request.GetPut().Key = simulation.Bucket, fmt.Sprintf("z%02d/%d", index%test.rangeCount, index)
					return request
				}
				tenants = append(tenants, flood)
			}
			for index := 1; index < test.rangeCount; index++ {
				s.splitRange(fmt.Sprintf("z%02d", index))
			}
			s.RunFor(settleDelay)
			leader, slow, _ := s.getReplicas(leftKey)
			s.slowDownVoter(slow)
			offers := s.observeSnapshotOffers(slow)

			s.runTenants(floodSeconds*time.Second, tenants...)
			require.Zero(t, tenants[0].failureCount, "%v", tenants[0].lastFailure)
			require.Positive(t, tenants[1].failureCount)
			require.Greater(t, tenants[1].successCount*test.accountCount, 20*floodSeconds)
			require.False(t, offers.hasMatched())
			require.Zero(t, s.getCellStatus(1).UnderReplicatedRangeCount)
			s.requireFailoverInTime(leader)
		})
	}
}

func TestFloodLetsAReturningFollowerCatchUp(t *testing.T) {
	s := newSmallLogScenario(t)
	leader, slow, other := s.getReplicas(leftKey)
	s.limitLinks([]*node{leader}, []*node{other}, 3*slowVoterBytesPerSecond)
	s.slowDownVoter(slow)
	slow.Kill()
	flood := s.newLargeWriter("flood", 200)
	s.runTenants(2*time.Second, flood)
	require.Greater(t, flood.successCount, 2*70, "a dead follower slows no flood")

	slow.Start()
	s.runTenants(3*time.Second, flood)
	require.Positive(t, s.getCellStatus(1).UnderReplicatedRangeCount)
	s.runTenants(12*time.Second, flood)
	require.Zero(t, s.getCellStatus(1).UnderReplicatedRangeCount)
	s.requireFailoverInTime(leader)
}

func TestSteadyLoadThatOutrunsAFollowerIsServedAndCountsAsUnderReplicated(t *testing.T) {
	for name, changeRange := range map[string]func(s *scenario){
		"same leader": func(*scenario) {},
		"new leader": func(s *scenario) {
			_, follower, _ := s.getReplicas(rightKey)
			s.transferLeadership(s.getRoute(rightKey), follower)
		},
		"split": func(s *scenario) { s.splitRange(splitKey) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSmallLogScenario(t)
			writer := s.newLargeWriter("steady", 100)
			s.runTenants(4*time.Second, writer)
			require.Zero(t, s.getCellStatus(1).UnderReplicatedRangeCount)

			changeRange(s)
			leader, _, slow := s.getReplicas(rightKey)
			s.slowDownVoter(slow)
			s.runTenants(5*time.Second, writer)
			require.Zero(t, writer.failureCount, "%v", writer.lastFailure)
			require.Greater(t, writer.successCount, 495)
			require.EqualValues(t, 1, s.getCellStatus(1).UnderReplicatedRangeCount)
			require.Equal(t, "under-replicated", s.getRangeStatus(rightKey).State)

			s.limitLinks(s.GetNodes(1, simulation.RoleStore), []*node{slow}, 0)
			s.pollUntil("the follower has caught up", func() bool { return s.getAppliedPosition(slow, rightKey) == s.getAppliedPosition(leader, rightKey) })
			s.RunFor(settleDelay)
			require.Zero(t, s.getCellStatus(1).UnderReplicatedRangeCount)
		})
	}
}

func TestStatusCountsAVoterThatLacksAnOldEntryAsUnderReplicated(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, lagging, _ := s.getReplicas(leftKey)
	appends := s.holdAppends(leftKey, lagging)
	s.putValue(leftKey)
	s.RunFor(900 * time.Millisecond)
	require.Zero(t, s.getCellStatus(1).UnderReplicatedRangeCount)
	s.RunFor(2 * time.Second)
	require.EqualValues(t, 1, s.getCellStatus(1).UnderReplicatedRangeCount)

	appends.release()
	s.RunFor(settleDelay)
	require.Zero(t, s.getCellStatus(1).UnderReplicatedRangeCount)
}

// The follower's throughput suffices, so its latency must cost a new load nothing once it is known.
func TestFollowerWithSlowSyncsLimitsNoAccount(t *testing.T) {
	for _, syncDelay := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{Store: store.Config{MemoryBytes: 256 << 20, DisableLoadSplits: true}})
			_, slow, _ := s.getReplicas(leftKey)
			slow.Process.SetWorkDelay(simloop.Interval{Min: syncDelay, Max: syncDelay})
			defer slow.Process.SetWorkDelay(simloop.DefaultWorkDelay)
			writer := s.newLargeWriter("new", 250)
			s.runTenants(3*time.Second, writer)
			s.runTenants(2*time.Second, writer)
			require.Zero(t, writer.failureCount, "%v", writer.lastFailure)
			require.Greater(t, writer.successCount, 490)
		})
	}
}
