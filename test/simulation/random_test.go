package simulation

import (
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount      = flag.Uint64("seeds", 40, "number of seeds of TestRandomFaults")
	workerCount    = flag.Int("workers", runtime.GOMAXPROCS(0), "number of seeds that run at once")
	maxFailures    = flag.Int64("max-failures", 10, "number of failed seeds at which TestRandomFaults stops")
	printsLog      = flag.Bool("log", false, "print the logs of all nodes, with the faults and client operations")
	printsMessages = flag.Bool("log-messages", false, "like -log, and also print every message")
)

func TestMain(m *testing.M) {
	// A seed has a live heap of a few megabytes and allocates many times that.
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(4 << 30) // Without it, the heap of a run grows with its number of seeds.
	m.Run()
}

func getLogOptions() LogOptions {
	if !*printsLog && !*printsMessages {
		return LogOptions{}
	}
	return LogOptions{Writer: os.Stdout, IncludesMessages: *printsMessages}
}

func TestRandomFaults(t *testing.T) { runSeeds(t, *seedCount, RunSeed) }

func TestRandomFaultsWithPositionHolders(t *testing.T) {
	runSeeds(t, max(1, *seedCount/4), RunSeedWithPositionHolders)
}

func TestRandomFaultsWithVersions(t *testing.T) {
	runSeeds(t, max(1, *seedCount/2), RunSeedWithVersions)
}

func TestRandomFaultsWithAttachments(t *testing.T) {
	runSeeds(t, max(1, *seedCount/4), RunSeedWithAttachments)
}

func runSeeds(t *testing.T, count uint64, runSeed func(uint64, LogOptions) (Result, error)) {
	log := getLogOptions()
	if log.Writer != nil {
		*workerCount = 1
	}
	var startedCount atomic.Uint64
	var passedCount, failedCount, successCount, descriptorCount, storeLossCount, virtualTime atomic.Int64
	var workers sync.WaitGroup
	for range *workerCount {
		workers.Go(func() {
			for failedCount.Load() < *maxFailures {
				index := startedCount.Add(1) - 1
				if index >= count {
					return
				}
				seed := *firstSeed + index
				result, err := runSeed(seed, log)
				successCount.Add(int64(result.SuccessCount))
				descriptorCount.Add(int64(result.DescriptorCount))
				storeLossCount.Add(int64(result.StoreLossCount))
				virtualTime.Add(int64(result.Duration))
				if err == nil {
					passedCount.Add(1)
					continue
				}
				failedCount.Add(1)
				t.Errorf("seed %d: %v\nreplay: go test ./test/simulation -run '%s$' -seeds 1 -first-seed %d -log", seed, err, t.Name(), seed)
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds passed and %d failed, with %d successful operations, %d descriptors and %d lost stores in %v of virtual time",
		passedCount.Load(), failedCount.Load(), successCount.Load(), descriptorCount.Load(), storeLossCount.Load(),
		time.Duration(virtualTime.Load()).Round(time.Second))
}

func TestSeedDeterminesTrace(t *testing.T) {
	digests := map[uint64]bool{}
	const determinismSeedCount = 8
	for seed := range uint64(determinismSeedCount) {
		// TestRandomFaults judges the outcomes. Logging must not change a trace either.
		first, _ := RunSeed(*firstSeed+seed, LogOptions{})
		second, _ := RunSeed(*firstSeed+seed, LogOptions{Writer: io.Discard})
		require.Equal(t, first, second, "seed %d", *firstSeed+seed)
		digests[first.Digest] = true
	}
	require.Len(t, digests, determinismSeedCount)
}
