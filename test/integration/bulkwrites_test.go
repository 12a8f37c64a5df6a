package integration

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/test/release"
)

// writeInterceptor returns the reply to the write with number, counted from 0. send forwards that write.
type writeInterceptor func(number int, send func() *wire.Message) *wire.Message

type writeInterceptingNetwork struct {
	importer.Network
	intercept  writeInterceptor
	writeCount *atomic.Int64
}

func (n writeInterceptingNetwork) StartCall(store *wire.Member, request *wire.StoreRequest) func() *wire.Message {
	if request.GetImportWrite() == nil {
		return n.Network.StartCall(store, request)
	}
	return func() *wire.Message {
		return n.intercept(int(n.writeCount.Add(1)-1), func() *wire.Message { return n.Network.StartCall(store, request)() })
	}
}

func (c *testCluster) newInterceptedConfig(intercept writeInterceptor) importer.VersionsConfig {
	loader := c.connectLoader(func(*wire.Import) error { return nil })
	loader.Network = writeInterceptingNetwork{loader.Network, intercept, &atomic.Int64{}}
	httpClient, err := adminclient.NewHTTPClientForRole("", "")
	require.NoError(c.t, err)
	return importer.VersionsConfig{
		Config:   importer.Config{Admin: c.admin, Loader: loader, TemporaryDirectory: c.t.TempDir(), Progress: io.Discard},
		Metadata: zephyrv1connect.NewMetadataServiceClient(httpClient, adminclient.GetBaseURL(c.Endpoints()[0], "")),
	}
}

func (c *testCluster) runInterceptedVersionsImport(input string, intercept writeInterceptor) (importer.VersionsResult, error) {
	return importer.RunVersions(newContext(c.t), c.newInterceptedConfig(intercept), []importer.Input{{Reader: strings.NewReader(input)}})
}

func (c *testCluster) runInterceptedBucketRestore(directory string, intercept writeInterceptor) (*backupclient.BucketResult, error) {
	config := c.newInterceptedConfig(intercept)
	return backupclient.RestoreBucket(newContext(c.t), repository.Directory(directory), backupclient.BucketOptions{
		RestoreOptions: backupclient.RestoreOptions{Admin: c.admin, Loader: config.Loader, Progress: io.Discard},
		Bucket:         backupBucket, AreBytesKept: true, Import: config.Config, Metadata: config.Metadata,
	})
}

// callBeforeWrite returns an interceptor that calls action once, before it forwards any write from firstNumber on.
func callBeforeWrite(firstNumber int, action func()) writeInterceptor {
	callOnce := sync.OnceFunc(action)
	return func(number int, send func() *wire.Message) *wire.Message {
		if number >= firstNumber {
			callOnce()
		}
		return send()
	}
}

// formatHistory returns the input for one key whose oldest version is the null version, and every second one a delete marker.
func formatHistory(bucket string) (input string) {
	for _, fields := range []string{`"source_version":"3","is_delete_marker":true`, `"source_version":"2","location":"dHdv"`, `"source_version":"1","is_delete_marker":true`, `"location":"bnVsbA=="`} {
		input += fmt.Sprintf(`{"bucket":%q,"key":"k","modified_at":"2001-01-01T00:00:00Z",%s}`+"\n", bucket, fields)
	}
	return input
}

const historyLength = 4

func deleteLatestVersion(ctx context.Context, c *client.Client, bucket string) error {
	latest, err := c.GetVersion(ctx, client.GetVersionRequest{Bucket: bucket, Key: "k"})
	if err == nil {
		_, err = c.DeleteVersion(ctx, client.DeleteVersionRequest{Bucket: bucket, Key: "k", Version: &latest.Object.Version, EnqueuePrevious: true})
	}
	return err
}

