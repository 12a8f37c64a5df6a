package integration

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestRestoreStartsAboveTheRecoveriesOfEarlierClusters(t *testing.T) {
	t.Parallel()
	const skippedVersionCount = 7 * 257 << 40 // 7 restores of a cell, or 1,799 recoveries
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	url, lastVersion := "file://"+directory, source.putObject("key").Version
	for range 2 {
		source.runClientCommand("backup", "--to", url).requireSuccess(t)
	}
	for _, number := range []string{"2", "2", "1"} {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.runClientCommand("restore", "--from", url, "--number", number).requireSuccess(t)
		version := target.putObject("key").Version
		require.Greater(t, version, lastVersion+skippedVersionCount)
		lastVersion = version
	}

	// Not even root can replace a directory with a file.
	firstPath := filepath.Join(directory, "restores", "0000000000000000")
	require.NoError(t, os.Remove(firstPath))
	require.NoError(t, os.Mkdir(firstPath, 0o700))
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "--read-only")
	target.requireKeys()
	target.runClientCommand("restore", "--from", url, "--read-only").requireSuccess(t)
	version := target.putObject("key").Version
	require.Greater(t, version, lastVersion+skippedVersionCount)
	target = startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url, "--read-only").requireSuccess(t)
	require.Greater(t, target.putObject("key").Version, version, "the age of the backup orders restores without a record")
}
