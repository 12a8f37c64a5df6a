package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/test/simulation"
)

// runWithAndWithoutTrigger runs test as two subtests, because a test can have only one scenario. Each test ends by
// requiring that its symptom equals hasTrigger. Once the bug is fixed, that becomes require.False of the symptom.
func runWithAndWithoutTrigger(t *testing.T, test func(t *testing.T, hasTrigger bool)) {
	t.Run("control", func(t *testing.T) { test(t, false) })
	t.Run("trigger", func(t *testing.T) { test(t, true) })
}

// The link between the stores is the limit that all ranges share. See journal/bugs/flood-gets-share-per-range.md.
func TestFloodOverManyRangesFailsNoQuietAccountOnSlowLinks(t *testing.T) {
	const bytesPerSecond = 1 << 20
	for _, rangeCount := range []int{1, 24, 80} {
		t.Run(fmt.Sprint(rangeCount, " ranges"), func(t *testing.T) {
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
			flood := newTenant("flood", func(index int) string { return fmt.Sprintf("%02d", index%rangeCount) })
			capacity := s.measureCapacity(flood, 6)
			flood.rate, quiet.rate = 3*capacity, capacity/6
			s.runTenants(time.Second, flood, quiet)
			s.runTenants(4*time.Second, flood, quiet)
			t.Logf("the quiet account had %d successes and %d failures, and the flood %d successes", quiet.successCount, quiet.failureCount, flood.successCount)
			require.Positive(t, flood.failureCount)
			require.Zero(t, quiet.failureCount, "%v", quiet.lastFailure)
			require.Greater(t, float64(flood.successCount+quiet.successCount), 4*capacity*0.6)
		})
	}
}
