package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/test/mutation"
)

func TestReportAddsUpAllRangesAndVersions(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "zephyr")
	require.NoError(t, mutation.BuildBinary(t.Context(), binaryPath))
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	for _, arguments := range []string{
		"put clips/a --size 1 --versioning enabled", "put clips/a --size 20 --versioning enabled", "put clips/z --size 300",
		"put clips/cold --size 4000 --attributes G", "put logs/a --size 5", "split clips/m",
	} {
		output, err := exec.CommandContext(t.Context(), binaryPath, append(strings.Fields(arguments), "--endpoint", cluster.Endpoints()[0])...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	var output strings.Builder
	require.NoError(t, printReport(t.Context(), cluster.Endpoints()[0], &output))
	require.Equal(t, `clips class="" objects=3 bytes=321
clips class="G" objects=1 bytes=4000
logs class="" objects=1 bytes=5
`, output.String())
}
