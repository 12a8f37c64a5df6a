package integration

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/test/release"
)

// requireRefusal requires commandLine to exit with 1 and message. No argument may contain a space.
func (c *testCluster) requireRefusal(commandLine, message string) {
	c.t.Helper()
	c.runClientCommand(strings.Fields(commandLine)...).requireFailure(c.t, 1, message)
}

// restoreBucket restores bucket from directory as targetBucket, without a flag.
func (c *testCluster) restoreBucket(directory, bucket, targetBucket string, intercept func(*wire.Import) error) error {
	_, err := backupclient.RestoreBucket(newContext(c.t), repository.Directory(directory), backupclient.BucketOptions{
		RestoreOptions: backupclient.RestoreOptions{Admin: c.admin, Loader: c.connectLoader(intercept), Progress: io.Discard},
		Bucket:         bucket, TargetBucket: targetBucket, Import: importer.Config{TemporaryDirectory: c.t.TempDir()},
	})
	return err
}

func TestBulkLoadsDoNotTrustTheMissingRecordsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	previousPath, err := release.Build(t.Context(), clusterversion.V5, t.TempDir())
	require.NoError(t, err)
	cluster := startCluster(t, localcluster.Options{Binary: previousPath, Caches: 1})
	url, copyURL, input := "file://"+t.TempDir(), "file://"+t.TempDir(), writeInput(t, formatHistory("imported"))
	runPreviousRelease := func(commandLine string) {
		arguments := append(strings.Fields(commandLine), "--endpoint", cluster.Endpoints()[0], "--certs-dir", cluster.CertificateDirectory())
		output, err := exec.CommandContext(newContext(t), previousPath, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	restore := "restore --bucket clips --from " + url
	cluster.runCommandLines("put clips/a --location blob", "backup --to "+url, "delete clips/a")
	runPreviousRelease(restore + " --as preview")
	runPreviousRelease("backup --to " + copyURL)
	runPreviousRelease("versions import " + input)
	dialed := cluster.dialClient()
	for range historyLength {
		require.NoError(t, deleteLatestVersion(newContext(t), dialed, "imported"))
	}
	cluster.requireRefusal(restore+" --confirm-bytes-kept", "the same bytes as bucket preview")
	for _, machine := range cluster.groupIntoMachines() {
		cluster.installBinary(machine, binaryPath)
	}
	cluster.runCommandLines("upgrade finalize")

	cluster.requireRefusal("versions import "+input, "--confirm-first-import")
	require.Empty(t, listBucketVersions(t, dialed, "imported"))
	firstImport := "versions import --confirm-first-import " + writeInput(t, formatHistory("first"))
	cluster.runCommandLines(firstImport)
	require.NoError(t, deleteLatestVersion(newContext(t), dialed, "first"))
	cluster.requireRefusal(firstImport, "1 keys were skipped")
	require.Len(t, listBucketVersions(t, dialed, "first"), historyLength-1)

	cluster.requireRefusal(restore+" --confirm-bytes-kept", "the same bytes as bucket preview")
	laterURL := "file://" + t.TempDir()
	cluster.runCommandLines("backup --to "+laterURL, "delete preview/a --enqueue-previous", restore+" --confirm-bytes-kept")
	cluster.requireKeys("a")
	require.NotContains(t, cluster.listGarbageLocations(), "blob")
	cluster.requireRefusal("restore --bucket preview --confirm-bytes-kept --recreate-deleted --from "+laterURL, "the same bytes as bucket clips")

	other := startCluster(t, localcluster.Options{Caches: 1})
	other.runCommandLines("restore --bucket preview --from " + copyURL)
	other.requireRefusal(restore, "the same bytes as bucket preview")
}

func TestBucketRestoreSearchesStoresOfVersion4(t *testing.T) {
	t.Parallel()
	previousPath, err := release.Build(t.Context(), clusterversion.V4, t.TempDir())
	require.NoError(t, err)
	cluster, url := startCluster(t, localcluster.Options{Binary: previousPath, Caches: 1}), "file://"+t.TempDir()
	restore := "restore --bucket clips --confirm-bytes-kept --from " + url
	cluster.runCommandLines("split m/k", "put clips/a --location blob", "put preview/a --location blob", "backup --to "+url, "delete clips/a")
	cluster.requireRefusal(restore, "the same bytes as bucket preview")
	cluster.runCommandLines("delete preview/a --enqueue-previous", restore)
	cluster.requireKeys("a")
	require.Empty(t, cluster.listGarbageLocations())
}

// startClusterWithUnknownCopy returns an empty cluster, and two backups with the same location: one of clips, and one of
// preview, whose cluster has lost the record that it is a copy.
func startClusterWithUnknownCopy(t *testing.T) (_ *testCluster, directory, copyDirectory string) {
	source, directory := startClusterBesideBackup(t)
	url, copyDirectory := "file://"+t.TempDir(), t.TempDir()
	source.runCommandLines("restore --bucket clips --as preview --from file://"+directory, "backup --to "+url)
	startCluster(t, localcluster.Options{Caches: 1}).runCommandLines("restore --from "+url, "backup --to file://"+copyDirectory)
	return startCluster(t, localcluster.Options{Caches: 1}), directory, copyDirectory
}

func TestBucketRestoreFindsACopyWhoseBackupHasNoRecord(t *testing.T) {
	t.Parallel()
	cluster, directory, copyDirectory := startClusterWithUnknownCopy(t)
	restore := "restore --bucket clips --from file://" + directory
	cluster.runCommandLines("split d/k", "restore --bucket preview --from file://"+copyDirectory)
	cluster.requireRefusal(restore, "the same bytes as bucket preview")
	cluster.runCommandLines("put preview/a --location newer --versioning enabled")
	cluster.requireRefusal(restore, "the same bytes as bucket preview")
	cluster.runCommandLines("versions delete preview/a --null-version --enqueue-previous")
	cluster.requireRefusal(restore, "the garbage queue of bucket preview has 1 entries")
	cluster.runCommandLines(fmt.Sprint("garbage ack preview/a ", listAllGarbage(t, cluster.dialClient(), client.ListGarbageRequest{})[0].Object.Version))
	cluster.requireRefusal(restore, "may have freed the bytes of a copy without a record")
	cluster.runCommandLines(restore + " --confirm-bytes-kept")
}

func TestLastOfTwoConcurrentRestoresWithoutARecordFails(t *testing.T) {
	t.Parallel()
	cluster, directory, copyDirectory := startClusterWithUnknownCopy(t)
	err := cluster.restoreBucket(directory, "clips", "", callBeforeFirstRecords(func() error {
		return cluster.restoreBucket(copyDirectory, "preview", "", func(*wire.Import) error { return nil })
	}))
	require.ErrorContains(t, err, "the same bytes as bucket preview, which another restore has loaded")
}

func TestRestoredClusterRestoresABucketThatSharesNoBytes(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterBesideBackup(t)
	cluster.runCommandLines("restore --from file://"+directory, "delete clips/a", "put other/a --location unrelated", "restore --bucket clips --from file://"+directory)
	cluster.requireKeys("a")
}

// callAtImportSpan returns an interceptor that calls action before a bucket's restore opens the span of its objects.
func callAtImportSpan(action func() error) func(*wire.Import) error {
	callOnce := sync.OnceValue(action)
	return func(load *wire.Import) error {
		if load.MarkedSpan.GetKind() == importhistory.Open && len(load.MarkedSpan.BucketFilter) > 0 {
			return callOnce()
		}
		return nil
	}
}

func TestRefusedBucketRestoreDoesNotCountAsACopy(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(func() error) func(*wire.Import) error{"claimed": callAtImportSpan, "open": callBeforeFirstRecords} {
		cluster, directory := startClusterBesideBackup(t)
		// The copy starts after the first check of the original's restore, and has loaded nothing by its second.
		err := cluster.restoreBucket(directory, "clips", "", callBeforeFirstImport(func() {
			assert.ErrorContains(t, cluster.restoreBucket(directory, "clips", "preview", interrupt(func() error { return errInterrupted })), errInterrupted.Error())
		}))
		require.ErrorContains(t, err, "the same bytes as bucket preview", name)
		cluster.requireKeys()
		restore := "restore --bucket clips --from file://" + directory
		cluster.runCommandLines(restore+" --as preview --resume", "delete preview/a", restore)
	}
}

func TestBucketRestoreThatHasLostItsClaimChecksAgain(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterBesideBackup(t)
	restore := "restore --bucket clips --from file://" + directory
	// Another run for the same target ends the claim, and its object is deleted before the copy is made.
	otherURL := "file://" + t.TempDir()
	cluster.runCommandLines("put clips/b --location other", "backup --to "+otherURL, "delete clips/b")
	err := cluster.restoreBucket(directory, "clips", "", callAtImportSpan(func() error {
		for _, commandLine := range []string{"restore --bucket clips --from " + otherURL, "delete clips/b", restore + " --as preview"} {
			assert.Zero(t, cluster.runClientCommand(strings.Fields(commandLine)...).exitCode, commandLine)
		}
		return nil
	}))
	require.ErrorContains(t, err, "the same bytes as bucket preview")
	cluster.requireKeys()
}

func TestBackupWithManyRecordsOfCopiesIsContinuedAndRestored(t *testing.T) {
	t.Parallel()
	const rangeCount, copiesPerRange = 4, 200
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	for rangeIndex := range rangeCount {
		source.runCommandLines(fmt.Sprintf("split b%d/k", rangeIndex))
	}
	require.NoError(t, bulkjob.ForEach(newContext(t), []int{0, 1, 2, 3}, rangeCount, func(ctx context.Context, rangeIndex int) (err error) {
		loader := source.connectLoader(func(*wire.Import) error { return nil })
		span := importhistory.GetCopySpan(fmt.Sprintf("b%d%s", rangeIndex, strings.Repeat("b", keys.MaxBucketBytes-2)))
		for index := 0; index < copiesPerRange && err == nil; index++ {
			run := importhistory.NewRun(fmt.Appendf(nil, "%s%0*d", importhistory.CopyInputPrefix, keys.MaxBucketBytes, index), nil)
			err = loader.UpdateRanges(ctx, span.Start, span.End, &wire.Import{Run: run, MarkedSpan: importhistory.NewSpan(nil, importhistory.Loaded, span)})
		}
		return err
	}))
	source.runCommandLines("put clips/a", "backup --to "+url, "backup --to "+url)
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runCommandLines("restore --from " + url)
	target.requireKeys("a")
}

func TestRestoresThatWereKilledWithTheirClaimsDoNotBlockEachOther(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterBesideBackup(t)
	// The first is killed before it can withdraw the claim that it has made beside the second.
	startSecond := callBeforeFirstImport(func() {
		assert.Error(t, cluster.restoreBucket(directory, "clips", "second", callAtImportSpan(func() error { return errInterrupted })))
	})
	require.Error(t, cluster.restoreBucket(directory, "clips", "first", func(load *wire.Import) error {
		if load.MarkedSpan.GetKind() == importhistory.Loaded && strings.HasPrefix(string(load.Run.GetInputId()), "claim of") {
			return errInterrupted
		}
		return startSecond(load)
	}))
	restore := "restore --bucket clips --from file://" + directory
	cluster.requireRefusal(restore+" --as second", "the same bytes as bucket first")
	cluster.runCommandLines(restore + " --as first")
}
