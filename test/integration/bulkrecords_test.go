package integration

import (
	"bytes"
	"io"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/test/release"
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

func TestKnownBugVersionsImportRecreatesAVersionThatAnEarlierReleaseHasImported(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	// An earlier release has imported with ordinary writes.
	cluster.runCommandLines("put clips/k --versioning enabled --source-version 1", "versions delete clips/k --source-version 1",
		"versions import "+writeInput(t, oneVersionLine))
	cluster.requireKeys("k")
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

	restored, restoredURL := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	restored.runCommandLines("restore --from " + laterURL)
	restored.runClientCommand(strings.Fields(restore+" --confirm-bytes-kept")...).requireFailure(t, 1, "a copy whose record was lost")
	restored.runCommandLines(restore+" --confirm-bytes-kept --allow-shared-bytes", "backup --to "+restoredURL)
	startCluster(t, localcluster.Options{Caches: 1}).runClientCommand("restore", "--bucket", "preview", "--from", restoredURL).requireFailure(t, 1, "a copy whose record was lost")
}

// startClusterWithUnfinishedRestores returns an empty cluster in which two overlapping restores of clips have failed.
func startClusterWithUnfinishedRestores(t *testing.T) (_ *testCluster, directory string) {
	cluster, directory := startClusterBesideBackup(t)
	restoreBucket := func(targetBucket string, intercept func(*wire.Import) error) error {
		_, err := backupclient.RestoreBucket(newContext(t), repository.Directory(directory), backupclient.BucketOptions{
			RestoreOptions: backupclient.RestoreOptions{Admin: cluster.admin, Loader: cluster.connectLoader(intercept), Progress: io.Discard},
			Bucket:         backupBucket, TargetBucket: targetBucket, Import: importer.Config{TemporaryDirectory: t.TempDir()},
		})
		return err
	}
	// The copy starts after the first check of the original's restore, and has loaded nothing by its second.
	err := restoreBucket(backupBucket, callBeforeFirstImport(func() {
		assert.ErrorContains(t, restoreBucket("preview", callBeforeFirstRecords(func() error { return errInterrupted })), errInterrupted.Error())
	}))
	require.ErrorContains(t, err, "the same bytes as bucket preview")
	require.ErrorContains(t, err, "later restores count bucket clips as an unfinished copy")
	return cluster, directory
}

func TestConcurrentBucketRestoresShareNoBytes(t *testing.T) {
	t.Parallel()
	cluster, _ := startClusterWithUnfinishedRestores(t)
	cluster.requireKeys()
}

func TestKnownBugRefusedBucketRestoreCountsAsACopy(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterWithUnfinishedRestores(t)
	restore := "restore --bucket clips --as preview --resume --from file://" + directory
	cluster.runClientCommand(strings.Fields(restore)...).requireFailure(t, 1, "the same bytes as bucket clips")
	cluster.runCommandLines(restore + " --allow-shared-bytes")
}

func TestKnownBugRestoredClusterRefusesABucketRestoreThatSharesNoBytes(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterBesideBackup(t)
	cluster.runCommandLines("restore --from file://"+directory, "delete clips/a")
	cluster.runClientCommand("restore", "--bucket", "clips", "--from", "file://"+directory).requireFailure(t, 1, "a copy whose record was lost")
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

func TestKnownBugBucketRestoreMissesACopyThatAnEarlierReleaseHasMade(t *testing.T) {
	t.Parallel()
	previousPath, err := release.Build(t.Context(), clusterversion.V5, t.TempDir())
	require.NoError(t, err)
	cluster, url := startCluster(t, localcluster.Options{Binary: previousPath, Caches: 1}), "file://"+t.TempDir()
	cluster.runCommandLines("put clips/a --location blob", "backup --to "+url, "delete clips/a")
	output, err := exec.CommandContext(newContext(t), previousPath, "restore", "--from", url, "--bucket", "clips", "--as", "preview",
		"--endpoint", cluster.Endpoints()[0], "--certs-dir", cluster.CertificateDirectory()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, machine := range cluster.groupIntoMachines() {
		cluster.installBinary(machine, binaryPath)
	}
	cluster.runCommandLines("upgrade finalize", "restore --bucket clips --confirm-bytes-kept --from "+url, "delete preview/a --enqueue-previous")
	cluster.requireKeys("a")
	require.Equal(t, []string{"blob"}, cluster.listGarbageLocations())
}
