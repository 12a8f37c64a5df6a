package integration

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/report"
)

// runBench requires that the benchmark succeeds, which includes that it finds no violation.
func runBench(t *testing.T, arguments ...string) (result report.Result) {
	t.Helper()
	stdout := runZephyr(t, append([]string{"bench", "--json"}, arguments...)...).requireSuccess(t)
	require.NoError(t, json.Unmarshal([]byte(stdout), &result))
	require.NotZero(t, result.Goodput)
	require.NotZero(t, result.ReadBackKeyCount)
	return result
}

func TestBenchInjectsEveryFault(t *testing.T) {
	pagePath := filepath.Join(t.TempDir(), "report.html")
	result := runBench(t, "--local", "--workload", "testdata/every-fault.json", "--report", pagePath)
	require.Len(t, result.Faults, 5)
	require.Len(t, result.Timeline, 10)
	require.Positive(t, result.MaxAttemptMilliseconds)
	require.FileExists(t, pagePath)
}

func TestBenchRunsRepeatedlyAgainstOneCluster(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{TLS: true})
	arguments := append(strings.Fields("--workload ../../workloads/main.json --key-scale 0.0005 --rate 1000 --clients 8 --warmup 1s --duration 2s"),
		"--endpoint", cluster.Endpoints()[0], "--certs-dir", cluster.CertificateDirectory())
	result := runBench(t, arguments...)
	require.NotZero(t, result.CPUMicrosecondsByRole["cache"])
	require.NotZero(t, result.Timeline[1].Classes["web"].RangeCount)
	runBench(t, append(arguments, "--seed", "2")...)
	runBench(t, append(arguments, "--seed", "2", "--skip-preload")...)
	// An import skips existing keys, so the overwrites of the earlier runs remain.
	runBench(t, append(arguments, "--seed", "2", "--import", "--warmup", "0s", "--duration", "3s")...)
}

func TestBenchChecksEveryInterface(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{TLS: true})
	for _, name := range []string{"client", "grpc", "json"} {
		result := runBench(t, "--workload", "../../internal/bench/testdata/contended.json", "--rate-scale", "0.1", "--interface", name,
			"--endpoint", cluster.Endpoints()[0], "--certs-dir", cluster.CertificateDirectory())
		require.NotZero(t, result.Classes["hot"].Write.OK, name)
		require.Positive(t, result.CacheHitRate, name)
	}
}

func TestBenchSpreadsKeysOverRanges(t *testing.T) {
	// Without their exemption, all ranges would merge within the run. One of them has reads and no writes.
	for _, cellCount := range []int{1, 2} {
		result := runBench(t, strings.Fields(fmt.Sprintf("--local --cells %d --node-flag store:--merge-delay=100ms ", cellCount)+
			"--node-flag store:--merge-max-rate=100000 --no-load-splits --ranges 12 --limits loaded-fleet "+
			"--workload ../../workloads/main.json --key-scale 0.0005 --rate 1000 --clients 8 --warmup 2s --duration 4s")...)
		require.Equal(t, 12, result.RangeCount)
		require.Equal(t, 12, result.ActiveRangeCount)
		require.Equal(t, report.NamedLimits["loaded-fleet"], result.Limits)
		require.Equal(t, cellCount, result.Cluster.CellCount)
		require.Equal(t, map[string]int{"store": 3 * cellCount, "witness": 3 * cellCount, "cache": 3 * cellCount}, result.Cluster.NodeCounts)
		require.Len(t, result.Cluster.Versions, 1)
		require.Positive(t, result.NetworkBytesPerOperation)
	}
}
