package integration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// writeUnprovenPuts returns a file with an unproven put for each of keys, which the backup lacks.
func writeUnprovenPuts(t *testing.T, keys ...string) string {
	var lines strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&lines, `{"bucket":"clips","key":%q,"backup_version":"0","writes":[{"operation":"put","versioning":"VERSIONING_ENABLED"}]}`+"\n", key)
	}
	return writeInput(t, lines.String())
}

func TestUnprovenPutUndoesNoDeleteSinceTheRestore(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	source.runClientCommand("delete", "clips/marked-in-backup", "--versioning", "enabled").requireSuccess(t)
	require.Contains(t, source.runClientCommand("import-unproven", writeUnprovenPuts(t, "a")).requireSuccess(t), "1 that it has not loaded")
	source.requireKeys()
	source.runClientCommand("backup", "--to", url, "--allow-partial").requireSuccess(t)

	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url, "--allow-partial").requireSuccess(t)
	target.runClientCommand("delete", "clips/marked", "--versioning", "enabled").requireSuccess(t)
	target.deleteKeys("deleted")
	target.runClientCommand("import-unproven", writeUnprovenPuts(t, "deleted", "k", "marked", "marked-in-backup")).requireSuccess(t)
	target.requireKeys("k", "marked-in-backup")
	require.NoError(t, deleteLatestVersion(newContext(t), target.dialClient(), backupBucket))
	target.runClientCommand("import-unproven", writeUnprovenPuts(t, "edited", "k")).requireSuccess(t)
	target.requireKeys("edited", "marked-in-backup")

	dialed := target.dialClient()
	for index := range 100 {
		_, err := dialed.Delete(newContext(t), client.DeleteRequest{Bucket: backupBucket, Key: fmt.Sprint(index, strings.Repeat("k", 900))})
		require.NoError(t, err)
	}
	target.runClientCommand("import-unproven", writeUnprovenPuts(t, "k")).requireFailure(t, 1, `possibly deleted: "clips/k"`)
	target.requireKeys("edited", "marked-in-backup")
	target.runClientCommand("import-unproven", writeUnprovenPuts(t, "k"), "--recreate-deleted").requireSuccess(t)
	target.requireKeys("edited", "k", "marked-in-backup")
}

func TestUnprovenDeletesBlockNoUnprovenPut(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	dialed := source.dialClient()
	var deletes strings.Builder
	for index := range 100 { // A range cannot record all of these.
		put, err := dialed.Put(newContext(t), client.PutRequest{Bucket: backupBucket, Key: fmt.Sprint(index, strings.Repeat("k", 900))})
		require.NoError(t, err)
		fmt.Fprintf(&deletes, `{"bucket":"clips","key":%q,"backup_version":"%d","writes":[{"operation":"delete"}]}`+"\n", put.Object.Key, put.Object.Version)
	}
	source.runClientCommand("backup", "--to", url, "--allow-partial").requireSuccess(t)
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url, "--allow-partial").requireSuccess(t)
	target.runClientCommand("import-unproven", writeInput(t, deletes.String())).requireSuccess(t)
	target.runClientCommand("import-unproven", writeUnprovenPuts(t, "k")).requireSuccess(t)
	target.requireKeys("k")
}
