package clientcore

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestClientLeavesFloodedCachesWhileEnoughOthersRemain(t *testing.T) {
	const gap, callCount = time.Millisecond, 10_000
	for name, test := range map[string]struct {
		listed, flooded, remote, crashed, slow string
		// expectedShare is that of the flooded caches together.
		expectedShare float64
	}{
		"three of six":                    {listed: "a b c e f g", flooded: "a b c"},
		"those with the replicas":         {listed: "a b c e f g", flooded: "a b c", remote: "e f g"},
		"beside a lost cache":             {listed: "a b c e f g", flooded: "a b c", remote: "e f", crashed: "g", expectedShare: 1.0 / 3},
		"beside slow caches":              {listed: "a b c e f g", flooded: "a b c", slow: "e f g", expectedShare: 1},
		"five of six":                     {listed: "a b c e f g", flooded: "a b c e f", expectedShare: 5.0 / 6},
		"one of a cell with three caches": {listed: "a b c", flooded: "a", expectedShare: 1.0 / 3},
	} {
		f, flooded := newFixture(t, Config{}), strings.Fields(test.flooded)
		for _, address := range []string{"e", "f", "g"} {
			f.startCache(address)
		}
		f.client.router.applyUpdate(&wire.RoutingUpdate{Cells: []*wire.Cell{{Id: 1, Version: 2, CacheAddresses: strings.Fields(test.listed)}}})
		for _, address := range strings.Fields(test.remote) {
			span := &wire.Span{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}
			f.client.router.remoteSpans.add(span, f.client.router.getCache(address), f.client.loop.Now())
		}
		if test.crashed != "" {
			f.caches[test.crashed].Crash(true)
		}
		for _, address := range strings.Fields(test.slow) {
			f.world.SetLinkDelay(address, "client", 2*maxLatencyExcess)
		}
		isFlooding := true
		f.respond = func(cache string) *wire.Message {
			return &wire.Message{IsStoreFlooded: isFlooding && slices.Contains(flooded, cache), Body: &wire.Message_GetReply{GetReply: &wire.GetReply{}}}
		}
		measureShare := func() (share float64) {
			startGet := func(index int) { f.startGet("clips", index) }
			f.runLoad(int(floodMemory/gap), gap, startGet)
			f.takeCounts()
			f.runLoad(callCount, gap, startGet)
			counts := f.takeCounts()
			for _, address := range flooded {
				share += float64(counts[address]) / callCount
			}
			return share
		}
		require.InDelta(t, test.expectedShare, measureShare(), 0.05, name)
		isFlooding = false
		require.Greater(t, measureShare(), 0.3, name)
		require.Empty(t, f.failures, name)
	}
}
