package bench

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

func TestFindMaxRateBracketsTheCapacity(t *testing.T) {
	load, err := workload.Load("testdata/contended.json")
	require.NoError(t, err)
	for _, capacity := range []float64{0, 1000, 8400, 100_000} {
		best, err := findMaxRate(load, io.Discard, func(scaled *workload.Workload) (*report.Measurement, error) {
			traffic := report.NewTraffic(len(scaled.Tenants), scaled.CountSeconds())
			if scaled.GetTotalRate() > capacity {
				traffic.Totals[0].Kinds[report.KindGet].Latency.Record(time.Second)
			}
			return &report.Measurement{Workload: scaled, Limits: report.NamedLimits["machine"], Traffic: traffic}, nil
		})
		require.NoError(t, err)
		require.Equal(t, capacity > 0, best.Summarize().MeetsLimits)
		if capacity > 0 {
			require.InEpsilon(t, capacity, best.Workload.GetTotalRate(), searchPrecision-1)
		}
	}
}