func TestVersionsImportWritesNothingAfterAClient(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	dialed := cluster.dialClient()
	put := func(bucket string, versioning client.Versioning) error {
		_, err := dialed.Put(newContext(t), client.PutRequest{Bucket: bucket, Key: "k", Location: []byte("client"), Versioning: versioning})
		return err
	}
	remove := func(bucket string, versioning client.Versioning) error {
		_, err := dialed.Delete(newContext(t), client.DeleteRequest{Bucket: bucket, Key: "k", Versioning: versioning})
		return err
	}
	for name, test := range map[string]struct {
		firstNumber, lastNumber int
		write                   func(bucket string) error
	}{
		"put":          {0, historyLength, func(bucket string) error { return put(bucket, client.VersioningEnabled) }},
		"null-put":     {0, historyLength, func(bucket string) error { return put(bucket, client.VersioningSuspended) }},
		"marker":       {0, historyLength, func(bucket string) error { return remove(bucket, client.VersioningEnabled) }},
		"null-marker":  {0, historyLength, func(bucket string) error { return remove(bucket, client.VersioningSuspended) }},
		"delete":       {0, 1, func(bucket string) error { return remove(bucket, 0) }},
		"last-removed": {1, historyLength, func(bucket string) error { return deleteLatestVersion(newContext(t), dialed, bucket) }},
	} {
		for number := test.firstNumber; number <= test.lastNumber; number++ {
			bucket := fmt.Sprint(name, "-", number)
			var expected []client.VersionEntry
			writeAndList := func() {
				assert.NoError(t, test.write(bucket), bucket)
				expected = listBucketVersions(t, dialed, bucket)
			}
			result, err := cluster.runInterceptedVersionsImport(formatHistory(bucket), callBeforeWrite(number, writeAndList))
			require.NoError(t, err, bucket)
			require.EqualValues(t, number, result.WrittenCount, bucket)
			if require.Equal(t, number < historyLength, result.SkippedKeyCount == 1, bucket); number == historyLength {
				writeAndList()
			}
			cluster.runClientCommand("versions", "import", writeInput(t, formatHistory(bucket))).requireFailure(t, 1, `skipped: "`+bucket+`/k"`)
			require.Equal(t, expected, listBucketVersions(t, dialed, bucket), bucket)
		}
	}
	cluster.runClientCommand("versions", "import", writeInput(t, formatHistory("last-removed-2")), "--recreate-deleted").requireSuccess(t)
	require.Len(t, listBucketVersions(t, dialed, "last-removed-2"), historyLength)
	require.Len(t, listAllGarbage(t, dialed, client.ListGarbageRequest{Bucket: "last-removed-3"}), 1)
	cluster.runClientCommand("versions", "import", writeInput(t, formatHistory("last-removed-3")), "--recreate-deleted").requireSuccess(t)
	for range historyLength {
		require.NoError(t, deleteLatestVersion(newContext(t), dialed, "last-removed-3"))
	}
	require.Len(t, listAllGarbage(t, dialed, client.ListGarbageRequest{Bucket: "last-removed-3"}), 2, "the import has taken the first entry back")
}

func TestDelayedWriteOfVersionsImportHasNoEffect(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	dialed := cluster.dialClient()
	for number := range historyLength {
		// The write waits for a repetition, after which a client restores the state that the write expects.
		bucket := fmt.Sprint("paused-", number)
		result, err := cluster.runInterceptedVersionsImport(formatHistory(bucket), callBeforeWrite(number, func() {
			assert.Zero(t, cluster.runClientCommand("versions", "import", writeInput(t, formatHistory(bucket))).exitCode)
			for range historyLength - number {
				assert.NoError(t, deleteLatestVersion(newContext(t), dialed, bucket))
			}
		}))
		require.NoError(t, err)
		require.EqualValues(t, 1, result.SkippedKeyCount)
		require.Len(t, listBucketVersions(t, dialed, bucket), number)

		// The reply is lost. No retry window limits how long that may take.
		bucket = fmt.Sprint("unanswered-", number)
		result, err = cluster.runInterceptedVersionsImport(formatHistory(bucket), func(sentNumber int, send func() *wire.Message) *wire.Message {
			if reply := send(); sentNumber != number {
				return reply
			}
			return rpc.NewError(wire.Code_CODE_DEADLINE_EXCEEDED, "the test has dropped the reply")
		})
		require.NoError(t, err)
		require.Zero(t, result.SkippedKeyCount)
		require.Len(t, listBucketVersions(t, dialed, bucket), historyLength)
	}
}

