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
	"github.com/zephyrline/zephyr/test/simulation"
)

// runWithAndWithoutTrigger runs test as two subtests, because a test can have only one scenario. Each test ends by
// requiring that its symptom equals hasTrigger. Once the bug is fixed, that becomes require.False of the symptom.
func runWithAndWithoutTrigger(t *testing.T, test func(t *testing.T, hasTrigger bool)) {
	t.Run("control", func(t *testing.T) { test(t, false) })
	t.Run("trigger", func(t *testing.T) { test(t, true) })
}

// The link between the stores is the limit that all ranges share. See journal/bugs/flood-gets-share-per-range.md.
func TestKnownBugFloodOverManyRangesStarvesAQuietAccountOnSlowLinks(t *testing.T) {
	const rangeCount, bytesPerSecond = 24, 1 << 20
	runWithAndWithoutTrigger(t, func(t *testing.T, floodsAllRanges bool) {
		s := newOverloadScenario(t)
		for index := range rangeCount {
			s.splitRange(fmt.Sprintf("%02d", index))
		}
		s.splitRange("quiet")
		s.RunFor(settleDelay)
		stores := s.GetNodes(1, simulation.RoleStore)
		s.limitLinks(stores, stores, bytesPerSecond)
		newTenant := func(account string, getKey func(index int) string) *tenant {
			return &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), newRequest: func(index int) *wire.Message {
				put := &zephyrv1.PutRequest{Bucket: simulation.Bucket, Account: account, Key: getKey(index), UserMetadata: largeMetadata}
				return &wire.Message{Body: &wire.Message_Put{Put: put}}
			}}
		}
		quiet := newTenant("quiet", func(int) string { return "quiet" })
		flood := newTenant("flood", func(index int) string {
			if !floodsAllRanges {
				index = 0
			}
			return fmt.Sprintf("%02d", index%rangeCount)
		})
		capacity := s.measureCapacity(flood, 6)
		flood.rate, quiet.rate = 3*capacity, capacity/6
		s.runTenants(time.Second, flood, quiet)
		s.runTenants(2*time.Second, flood, quiet)
		t.Logf("the quiet account had %d successes and %d failures: %v", quiet.successCount, quiet.failureCount, quiet.lastFailure)
		require.Positive(t, flood.failureCount)
		require.Equal(t, floodsAllRanges, quiet.failureCount > 0)
	})
}

// floodBesideSlowFollower writes 2 MB to a range, one of whose followers receives 256 KiB per second. That is a flood of
// three times its speed, or else a load that it can follow.
func floodBesideSlowFollower(t *testing.T, isFlood bool) (s *scenario, leader, slow *node) {
	const bytesPerSecond, putCount = 256 << 10, 250
	s = newScenario(t, simulation.Options{Store: store.Config{MemoryBytes: 256 << 20, MaxLogMemoryBytes: 256 << 10, DisableLoadSplits: true}})
	leader, slow, other := s.getReplicas(leftKey)
	s.limitLinks([]*node{leader, other}, []*node{slow}, bytesPerSecond)
	random := rand.NewChaCha8([32]byte{})
	writer := &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), rate: 25, newRequest: func(index int) *wire.Message {
		put := &zephyrv1.PutRequest{Bucket: largeBucket, Key: getLargeKey(index), Location: make([]byte, 1000)}
		value := make([]byte, 3500) // Snapshots would compress repeated bytes.
		_, _ = random.Read(value)
		_, _ = random.Read(put.Location)
		put.UserMetadata = map[string]string{"a": fmt.Sprintf("%x", value)}
		return &wire.Message{Body: &wire.Message_Put{Put: put}}
	}}
	if isFlood {
		writer.rate = 100
	}
	s.runTenants(putCount*time.Second/time.Duration(writer.rate), writer)
	return s, leader, slow
}

// See journal/bugs/flood-keeps-follower-behind.md.
func TestKnownBugFloodBesideASlowFollowerProlongsTheLossOfTheLeader(t *testing.T) {
	const maxOutage = 2 * time.Second
	runWithAndWithoutTrigger(t, func(t *testing.T, isFlood bool) {
		s, leader, _ := floodBesideSlowFollower(t, isFlood)
		leader.Kill()
		killedAt := s.Now()
		s.putValue(leftKey)
		outage := s.Now() - killedAt
		t.Logf("the outage took %v", outage)
		require.Equal(t, isFlood, outage > maxOutage)
	})
}

// See journal/bugs/flood-keeps-follower-behind.md.
func TestKnownBugStatusCountsAVoterThatNeedsASnapshotAsAReplica(t *testing.T) {
	runWithAndWithoutTrigger(t, func(t *testing.T, isFlood bool) {
		s, leader, slow := floodBesideSlowFollower(t, isFlood)
		s.RunFor(settleDelay)
		isReported := s.getCellStatus(1).UnderReplicatedRangeCount > 0
		isBehind := s.getAppliedPosition(slow, leftKey) < s.getAppliedPosition(leader, leftKey)
		require.False(t, isReported && !isBehind)
		require.Equal(t, isFlood, isBehind && !isReported)
	})
}
