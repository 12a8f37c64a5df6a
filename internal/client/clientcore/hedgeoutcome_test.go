package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// The first attempt of a put waits in a paused cache until its hedge has been answered. Later attempts get the last reply again.
func TestHedgedWriteIsReportedAsRefusedOnlyIfEveryCopyWas(t *testing.T) {
	type answer struct {
		code              wire.Code
		needsLaterVersion bool
	}
	success, shed := answer{}, answer{code: wire.Code_CODE_RESOURCE_EXHAUSTED}
	unknown, gated := answer{code: wire.Code_CODE_UNAVAILABLE}, answer{wire.Code_CODE_INVALID_ARGUMENT, true}
	for name, c := range map[string]struct{ hedge, first, expected answer }{
		"both need a later version":        {gated, gated, gated},
		"the first has seen the version":   {gated, success, success},
		"the first is applied":             {shed, success, success},
		"an unknown outcome and a gate":    {unknown, gated, unknown},
		"an unknown outcome and a refusal": {unknown, shed, unknown},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{})
			f.runLoad(60, time.Millisecond, func(index int) { f.startPut(index, 0) })
			f.waitForResults(60)
			f.takeCounts()
			f.startPut(0, 0)
			f.waitForResults(61)
			firstCache := f.caches[f.received[0].cache]
			f.takeCounts()

			current := c.hedge
			f.respond = func(string) *wire.Message {
				if current == success {
					return nil
				}
				reply := rpc.NewError(current.code, "scripted")
				reply.GetError().NeedsLaterVersion = current.needsLaterVersion
				return reply
			}
			firstCache.Pause()
			f.startPut(0, 0)
			f.waitUntil(func() bool { return len(f.received) > 0 })
			f.world.RunFor(time.Millisecond)
			current = c.first
			firstCache.Resume()
			f.waitForResults(62)
			if c.expected == success {
				require.Empty(t, f.failures)
			} else {
				require.Len(t, f.failures, 1)
				require.Equal(t, c.expected.code, f.failures[0].Code, f.failures[0].Message)
			}
		})
	}
}