func TestImportRefusesABucketWithOnlyDeleteMarkers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	cluster.splitRange(backupBucket, "m")
	cluster.runClientCommand("delete", "clips/zz", "--versioning", "enabled").requireSuccess(t)
	cluster.runClientCommand("import", writeInput(t, threeObjects)).requireFailure(t, 1, "bucket clips is not empty: clips/zz")
	cluster.requireKeys()
}

func TestBucketRestoreUndoesNoWriteBesideItsAttachments(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	run := func(commandLine string) {
		assert.Zero(t, cluster.runClientCommand(strings.Fields(commandLine)...).exitCode, commandLine)
	}
	for _, key := range []string{"committed", "swept", "untouched"} {
		run("attachments put clips/" + key + " intent --location " + key)
	}
	for _, key := range []string{"deleted", "replaced", "restored"} {
		run("put clips/" + key + " --location " + key)
	}
	run("backup --to file://" + directory)
	run("attachments delete clips/untouched intent --enqueue-previous")
	for _, key := range []string{"deleted", "replaced", "restored"} {
		run("delete --enqueue-previous clips/" + key)
	}
	result, err := cluster.runInterceptedBucketRestore(directory, callBeforeWrite(0, func() {
		run(`put clips/committed --location committed --attachment {"name":"intent","action":"ATTACHMENT_ACTION_DELETE","if_exists":true}`)
		run("attachments delete clips/swept intent --enqueue-previous")
		run("delete clips/deleted")
		run("put clips/replaced --location client")
	}))
	require.NoError(t, err)
	cluster.requireKeys("committed", "replaced", "restored")
	require.Equal(t, []string{"untouched:intent=@untouched"}, listAttachmentNames(t, cluster.dialClient(), client.ListAttachmentsRequest{}))
	require.Equal(t, []string{"deleted", "replaced", "swept"}, cluster.listGarbageLocations(), "only what is restored leaves the queue")
	require.EqualValues(t, 2, result.OmittedAttachmentCount)
	require.Equal(t, 2, result.RemovedGarbageCount)
}

func (c *testCluster) listGarbageLocations() (locations []string) {
	for _, entry := range listAllGarbage(c.t, c.dialClient(), client.ListGarbageRequest{}) {
		locations = append(locations, string(entry.Object.Location))
	}
	return locations
}

func TestBucketRestoreRefusesBytesThatACollectorMayHaveFreed(t *testing.T) {
	t.Parallel()
	cluster, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	cluster.runClientCommand("put", "clips/a", "--location", "blob").requireSuccess(t)
	cluster.runClientCommand("backup", "--to", url).requireSuccess(t)
	cluster.runClientCommand("delete", "clips/a", "--enqueue-previous").requireSuccess(t)
	version := listAllGarbage(t, cluster.dialClient(), client.ListGarbageRequest{})[0].Object.Version
	cluster.runClientCommand("garbage", "ack", "clips/a", fmt.Sprint(version)).requireSuccess(t)
	cluster.splitRange(backupBucket, "")
	cluster.runClientCommand("restore", "--from", url, "--bucket", "clips").requireFailure(t, 1, "a collector may have freed bytes of bucket clips since the backup began")
	cluster.requireKeys()
	cluster.runClientCommand("restore", "--from", url, "--bucket", "clips", "--confirm-bytes-kept").requireSuccess(t)
	cluster.requireKeys("a")
}

func TestRestoreAcceptsNoWriteThatMissesAHistory(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	source.runClientCommand("put", "clips/k", "--versioning", "enabled").requireSuccess(t) // No count of the backup shows this version.
	source.runClientCommand("backup", "--to", "file://"+directory).requireSuccess(t)

	target := startCluster(t, localcluster.Options{Caches: 1})
	require.NoError(t, target.runInterceptedRestore(directory, callBeforeFirstRecords(func() error {
		assert.NotZero(t, target.runClientCommand("put", "clips/k", "--timeout", "1s").exitCode)
		return nil
	})))
	require.Equal(t, listBucketVersions(t, source.dialClient(), backupBucket), listBucketVersions(t, target.dialClient(), backupBucket))

	target = startCluster(t, localcluster.Options{Caches: 1})
	writeOnce := sync.OnceFunc(func() { assert.Zero(t, target.runClientCommand("put", "clips/k", "--versioning", "enabled").exitCode) })
	require.ErrorContains(t, target.runInterceptedRestore(directory, func(load *wire.Import) error {
		if load.Restore != nil {
			writeOnce()
		}
		return nil
	}), "since the restore began; restore into a new cluster")
	require.Len(t, listBucketVersions(t, target.dialClient(), backupBucket), 1)
}

