package promises

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/test/release"
)

// shortUpgradeFaults are those of a run without -duration.
var shortUpgradeFaults = []string{"mixed", "wipe", "kill all"}

func TestPromisesHoldDuringAnUpgrade(t *testing.T) {
	for version := clusterversion.Oldest; version < clusterversion.Latest; version++ {
		t.Run(fmt.Sprint("from-", version), func(t *testing.T) { checkUpgrade(t, version) })
	}
}

func checkUpgrade(t *testing.T, previousVersion clusterversion.Version) {
	config := newConfigFromFlags(t)
	config.layout = layoutSeparate // Each role changes its release by itself.
	previousPath, err := release.Build(t.Context(), previousVersion, t.TempDir())
	require.NoError(t, err)
	config.previousBinaryPath, config.previousVersion = previousPath, previousVersion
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
