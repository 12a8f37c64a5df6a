package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestRestoreReusesNoVersionOfAnEmptiedCluster(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	url := "file://" + directory
	source.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
	source.runClientCommand("backup", "--to", url).requireSuccess(t)

	t.Run("after a complete restore", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.runClientCommand("restore", "--from", url).requireSuccess(t)
		target.deleteKeys("a", "b", "z")
		target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "the cluster has had objects")
		target.requireKeys()
	})

	t.Run("after a put", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.putObject("a")
		target.deleteKeys("a")
		target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "the cluster has had objects")
		target.requireKeys()
	})

	t.Run("after an interrupted restore of an earlier backup", func(t *testing.T) {
		target, unloaded := startCluster(t, localcluster.Options{Caches: 1}), startCluster(t, localcluster.Options{Caches: 1})
		target.splitRange(backupBucket, "m")
		require.ErrorContains(t, target.runInterceptedRestore(directory, interruptAtLastObject), errInterrupted.Error())
		interruptAtFirstObject := callBeforeFirstRecords(func() error { return errInterrupted })
		require.ErrorContains(t, unloaded.runInterceptedRestore(directory, interruptAtFirstObject), errInterrupted.Error())
		target.deleteKeys("a", "b")
		source.runClientCommand("backup", "--to", url).requireSuccess(t)

		target.runClientCommand("restore", "--from", url, "--number", "2").requireFailure(t, 1, "interrupted restore of backup 1")
		require.Contains(t, target.runClientCommand("restore", "--from", url).requireSuccess(t), "restored backup 1")
		target.requireKeys("z")

		require.Contains(t, unloaded.runClientCommand("restore", "--from", url).requireSuccess(t), "restored backup 2")
		unloaded.requireKeys("a", "b", "z")
	})
}