func TestBucketThatWasEmptiedAfterAnInterruptedRestoreNeedsAFlag(t *testing.T) {
	t.Parallel()
	cluster, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	cluster.splitRange(backupBucket, "m")
	for _, key := range []string{"a", "b", "z"} {
		cluster.putObject(key)
	}
	cluster.runClientCommand("backup", "--to", url).requireSuccess(t)
	cluster.deleteKeys("a", "b", "z")
	_, err := backupclient.RestoreBucket(newContext(t), repository.Directory(strings.TrimPrefix(url, "file://")), backupclient.BucketOptions{
		RestoreOptions: backupclient.RestoreOptions{Admin: cluster.admin, Loader: cluster.connectLoader(interruptAtLastObject), Progress: io.Discard},
		Bucket:         backupBucket, Import: importer.Config{TemporaryDirectory: t.TempDir()},
	})
	require.ErrorContains(t, err, errInterrupted.Error())
	cluster.deleteKeys("a", "b")
	cluster.runClientCommand("restore", "--from", url, "--bucket", backupBucket).requireFailure(t, 1, "--resume keeps those deletes")
	cluster.requireKeys()
	cluster.runClientCommand("restore", "--from", url, "--bucket", backupBucket, "--recreate-deleted").requireSuccess(t)
	cluster.requireKeys("a", "b", "z")
}

