package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/workload"
)

func TestQuantileIsNeverTooLow(t *testing.T) {
	for duration := time.Microsecond; duration < time.Hour; duration += duration/7 + time.Microsecond {
		var histogram Histogram
		histogram.Record(duration)
		expected := float64(duration.Microseconds()) / 1000
		require.GreaterOrEqual(t, histogram.GetMilliseconds(0.5), expected)
		require.LessOrEqual(t, histogram.GetMilliseconds(0.5), expected*1.016+0.0011)
	}
}

// newMeasurement returns one of two generators' halves of a run of 4 seconds. In each second it
// has 1,000 reads of 1 ms, except that slowCount of those in second 1 take 300 ms.
func newMeasurement(generatorIndex, slowCount int) *Measurement {
	m := &Measurement{
		Workload: &workload.Workload{Name: "<test>", Duration: 4, Tenants: []workload.Tenant{{Name: "web", PreloadKeyCount: 100}}},
		Limits:   NamedLimits["machine"], GeneratorIndexes: []int{generatorIndex}, GeneratorCount: 2,
		Traffic: NewTraffic(1, 4), ClientCPUSeconds: 0.04, Check: Check{ViolationCounts: map[string]uint64{}},
	}
	for second, row := range m.Traffic.Seconds {
		row[0].CacheHitCount, row[0].Kinds[KindGet].OK = 750, 1000
		for index := range 1000 {
			latency := time.Millisecond
			if second == 1 && index < slowCount {
				latency = 300 * time.Millisecond
			}
			row[0].Kinds[KindGet].Latency.Record(latency)
		}
		m.Traffic.Totals.Add(row)
	}
	return m
}

func saveMeasurement(t *testing.T, m *Measurement) string {
	path := filepath.Join(t.TempDir(), "result.json.gz")
	require.NoError(t, m.Save(path))
	return path
}

func TestMergedResult(t *testing.T) {
	first := newMeasurement(0, 0)
	first.Server = &Server{CoreCount: 2, CPUSeconds: 0.16, ReplicaBytes: 9000, Seconds: []ServerSecond{{}, {ElectionCount: 1}}}
	first.Faults = []FaultEvent{{Fault: workload.Fault{Action: "kill", Target: "any:store"}, InjectedAt: 0.5}}
	merged, err := MergeFiles([]string{saveMeasurement(t, newMeasurement(1, 50)), saveMeasurement(t, first)})
	require.NoError(t, err)
	result := merged.Summarize()

	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(encoded, &fields))
	require.Subset(t, fields, map[string]any{
		"goodput_ops": 2000.0, "meets_limits": false, "violations": 0.0, "checked_ops": 0.0, "server_cores": 2.0,
		"server_cpu_us_per_op": 20.0, "client_cpu_us_per_op": 10.0, "cache_hit_rate": 0.75, "disk_bytes_per_key": 90.0,
	})
	encoded, err = json.Marshal(result.Timeline[1])
	require.NoError(t, err)
	require.JSONEq(t, `{"second": 1, "cache_hit_rate": 0.75, "elections": 1, "server_cores_used": 0, "compaction_debt_bytes": 0,
		"classes": {"web": {"cache_hit_rate": 0.75, "ranges": 0, "leader_stores": 0, "get": {"ok": 2000, "errors": 0, "p99_ms": 303.104},
		"list": {"ok": 0, "errors": 0, "p99_ms": 0}, "write": {"ok": 0, "errors": 0, "p99_ms": 0}}}}`, string(encoded))
	require.Equal(t, []string{"web get p99.9 303.1 ms > 25 ms"}, result.LimitMisses)
	require.Equal(t, 1.5, *result.Faults[0].RecoverySeconds)
	merged.Traffic.Seconds[3][0].Kinds[KindGet].Errors = 10
	require.Nil(t, merged.Summarize().Faults[0].RecoverySeconds)

	var page strings.Builder
	require.NoError(t, result.WriteHTML(&page))
	require.Contains(t, page.String(), "&lt;test&gt;")
	require.Contains(t, page.String(), `<rect class="fault" x="112.5"`)
	require.NotContains(t, page.String(), "NaN")
	require.NotContains(t, page.String(), "ZgotmplZ")
}

func TestErrorsMissTheLimits(t *testing.T) {
	m := newMeasurement(0, 0)
	require.True(t, m.Summarize().MeetsLimits)
	m.Traffic.Totals[0].Kinds[KindWrite].Errors = 1
	require.False(t, m.Summarize().MeetsLimits)
}

func TestMergeRejectsWrongFiles(t *testing.T) {
	first, later := saveMeasurement(t, newMeasurement(0, 0)), newMeasurement(1, 0)
	later.StartedAt = time.Unix(1, 0)
	_, err := MergeFiles([]string{first, saveMeasurement(t, later)})
	require.ErrorContains(t, err, "another run")
	_, err = MergeFiles([]string{first, first})
	require.ErrorContains(t, err, "generator 0 appears twice")

	summary := filepath.Join(t.TempDir(), "summary.json")
	require.NoError(t, os.WriteFile(summary, []byte(`{"goodput_ops": 1}`), 0o600))
	_, err = MergeFiles([]string{summary})
	require.ErrorContains(t, err, "is not a result file")

	partial, err := MergeFiles([]string{first})
	require.NoError(t, err)
	require.False(t, partial.Summarize().MeetsLimits)
}
