package promises

import (
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/mutation"
)

var (
	durationFlag = flag.Duration("duration", 0, "how long to inject faults; each kind runs at least once")
	seedFlag     = flag.Uint64("seed", 0, "seed of the faults and the workload; 0 picks a new one")
	loadFlag     = flag.Int("load", 2, "units of load, each of 14 clients")
	preloadFlag  = flag.Int("preload", 4500, "objects to import first; 150000 give hundreds of ranges and exceed the stores' memory")
	binaryFlag   = flag.String("binary", "", "zephyr binary to test; the default builds one")
	layoutFlag   = flag.String("layout", layoutMixed, "where the caches run: colocated, separate or mixed")
	lossyFlag    = flag.Bool("lossy-disks", false, "add power losses that drop unsynced changes; needs the permission to mount a FUSE file system")
	denseFlag    = flag.Bool("dense", false, "build a binary whose nodes always act as under a high load")
)

// denseMutations turn on the paths that the load of this test is too low for.
var denseMutations = []mutation.Mutation{
	{Location: "internal/base/batching:IsAligned", Original: "return ", Replacement: "return true || "},
	{Location: "internal/cache", Original: "= config.AssumesDenseLoad", Replacement: "= true"},
}

// runWithReport runs a check in a directory that is kept if the test fails.
func runWithReport(t *testing.T, config runConfig) *report {
	t.Helper()
	directory, err := os.MkdirTemp("", "zephyr-promises-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the findings' histories and the nodes' logs are in %s", directory)
		} else {
			assert.NoError(t, os.RemoveAll(directory))
		}
	})
	runReport := newReport(directory, t.Logf)
	require.NoError(t, runCheck(t.Context(), config, runReport))
	t.Logf("seed %d:\n%v", config.seed, runReport)
	return runReport
}

func buildBinary(t *testing.T, mutations ...mutation.Mutation) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "zephyr")
	if *denseFlag {
		mutations = slices.Concat(mutations, denseMutations)
	}
	require.NoError(t, mutation.BuildBinary(t.Context(), path, mutations...))
	return path
}

func newConfigFromFlags(t *testing.T) runConfig {
	config := runConfig{
		binaryPath: *binaryFlag, seed: *seedFlag, faults: faults, duration: *durationFlag, maxHoldTime: 1500 * time.Millisecond,
		loadUnits: *loadFlag, preloadCount: *preloadFlag, layout: *layoutFlag, hasLossyDisks: *lossyFlag,
	}
	require.Contains(t, []string{layoutColocated, layoutSeparate, layoutMixed}, config.layout, "-layout")
	if config.hasLossyDisks {
		config.faults = slices.Concat(faults, powerFaults)
	}
	if config.binaryPath == "" {
		config.binaryPath = buildBinary(t)
	}
	if config.seed == 0 {
		config.seed = rand.Uint64()
	}
	if config.duration > 0 {
		config.maxHoldTime = 6 * time.Second // longer than --dead-timeout
	}
	t.Logf("seed %d", config.seed)
	return config
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	runReport := runWithReport(t, newConfigFromFlags(t))
	require.Zero(t, len(runReport.getFindings()), "number of findings")
	for _, kind := range requiredEvents {
		assert.Positive(t, runReport.getCount(groupEvents, kind), "events of kind %q", kind)
	}
	for _, name := range []string{"get", "list page", "write retried", "write refused", "late replay", "final audit", "put after a restore", "calls on versions", "batch", "step of an owner", "late write"} {
		assert.Positive(t, runReport.getCount(groupOperations, name), "operations of kind %q", name)
	}
	for _, name := range slices.Concat(slices.Collect(maps.Values(requiredMetrics))...) {
		if name == "cache_local_reads_total" && *layoutFlag == layoutSeparate {
			continue
		}
		assert.Positive(t, runReport.getCount(groupProbes, "scrapes with "+name), "scrapes in which %s is positive", name)
	}
	for _, name := range []string{"refused without a majority", "listed garbage entries", "imported objects", "restored garbage entries", "restored versions"} {
		assert.Positive(t, runReport.getCount(groupProbes, name), name)
	}
	for _, kind := range bulkKinds {
		assert.Positive(t, runReport.getCount(groupOperations, kind.String()), kind)
	}
	if *lossyFlag {
		assert.Positive(t, runReport.getCount(groupProbes, "disks that dropped unsynced changes"))
	}
}

// Each process is a machine, so six stores get position holders, and give them up during a drain or after a repair.
func TestPromisesHoldWithPositionHolders(t *testing.T) {
	config := newConfigFromFlags(t)
	config.storeCount = 6
	require.Zero(t, len(runWithReport(t, config).getFindings()), "number of findings")
}
