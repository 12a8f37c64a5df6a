package promises

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostCellIsRestoredAmongCrashes(t *testing.T) {
	if *durationFlag == 0 {
		t.Skip("needs -duration, because it takes minutes")
	}
	config := newConfigFromFlags(t)
	config.faults, config.losesCell = shuffleCopy(rand.New(rand.NewPCG(config.seed, 1)), config.faults)[:3], true
	runReport := runWithReport(t, config)
	require.Zero(t, len(runReport.getFindings()), "number of findings")
	require.Positive(t, runReport.getCount(groupProbes, "records after the restore of a cell"))
}
