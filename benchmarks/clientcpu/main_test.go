package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/mutation"
)

func TestEveryRateIsMeasured(t *testing.T) {
	o := options{binaryPath: filepath.Join(t.TempDir(), "zephyr"), rates: []int{1000, 2000}, clientCount: 2, metadataBytes: 64, duration: 300 * time.Millisecond}
	require.NoError(t, mutation.BuildBinary(t.Context(), o.binaryPath))
	var output strings.Builder
	require.NoError(t, runBenchmark(t.Context(), o, &output))
	require.Regexp(t, `(?m)^ +1000 +\d+( +-?[\d.]+){3}\n +2000 +\d+( +-?[\d.]+){3}$`, output.String())
}
