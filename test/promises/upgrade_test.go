package promises

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/release"
)

var previousBinaryFlag = flag.String("previous-binary", "", "zephyr binary of the previous release; the default builds one")

// shortUpgradeFaults are those of a run without -duration.
var shortUpgradeFaults = []string{"mixed", "wipe", "kill all"}

func TestPromisesHoldDuringAnUpgrade(t *testing.T) {
	config := newConfigFromFlags(t)
	config.layout = layoutSeparate // The previous release has no other.
	if config.previousBinaryPath = *previousBinaryFlag; config.previousBinaryPath == "" {
		var err error
		config.previousBinaryPath, err = release.Build(t.Context(), t.TempDir())
		require.NoError(t, err)
	}
	if config.duration == 0 {
		config.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(shortUpgradeFaults, f.name) })
	}
	runReport := runWithReport(t, config)
	require.Zero(t, len(runReport.getFindings()), "number of findings")
	require.Positive(t, runReport.getCount(groupOperations, "batch"), "batches after the finalization")
	for _, name := range []string{"release upgraded", "release rolled back", "finalization"} {
		require.Positive(t, runReport.getCount(groupFaults, name), name)
	}
}
