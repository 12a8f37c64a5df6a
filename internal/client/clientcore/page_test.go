package clientcore

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestDirectoryIsListedAtOneCacheUnlessThatIsSlow(t *testing.T) {
	f, total := newFixture(t, Config{}), 0
	countListsByCache := func(beforeList func()) map[string]int {
		for range 90 {
			beforeList()
			f.client.List(&zephyrv1.ListRequest{Bucket: "clips", Prefix: "raw/"}, 0, recordResult[wire.ListReply](f))
			total++
			f.waitForResults(total)
		}
		return f.takeCounts()
	}
	countListsByCache(func() {}) // Each cache gets a sample of its latency.
	counts := countListsByCache(func() {})
	require.Len(t, counts, 1)

	address := slices.Collect(maps.Keys(counts))[0]
	counts = countListsByCache(func() { f.client.router.getCache(address).listLatency.Record(20 * time.Millisecond) })
	require.Len(t, counts, 3)
	require.Less(t, counts[address], 60)
}
