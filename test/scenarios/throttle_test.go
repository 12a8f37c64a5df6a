package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestLargePreviousValuesThrottleOnlyTheirAccount(t *testing.T) {
	const heavyCallerCount, maxQuietLatency = 16, 20 * time.Millisecond
	s := newScenario(t, simulation.Options{Store: store.Config{MemoryBytes: 64 << 20}})
	metadata := map[string]string{"a": strings.Repeat("x", 8000)}
	// runRound sends a Put for each heavy caller, and then one of the quiet account.
	runRound := func() (heavyLatency, quietLatency time.Duration) {
		startedAt := s.Now()
		var calls []*pendingCall
		for index := range heavyCallerCount {
			put := &zephyrv1.PutRequest{Bucket: "heavy", Key: fmt.Sprint(index), UserMetadata: metadata, ReturnPrevious: true}
			calls = append(calls, s.startCall(s.writerCache, &wire.Message{Body: &wire.Message_Put{Put: put}}, callTimeout))
		}
		s.RunFor(2 * time.Millisecond)
		quietStartedAt := s.Now()
		s.putObject(&zephyrv1.PutRequest{Key: leftKey, ReturnPrevious: true})
		quietLatency = s.Now() - quietStartedAt
		for _, call := range calls {
			s.requireSuccess(call) // a few sequential callers are delayed, not refused
		}
		return s.Now() - startedAt, quietLatency
	}
	for roundCount, throttledCount := 0, 0; throttledCount < 30; roundCount++ {
		require.Less(t, roundCount, 2000, "the heavy account is not throttled")
		heavyLatency, quietLatency := runRound()
		require.Less(t, quietLatency, maxQuietLatency)
		if heavyLatency > 2*maxQuietLatency {
			throttledCount++
		}
	}
}
