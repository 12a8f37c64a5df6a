package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

func TestBenchUsageErrorsNameTheCause(t *testing.T) {
	for arguments, expected := range map[string]string{
		"main.json":                                            "[local endpoint]",
		"absent.json --local":                                  "no such file",
		"main.json --local --rate 0":                           "rate_ops",
		"main.json --local --key-scale 0":                      "--key-scale",
		"main.json --local --duration 0s":                      "duration_s",
		"main.json --local --limits strict":                    "--limits",
		"main.json --local --ranges 0":                         "--ranges",
		"main.json --local --ranges 20000001":                  "only 20000000 preloaded keys",
		"main.json --local --report absent/run.html":           "--report absent/run.html cannot be written",
		"main.json --local --result .":                         "--result . cannot be written",
		"main.json --local --result run --report ./run":        "expected two files",
		"main.json --local --interface thrift":                 "--interface",
		"main.json --local --server-cpus 3-1":                  "--server-cpus",
		"main.json --local --node-flag router:--x":             "--node-flag",
		"main.json --local --preload-only":                     "needs --dir",
		"main.json --local --generator-index 1":                "--generator-index",
		"warm-failover.json --local --find-max":                "without faults",
		"warm-failover.json --endpoint 127.0.0.1:0":            "needs --local",
		"main.json --endpoint 127.0.0.1:0 --stores 4":          "stores",
		"main.json --endpoint 127.0.0.1:0 --generator-count 2": "--start-at",
	} {
		exitCode, stdout, stderr := captureCommand(t, strings.Fields("bench --workload ../../workloads/"+arguments)...)
		require.Equal(t, exitUsage, exitCode, arguments)
		require.Contains(t, stderr, expected, arguments)
		require.Empty(t, stdout, arguments)
	}
}

func TestPathCheckChangesNoFile(t *testing.T) {
	output := benchOutput{resultPath: filepath.Join(t.TempDir(), "existing"), reportPath: filepath.Join(t.TempDir(), "new")}
	require.NoError(t, os.WriteFile(output.resultPath, []byte("earlier run"), 0o600))
	require.NoError(t, output.checkPaths())
	require.NoFileExists(t, output.reportPath)
	content, err := os.ReadFile(output.resultPath)
	require.NoError(t, err)
	require.Equal(t, "earlier run", string(content))
}

func TestBenchFailsOnAViolation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "result.json.gz")
	measurement := &report.Measurement{
		Workload: &workload.Workload{Duration: 1}, GeneratorIndexes: []int{0}, GeneratorCount: 1,
		Traffic: report.NewTraffic(0, 1), Check: report.Check{ViolationCounts: map[string]uint64{"stale_value": 2}},
	}
	require.NoError(t, measurement.Save(path))
	exitCode, stdout, stderr := captureCommand(t, "bench", "merge", "--json", path)
	require.Equal(t, exitFailure, exitCode)
	require.Contains(t, stdout, `"violations": 2`)
	require.Contains(t, stderr, "found 2 violations")
}
