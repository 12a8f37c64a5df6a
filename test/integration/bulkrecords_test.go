package integration

import (
	"bytes"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// runCommandLines requires each of commandLines to succeed. No argument may contain a space.
func (c *testCluster) runCommandLines(commandLines ...string) {
	for _, commandLine := range commandLines {
		c.runClientCommand(strings.Fields(commandLine)...).requireSuccess(c.t)
	}
}

// callBeforeFirstImport returns an interceptor that calls action before a command's first change.
func callBeforeFirstImport(action func()) func(*wire.Import) error {
	callOnce := sync.OnceFunc(action)
	return func(*wire.Import) error {
		callOnce()
		return nil
	}
}

const (
	oneVersionLine   = `{"bucket":"clips","key":"k","source_version":"1","modified_at":"2001-01-01T00:00:00Z"}` + "\n"
	otherVersionLine = `{"bucket":"clips","key":"z","source_version":"1","modified_at":"2001-01-01T00:00:00Z"}` + "\n"
)

func TestVersionsImportRefusesKeysWithoutARecordOfRemovals(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	source.runCommandLines("put clips/z --versioning enabled")
	source.runClientCommand("versions", "import", writeInput(t, oneVersionLine+otherVersionLine)).requireFailure(t, 1, "clips/z already has a version")
	source.runCommandLines("versions import "+writeInput(t, oneVersionLine), "versions delete clips/k --source-version 1", "backup --to "+url)

	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runCommandLines("restore --from " + url)
	target.runClientCommand("versions", "import", writeInput(t, oneVersionLine)).requireFailure(t, 1, "clips/k is in a range that a restore has loaded")
	target.requireKeys("z")
	target.runCommandLines("versions import --recreate-deleted " + writeInput(t, oneVersionLine))
	target.requireKeys("k", "z")
}

func TestVersionsImportUndoesNoRemovalAfterAConcurrentImport(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	config := cluster.newInterceptedConfig(nil)
	config.Loader = cluster.connectLoader(callBeforeFirstImport(func() {
		assert.Zero(t, cluster.runClientCommand("versions", "import", writeInput(t, oneVersionLine)).exitCode)
		assert.Zero(t, cluster.runClientCommand("versions", "delete", "clips/k", "--source-version", "1").exitCode)
	}))
	const input, refusal = oneVersionLine + otherVersionLine, "clips/k is in the key span of a concurrent import"
	_, err := importer.RunVersions(newContext(t), config, []importer.Input{{Reader: strings.NewReader(input)}})
	require.ErrorContains(t, err, refusal)
	cluster.runClientCommand("versions", "import", writeInput(t, input)).requireFailure(t, 1, refusal)
	cluster.requireKeys()
	cluster.runCommandLines("versions import --recreate-deleted "+writeInput(t, input), "versions import "+writeInput(t, input))
	cluster.requireKeys("k", "z")
}

// startClusterBesideBackup returns an empty cluster, and the directory of another cluster's backup of clips/a.
func startClusterBesideBackup(t *testing.T) (_ *testCluster, directory string) {
	directory = t.TempDir()
	startCluster(t, localcluster.Options{Caches: 1}).runCommandLines("put clips/a --location blob", "backup --to file://"+directory)
	return startCluster(t, localcluster.Options{Caches: 1}), directory
}

func TestBucketRestoreChecksTheGarbageAndTheRecordsOfCopies(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterBesideBackup(t)
	restore, laterURL := "restore --bucket clips --from file://"+directory, "file://"+t.TempDir()
	cluster.runCommandLines(restore+" --as preview", "backup --to "+laterURL, "delete preview/a --enqueue-previous")
	cluster.runClientCommand(strings.Fields(restore)...).requireFailure(t, 1, "the garbage queue of bucket preview has 1 entries")
	cluster.runCommandLines(restore + " --confirm-bytes-kept")
	require.Empty(t, cluster.listGarbageLocations())
	cluster.runClientCommand("restore", "--bucket", "preview", "--from", laterURL, "--recreate-deleted").requireFailure(t, 1, "the same bytes as bucket clips")

	restored := startCluster(t, localcluster.Options{Caches: 1})
	restored.runCommandLines("restore --from " + laterURL)
	restored.requireRefusal(restore+" --confirm-bytes-kept", "the same bytes as bucket preview")
	restored.runCommandLines(restore + " --confirm-bytes-kept --allow-shared-bytes")
}

func TestRestoredBucketHasNoEnqueuedLocationsOfTheOriginal(t *testing.T) {
	t.Parallel()
	cluster, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	cluster.runCommandLines("put clips/a --location first", "put clips/a --location second --enqueue-previous", "backup --to "+url,
		"restore --bucket clips --as preview --allow-shared-bytes --from "+url)
	for bucket, hasLocations := range map[string]bool{"clips": true, "preview": false} {
		var value []byte
		require.NoError(t, cluster.connectLoader(nil).VisitRecords(newContext(t), importhistory.GetBucketSpan(keys.Encode(bucket, "")), func(_, stored []byte) error {
			value = bytes.Clone(stored)
			return nil
		}))
		require.Equal(t, "second", string(keys.GetLocation(value)))
		require.Equal(t, hasLocations, len(keys.GetEnqueuedLocations(value)) > 0, bucket)
	}
}

// The three buckets have the same location, and each is in the backup of another cluster.
func TestBucketRestoreFindsTheCopiesThatOtherClustersHaveMade(t *testing.T) {
	t.Parallel()
	second, directory := startClusterBesideBackup(t)
	third, previewURL, draftURL := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir(), "file://"+t.TempDir()
	restoreClips, restorePreview, restoreDraft := "restore --bucket clips --from file://"+directory, "restore --bucket preview --from "+previewURL, "restore --bucket draft --from "+draftURL
	second.runCommandLines(restoreClips+" --as preview", "backup --to "+previewURL)
	third.runCommandLines(restorePreview+" --as draft", "backup --to "+draftURL)
	third.runClientCommand(strings.Fields(restoreClips)...).requireFailure(t, 1, "the same bytes as bucket draft")
	second.runClientCommand(strings.Fields(restoreDraft)...).requireFailure(t, 1, "the same bytes as bucket preview")

	last := startCluster(t, localcluster.Options{Caches: 1})
	last.runCommandLines(restoreClips)
	for _, restore := range []string{restorePreview, restoreDraft} {
		last.runClientCommand(strings.Fields(restore)...).requireFailure(t, 1, "the same bytes as bucket clips")
	}
	last.runCommandLines("delete clips/a --enqueue-previous")
	last.runClientCommand(strings.Fields(restoreDraft)...).requireFailure(t, 1, "the garbage queue of bucket clips has 1 entries")
	last.runCommandLines(restoreDraft + " --confirm-bytes-kept")
	require.Empty(t, last.listGarbageLocations())
	last.runClientCommand(strings.Fields(restorePreview)...).requireFailure(t, 1, "the same bytes as bucket draft")
}

func TestVersionsImportRefusesEveryKeyOfARestoredBucket(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterBesideBackup(t)
	cluster.runCommandLines("restore --bucket clips --from file://" + directory)
	cluster.runClientCommand("versions", "import", writeInput(t, oneVersionLine)).requireFailure(t, 1, "clips/k is in the key span of an earlier import or restore")
	cluster.requireKeys("a")
	cluster.runCommandLines("versions import "+writeInput(t, formatHistory("other")), "versions import --recreate-deleted "+writeInput(t, oneVersionLine))
	cluster.requireKeys("a", "k")
}

func TestBucketRestoreRemovesTheGarbageOfACopyWithoutARecord(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterBesideBackup(t)
	restore, laterURL := "restore --bucket clips --allow-shared-bytes --from file://"+directory, "file://"+t.TempDir()
	cluster.runCommandLines(restore+" --as preview", "delete preview/a --enqueue-previous",
		"put other/a --location unrelated", "delete other/a --enqueue-previous", "backup --to "+laterURL)

	restored := startCluster(t, localcluster.Options{Caches: 1})
	restored.runCommandLines("restore --from "+laterURL, restore+" --confirm-bytes-kept")
	require.Equal(t, []string{"unrelated"}, restored.listGarbageLocations())
}
