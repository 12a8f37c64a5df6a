package integration

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/checker"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/test/mutation"
)

// ignoredWitnesses makes a cache serve the entry that it holds, whatever the witnesses report. It spares the bucket of the
// benchmark's markers, because a stale one ends the run before its first check.
var ignoredWitnesses = mutation.Mutation{
	Location: "internal/cache", Original: "	r.target.quorumLostAt = 0\n",
	Replacement: `if r.scan == nil && r.candidate.position != 0 && string(r.key[:min(len(r.key), 13)]) != "zephyr-bench\x00" { barrier = 1 }` + "\n",
}

// runMainOnEveryInterface runs the main workload without faults, and passes each outcome to check.
func runMainOnEveryInterface(t *testing.T, serverBinary string, check func(t *testing.T, exitCode int, result report.Result)) {
	run := func(name, interfaceName string, endpointCount int) {
		t.Run(name, func(t *testing.T) {
			// An earlier run's stale entries must not help, so each run has a new cluster.
			cluster := startCluster(t, localcluster.Options{Binary: serverBinary, TLS: true})
			arguments := strings.Fields("bench --json --workload ../../workloads/main.json --key-scale 0.0002 --rate 2000 " +
				"--clients 8 --threads 2 --warmup 0s --duration 3s --timeout 30s --settle-timeout 0s --skip-read-back")
			outcome := runZephyr(t, append(arguments, "--interface", interfaceName,
				"--endpoint", strings.Join(cluster.Endpoints()[:endpointCount], ","), "--certs-dir", cluster.CertificateDirectory())...)
			var result report.Result
			require.NoError(t, json.Unmarshal([]byte(outcome.stdout), &result), outcome.stderr)
			require.NotZero(t, result.CrossCacheCheckCount)
			check(t, outcome.exitCode, result)
		})
	}
	for _, name := range slices.Sorted(maps.Keys(target.Interfaces)) {
		run(name, name, 2)
	}
	run("grpc with one endpoint", "grpc", 1)
}

func TestBenchFailsCacheThatIgnoresWitnesses(t *testing.T) {
	t.Parallel()
	mutantPath := filepath.Join(t.TempDir(), "zephyr")
	require.NoError(t, mutation.BuildBinary(t.Context(), mutantPath, ignoredWitnesses))
	runMainOnEveryInterface(t, mutantPath, func(t *testing.T, exitCode int, result report.Result) {
		require.Equal(t, 1, exitCode)
		require.False(t, result.MeetsLimits)
		var staleReadCount uint64
		for _, kind := range []checker.Kind{checker.KindStaleValue, checker.KindResurrectedKey, checker.KindMissingKey} {
			staleReadCount += result.ViolationCounts[string(kind)]
		}
		require.NotZero(t, staleReadCount)
	})
}

func TestBenchPassesCorrectCache(t *testing.T) {
	t.Parallel()
	runMainOnEveryInterface(t, binaryPath, func(t *testing.T, exitCode int, result report.Result) {
		require.Empty(t, result.ViolationExamples)
		require.Zero(t, exitCode)
	})
}
