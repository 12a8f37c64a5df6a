package integration

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestBucketRestoresIntoALiveCluster(t *testing.T) {
	t.Parallel()
	const keyCount = 30
	cluster, directory := startCluster(t, localcluster.Options{Caches: 1, TLS: true}), t.TempDir()
	url, dialed := "file://"+directory, cluster.dialClient()
	putObject := func(bucket, key, location string) client.Object {
		result, err := dialed.Put(newContext(t), client.PutRequest{Bucket: bucket, Key: key, Location: []byte(location), EnqueuePrevious: true})
		require.NoError(t, err)
		return result.Object
	}
	listObjects := func(bucket string) (objects []client.Object) {
		for item, err := range dialed.ListAll(newContext(t), client.ListRequest{Bucket: bucket}) {
			require.NoError(t, err)
			objects = append(objects, *item.Object)
		}
		return objects
	}
	deleteObject := func(key string) {
		_, err := dialed.Delete(newContext(t), client.DeleteRequest{Bucket: "clips", Key: key, EnqueuePrevious: true})
		require.NoError(t, err)
	}
	runRestore := func(arguments ...string) commandResult {
		return cluster.runClientCommand(append([]string{"restore", "--from", url}, arguments...)...)
	}
	putObject("clip", "before", "")
	putObject("clips-2", "after", "")
	for index := range keyCount {
		putObject("clips", fmt.Sprintf("%02d", index), fmt.Sprint("location-", index))
	}
	cluster.splitRange("clips", "15")
	cluster.runClientCommand("backup", "--to", url).requireSuccess(t)
	expected := listObjects("clips")
	requireRestored := func(bucket string, minVersion uint64) {
		t.Helper()
		actual := listObjects(bucket)
		require.Len(t, actual, keyCount)
		for index, object := range actual {
			require.Greater(t, object.Version, minVersion)
			require.Equal(t, object.Version, object.Revision)
			object.Version, object.Revision = expected[index].Version, expected[index].Revision
			require.Equal(t, expected[index], object)
		}
	}

	runRestore("--bucket", "clips").requireFailure(t, 1, "bucket clips is not empty") // It equals the backup.
	newer := putObject("clips", "07", "newer location")
	runRestore("--bucket", "clips").requireFailure(t, 1, "bucket clips is not empty")
	require.Len(t, listAllGarbage(t, dialed, client.ListGarbageRequest{}), 1, "a refused restore changes nothing")
	runRestore("--bucket", "absent").requireFailure(t, 1, "backup 1 has no object in bucket absent")
	runRestore("--as", "copy").requireFailure(t, 2, "--as needs --bucket")
	runRestore("--bucket", "").requireFailure(t, 2, "bucket is empty")

	for _, object := range expected {
		deleteObject(object.Key)
	}
	require.Empty(t, listObjects("clips"))
	_, err := dialed.Get(newContext(t), client.GetRequest{Bucket: "clips", Key: "07"})
	require.ErrorIs(t, err, client.ErrNotFound)

	paths, err := filepath.Glob(filepath.Join(directory, "data", "*", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(paths[0], paths[0]+".moved"))
	runRestore("--bucket", "clips").requireFailure(t, 1, filepath.Base(paths[0]))
	require.Empty(t, listObjects("clips"))
	require.NoError(t, os.Rename(paths[0]+".moved", paths[0]))

	runRestore("--bucket", "clips").requireFailure(t, 1, "has 30 entries with locations to restore")
	require.Empty(t, listObjects("clips"))
	require.Contains(t, runRestore("--bucket", "clips", "--confirm-bytes-kept").requireSuccess(t), "removed 30 entries of the garbage queue")
	requireRestored("clips", keyCount)
	restored, err := dialed.Get(newContext(t), client.GetRequest{Bucket: "clips", Key: "07"})
	require.NoError(t, err)
	require.Greater(t, restored.Version, newer.Version)
	garbage := listAllGarbage(t, dialed, client.ListGarbageRequest{})
	require.Len(t, garbage, 1)
	require.Equal(t, newer.Version, garbage[0].Object.Version)

	runRestore("--bucket", "clips").requireFailure(t, 1, "bucket clips is not empty")
	deleteObject("07")
	require.Contains(t, runRestore("--bucket", "clips", "--resume").requireSuccess(t), "29 existed and 1 have been deleted")
	require.Len(t, listObjects("clips"), keyCount-1)

	runRestore("--bucket", "clips", "--as", "copy", "--confirm-bytes-kept").requireFailure(t, 1, "bucket copy would refer to the same bytes as bucket clips")
	runRestore("--bucket", "clips", "--as", "copy", "--allow-shared-bytes").requireFailure(t, 1, "has 1 entries with locations to restore")
	require.Empty(t, listObjects("copy"))
	require.Contains(t, runRestore("--bucket", "clips", "--as", "copy", "--allow-shared-bytes", "--confirm-bytes-kept").requireSuccess(t), "removed 1 entries")
	requireRestored("copy", 0)
	require.Len(t, listObjects("clip"), 1)
	require.Len(t, listObjects("clips-2"), 1)
}

// listBucketVersions returns the versions of bucket, without the numbers that a restore assigns anew.
func listBucketVersions(t *testing.T, c *client.Client, bucket string) []client.VersionEntry {
	page, err := c.ListVersions(newContext(t), client.ListVersionsRequest{Bucket: bucket})
	require.NoError(t, err)
	require.Empty(t, page.NextPageToken)
	for index := range page.Versions {
		page.Versions[index].Object.Version, page.Versions[index].Object.Revision = 0, 0
	}
	return page.Versions
}

func TestBucketRestoresWithItsVersions(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	dialed := source.dialClient()
	putVersion := func(bucket, key, location string, versioning client.Versioning) {
		_, err := dialed.Put(newContext(t), client.PutRequest{Bucket: bucket, Key: key, Location: []byte(location), Attributes: []byte("a"), Versioning: versioning})
		require.NoError(t, err)
	}
	source.runClientCommand("versions", "import", writeInput(t, versionLines)).requireSuccess(t)
	source.splitRange("clips", "m")
	putVersion("clips", "b", "unversioned", 0)
	putVersion("clips", "n", "first", client.VersioningEnabled)
	putVersion("clips", "n", "second", client.VersioningEnabled)
	_, err := dialed.Update(newContext(t), client.UpdateRequest{Bucket: "clips", Key: "n", Location: new([]byte("moved"))})
	require.NoError(t, err)
	putVersion("deleted", "key", "first", client.VersioningEnabled)
	putVersion("deleted", "key", "second", client.VersioningEnabled)
	source.runClientCommand("delete", "deleted/key").requireFailure(t, 4, "has_versions: ")
	source.runClientCommand("delete", "deleted/key", "--versioning", "enabled").requireSuccess(t)
	source.runClientCommand("backup", "--to", url).requireSuccess(t)
	expected := listBucketVersions(t, dialed, "clips")
	runRestore := func(cluster *testCluster, arguments ...string) commandResult {
		return cluster.runClientCommand(append([]string{"restore", "--from", url, "--bucket"}, arguments...)...)
	}
	runRestore(source, "clips").requireFailure(t, 1, "bucket clips is not empty")

	// The label makes ListGarbage withhold the entries.
	page, err := dialed.ListVersions(newContext(t), client.ListVersionsRequest{Bucket: "clips"})
	require.NoError(t, err)
	for _, entry := range page.Versions {
		request := client.DeleteVersionRequest{Bucket: "clips", Key: entry.Object.Key, Version: &entry.Object.Version, EnqueuePrevious: true, ChangeLabel: "label"}
		_, err := dialed.DeleteVersion(newContext(t), request)
		require.NoError(t, err)
	}
	require.Empty(t, listAllGarbage(t, dialed, client.ListGarbageRequest{}))
	require.Contains(t, runRestore(source, "clips", "--confirm-bytes-kept").requireSuccess(t), "removed 7 entries of the garbage queue")
	require.Equal(t, expected, listBucketVersions(t, dialed, "clips"))
	changes, err := dialed.ListChanges(newContext(t), client.ListChangesRequest{})
	require.NoError(t, err)
	require.Len(t, changes.Changes, len(expected), "a restore adds no change")

	runRestore(source, "deleted", "--as", "marked", "--allow-shared-bytes").requireSuccess(t)
	versions := listBucketVersions(t, dialed, "marked")
	require.Len(t, versions, 3)
	require.True(t, versions[0].Object.IsDeleteMarker, "the key has no object, as in the backup")

	// Another cluster gets the bucket from a command that is killed after its first version.
	target := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	dialed = target.dialClient()
	command := exec.CommandContext(newContext(t), binaryPath, "restore", "--from", url, "--bucket", "clips", "--max-rate", "1", "--endpoint", target.Endpoints()[0])
	require.NoError(t, command.Start())
	waitUntil(t, "the restore has written a version", func() error {
		if len(listBucketVersions(t, dialed, "clips")) == 0 {
			return client.ErrNotFound
		}
		return nil
	})
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	runRestore(target, "clips").requireFailure(t, 1, "--resume continues")
	runRestore(target, "clips", "--resume").requireSuccess(t)
	require.Equal(t, expected, listBucketVersions(t, dialed, "clips"))

	putVersion("clips", "n", "of a client", client.VersioningEnabled)
	expected = listBucketVersions(t, dialed, "clips")
	runRestore(target, "clips", "--resume").requireFailure(t, 1, "1 keys were skipped")
	require.Equal(t, expected, listBucketVersions(t, dialed, "clips"))
}

func TestBucketRestoreRemovesAGarbageQueueOfSeveralPages(t *testing.T) {
	t.Parallel()
	const keyCount = 1200
	cluster, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	dialed := cluster.dialClient()
	cluster.importObjects(keyCount, 1000)
	cluster.splitRange(backupBucket, "001100")
	cluster.runClientCommand("backup", "--to", url).requireSuccess(t)
	var group errgroup.Group
	group.SetLimit(64)
	for index := range keyCount {
		group.Go(func() error {
			_, err := dialed.Delete(newContext(t), client.DeleteRequest{Bucket: backupBucket, Key: fmt.Sprintf("%06d", index), EnqueuePrevious: true})
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, cluster.Kill(cluster.findRange(backupBucket, "000000").Leader))
	output := cluster.runClientCommand("restore", "--from", url, "--bucket", backupBucket, "--confirm-bytes-kept").requireSuccess(t)
	require.Contains(t, output, fmt.Sprintf("removed %d entries", keyCount))
	require.Empty(t, listAllGarbage(t, dialed, client.ListGarbageRequest{}))
	require.Len(t, cluster.readContent(), keyCount)
}
