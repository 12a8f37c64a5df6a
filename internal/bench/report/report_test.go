package report

import (
	"encoding/json"
	"fmt"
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
		Traffic: NewTraffic(1, 4), ClientCPUSeconds: 0.04, HTTPSentBytes: 80_000, Check: Check{ViolationCounts: map[string]uint64{}},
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
	first.Server = &Server{
		CoreCount: 2, CPUSeconds: 0.16, ReplicaBytes: 9000, Seconds: []ServerSecond{{}, {ElectionCount: 1}},
		CacheReceivedBytes: 640_000, DiskReadCount: 2000, HasDiskReadCount: true, RangeCount: 7,
	}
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
		"network_bytes_per_op": 100.0, "disk_reads_per_op": 0.25, "range_count": 7.0,
	})
	encoded, err = json.Marshal(result.Timeline[1])
	require.NoError(t, err)
	require.JSONEq(t, `{"second": 1, "cache_hit_rate": 0.75, "elections": 1, "server_cores_used": 0, "compaction_debt_bytes": 0,
		"classes": {"web": {"cache_hit_rate": 0.75, "ranges": 0, "leader_stores": 0, "get": {"ok": 2000, "errors": 0, "p99_ms": 303.104},
		"list": {"ok": 0, "errors": 0, "p99_ms": 0}, "write": {"ok": 0, "errors": 0, "p99_ms": 0}}},
		"total": {"cache_hit_rate": 0.75, "get": {"ok": 2000, "errors": 0, "p99_ms": 303.104},
		"list": {"ok": 0, "errors": 0, "p99_ms": 0}, "write": {"ok": 0, "errors": 0, "p99_ms": 0}}}`, string(encoded))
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

func TestHitRateFallsBackToTheCaches(t *testing.T) {
	m := newMeasurement(0, 0)
	m.Traffic.Totals[0].CacheHitCount = 0
	var page strings.Builder
	require.NoError(t, m.Summarize().WriteHTML(&page))
	require.NotContains(t, page.String(), "hit rate")

	m.Server = &Server{Seconds: []ServerSecond{{CacheMissCount: 60}, {CacheHitCount: 30, CacheMissCount: 10}, {}, {}}}
	result := m.Summarize()
	require.Equal(t, HitRateFromCaches, result.HitRateSource)
	require.Equal(t, 0.3, result.CacheHitRate)
	require.Equal(t, 0.75, result.Timeline[1].CacheHitRate)
}

func TestPageDistinguishesEveryClassAndHasTotals(t *testing.T) {
	const classCount = 64
	m := &Measurement{
		Workload: &workload.Workload{Duration: 1}, Traffic: NewTraffic(classCount, 1), Version: "v1.2.3",
		Server: &Server{Cluster: Cluster{CellCount: 2, NodeCounts: map[string]int{"store": 6}, UsesTLS: true, Versions: []string{"v1.2.4"}}},
	}
	for class := range classCount {
		m.Workload.Tenants = append(m.Workload.Tenants, workload.Tenant{Name: fmt.Sprint("class", class)})
		m.Traffic.Totals[class].Kinds[KindGet].OK = 10
	}
	result, styles := m.Summarize(), map[lineStyle]bool{}
	for _, chart := range result.buildCharts() {
		for _, line := range chart.Lines {
			styles[line.Style] = true
		}
	}
	require.Len(t, styles, classCount+1)
	var page strings.Builder
	require.NoError(t, result.WriteHTML(&page))
	require.Contains(t, page.String(), "<td>all classes</td><td>get</td><td>640</td>")
	require.Contains(t, page.String(), "generator v1.2.3, servers v1.2.4")
	require.Contains(t, page.String(), "cells: 2; nodes by role: store 6; TLS")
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