func TestBucketRestoreVerifiesEveryFileBeforeItsFirstChange(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	for _, commandLine := range []string{ // Each range has records of one keyspace.
		"attachments put clips/a n", "split clips/b", "put clips/b --change-label l", "delete clips/b", "split clips/c", "put clips/c",
		"delete clips/c --enqueue-previous", "split clips/d", "delete clips/d --versioning enabled", "split clips/e", "put clips/e", "split clips/f", "attachments put clips/f n",
	} {
		cluster.runClientCommand(strings.Fields(commandLine)...).requireSuccess(t)
	}
	cluster.runClientCommand("backup", "--to", "file://"+directory).requireSuccess(t)
	paths, err := filepath.Glob(filepath.Join(directory, "data", "*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 6)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, path+".moved"))
		cluster.runClientCommand("restore", "--from", "file://"+directory, "--bucket", backupBucket, "--as", "copy").requireFailure(t, 1, filepath.Base(path))
		require.NoError(t, os.Rename(path+".moved", path))
		require.Empty(t, listBucketVersions(t, cluster.dialClient(), "copy"))
		require.Empty(t, listAttachmentNames(t, cluster.dialClient(), client.ListAttachmentsRequest{Bucket: "copy"}))
	}
}

func TestBucketRestoreReclaimsMoreEntriesThanFitInAWrite(t *testing.T) {
	t.Parallel()
	const entryCount = 2500
	cluster, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	dialed := cluster.dialClient()
	cluster.runClientCommand("put", "clips/k", "--location", "shared").requireSuccess(t)
	cluster.runClientCommand("delete", "clips/marker", "--versioning", "enabled", "--source-version", "m").requireSuccess(t)
	cluster.runClientCommand("backup", "--to", url).requireSuccess(t)
	cluster.runClientCommand("versions", "delete", "clips/marker", "--source-version", "m").requireSuccess(t)
	cluster.deleteKeys("k")
	var writers errgroup.Group
	writers.SetLimit(64)
	for range entryCount {
		writers.Go(func() error {
			put, err := dialed.Put(newContext(t), client.PutRequest{Bucket: backupBucket, Key: "k", Location: []byte("shared"), Versioning: client.VersioningEnabled})
			if err == nil {
				_, err = dialed.DeleteVersion(newContext(t), client.DeleteVersionRequest{Bucket: backupBucket, Key: "k", Version: &put.Object.Version, EnqueuePrevious: true})
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	output := cluster.runClientCommand("restore", "--from", url, "--bucket", backupBucket, "--confirm-bytes-kept").requireSuccess(t)
	require.Contains(t, output, fmt.Sprintf("removed %d entries", entryCount))
	cluster.deleteKeys("k")
	require.Empty(t, cluster.listGarbageLocations())
}

func TestBulkWritesNeedVersion6(t *testing.T) {
	t.Parallel()
	previousPath, err := release.Build(t.Context(), clusterversion.V5, t.TempDir())
	require.NoError(t, err)
	c, url := startCluster(t, localcluster.Options{Binary: previousPath, Caches: 1}), "file://"+t.TempDir()
	for _, commandLine := range []string{
		"put plain/k", "put located/k --location blob", "put queued/k", "delete marked/k --versioning enabled", "attachments put attached/k n", "backup --to " + url,
		"delete located/k", "delete queued/k --enqueue-previous",
	} {
		c.runClientCommand(strings.Fields(commandLine)...).requireSuccess(t)
	}
	restore := "restore --from " + url + " --bucket "
	c.runClientCommand(strings.Fields(restore + "plain --as copy")...).requireSuccess(t)
	c.runClientCommand(strings.Fields(restore+"located")...).requireFailure(t, 1, "--confirm-bytes-kept")
	commandLines := []string{
		"versions import --confirm-first-import " + writeInput(t, formatHistory(backupBucket)), "import-unproven " + writeUnprovenPuts(t, "k"),
		restore + "queued --confirm-bytes-kept",
		restore + "marked --as marked-copy --confirm-bytes-kept", restore + "attached --as attached-copy --confirm-bytes-kept",
	}
	for _, commandLine := range commandLines {
		c.runClientCommand(strings.Fields(commandLine)...).requireFailure(t, 2, finalizationAdvice)
	}
	for _, machine := range c.groupIntoMachines() {
		c.installBinary(machine, binaryPath)
	}
	c.runClientCommand("upgrade", "finalize").requireSuccess(t)
	c.runClientCommand(strings.Fields(restore+"located")...).requireFailure(t, 1, "--confirm-bytes-kept") // The ranges have no record of earlier collections.
	for _, commandLine := range commandLines {
		c.runClientCommand(strings.Fields(commandLine)...).requireSuccess(t)
	}
	c.waitUntilVerified()
}

func TestChangedInputOfVersionsImportUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	dialed, addedLine := cluster.dialClient(), `{"bucket":"added","key":"k","modified_at":"2001-01-01T00:00:00Z"}`
	cluster.runClientCommand("versions", "import", writeInput(t, formatHistory(backupBucket))).requireSuccess(t)
	for remainingCount := historyLength - 1; remainingCount >= 0; remainingCount-- {
		require.NoError(t, deleteLatestVersion(newContext(t), dialed, backupBucket))
		cluster.runClientCommand("versions", "import", writeInput(t, formatHistory(backupBucket)+addedLine)).requireFailure(t, 1, "clips/k is in the key span of an earlier import")
		require.Len(t, listBucketVersions(t, dialed, backupBucket), remainingCount)
	}
	cluster.runClientCommand("versions", "import", writeInput(t, addedLine)).requireSuccess(t)
}

func TestObjectWithoutALocationReclaimsOnlyItsOwnGarbage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	dialed := cluster.dialClient()
	for bucket, command := range map[string][]string{"objects": {"import"}, "versions": {"versions", "import"}} {
		for _, fields := range []string{"--size 1 --modified-at 2001-01-01T00:00:00Z", "--size 2 --modified-at 2001-01-01T00:00:00Z", "--size 1"} {
			cluster.runClientCommand(strings.Fields("put --enqueue-previous " + bucket + "/k " + fields)...).requireSuccess(t)
		}
		cluster.runClientCommand("delete", bucket+"/k", "--enqueue-previous").requireSuccess(t)
		expected := listAllGarbage(t, dialed, client.ListGarbageRequest{Bucket: bucket})[1:]
		input := writeInput(t, fmt.Sprintf(`{"bucket":%q,"key":"k","size":1,"modified_at":"2001-01-01T00:00:00Z"}`, bucket))
		cluster.runClientCommand(append(command, input)...).requireSuccess(t)
		require.Equal(t, expected, listAllGarbage(t, dialed, client.ListGarbageRequest{Bucket: bucket}), bucket)
	}
}

func TestSecondRestoreOfABucketInAnotherClusterNeedsSharedBytes(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	source.runClientCommand("put", "clips/a", "--location", "blob").requireSuccess(t)
	source.runClientCommand("backup", "--to", url).requireSuccess(t)
	target := startCluster(t, localcluster.Options{Caches: 1})
	runRestore := func(arguments ...string) commandResult {
		return target.runClientCommand(append([]string{"restore", "--from", url, "--bucket", backupBucket}, arguments...)...)
	}
	runRestore("--as", "preview").requireSuccess(t)
	runRestore().requireFailure(t, 1, "bucket clips would refer to the same bytes as bucket preview")
	runRestore("--as", "other").requireFailure(t, 1, "bucket other would refer to the same bytes as bucket preview")
	target.runClientCommand("delete", "preview/a").requireSuccess(t)
	runRestore().requireSuccess(t)
}

func TestCopyOfABucketKeepsTheGarbageOfAKeyThatAClientTakes(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	originalKeys := []string{"deleted", "loaded", "replaced"}
	for _, key := range originalKeys {
		cluster.runCommandLines("put plain/"+key+" --location "+key, "put versioned/"+key+" --location "+key)
	}
	cluster.runCommandLines("delete versioned/marker --versioning suspended", "backup --to file://"+directory, "versions delete versioned/marker --null-version", "split m/k")
	for _, bucket := range []string{"plain", "versioned"} {
		for _, key := range originalKeys {
			cluster.runCommandLines("delete " + bucket + "/" + key + " --enqueue-previous")
		}
		copyBucket := "copy-" + bucket
		takeKeys := func() error {
			assert.Zero(t, cluster.runClientCommand("delete", copyBucket+"/deleted").exitCode)
			assert.Zero(t, cluster.runClientCommand("put", copyBucket+"/replaced", "--location", "client").exitCode)
			return nil
		}
		config := cluster.newInterceptedConfig(nil)
		options := backupclient.BucketOptions{
			RestoreOptions: backupclient.RestoreOptions{Admin: cluster.admin, Progress: io.Discard, Loader: cluster.connectLoader(callBeforeFirstRecords(takeKeys))},
			Bucket:         bucket, TargetBucket: copyBucket, AreBytesKept: true, Import: config.Config, Metadata: config.Metadata,
		}
		result, err := backupclient.RestoreBucket(newContext(t), repository.Directory(directory), options)
		require.NoError(t, err)
		require.Equal(t, 1, result.RemovedGarbageCount, bucket)
		require.ElementsMatch(t, []string{"deleted", "replaced"}, cluster.listGarbageLocations(), bucket)
		// The listing withholds an entry while its key has the location.
		cluster.runCommandLines("delete " + copyBucket + "/loaded")
		dialed := cluster.dialClient()
		entries := listAllGarbage(t, dialed, client.ListGarbageRequest{})
		require.Len(t, entries, 2, bucket)
		require.NoError(t, dialed.AckGarbage(newContext(t), client.AckGarbageRequest{Entries: entries}))
	}
	cluster.waitUntilVerified()
}

func TestCopyOfABucketGetsNoGarbageOfTheLocationsThatItHas(t *testing.T) {
	t.Parallel()
	cluster, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	restore := "restore --bucket original --as clips --allow-shared-bytes --confirm-bytes-kept --from " + url
	cluster.runCommandLines("put original/a --location first", "put original/b --location second", "backup --to "+url, restore,
		"delete clips/b", "delete original/a --enqueue-previous", restore+" --resume --recreate-deleted", "delete clips/a")
	require.Empty(t, cluster.listGarbageLocations())
}
