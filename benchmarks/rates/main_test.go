package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/test/mutation"
)

func TestRowHasTheWorstClass(t *testing.T) {
	result := &report.Result{OfferedRate: 1e6, Seed: 2, StealShare: 0.031, ViolationCount: 7, Classes: map[string]report.ByKind[report.TotalResult]{
		"a": {Get: report.TotalResult{P99: 1, P999: 9}, Write: report.TotalResult{P99: 5, P999: 6}},
		"b": {Get: report.TotalResult{P99: 2, P999: 3}},
	}}
	require.Equal(t, strings.Fields("1000000 2 0 missed 2.0/9.0 5.0/6.0 0.0/0.0 0.0 0.0 0.00 0% 3.1% 0 7"), strings.Fields(formatRow(result)))
}

func TestEachRateGetsARow(t *testing.T) {
	o := options{binaryPath: filepath.Join(t.TempDir(), "zephyr"), rates: []int{200, 300}, seeds: []int{1}, benchFlags: strings.Fields(
		"--workload ../../workloads/main.json --key-scale 0.0001 --clients 4 --ramp-up 0s --warmup 0s --duration 1s --skip-read-back",
	)}
	require.NoError(t, mutation.BuildBinary(t.Context(), o.binaryPath))
	var output strings.Builder
	require.NoError(t, runRates(t.Context(), o, &output))
	require.Regexp(t, `violations\n +200 +1 .* 0\n +300 +1 .* 0\n$`, output.String())

	o.benchFlags = []string{"--workload", "missing.json"}
	require.ErrorContains(t, runRates(t.Context(), o, io.Discard), "missing.json")
}
