package gateway_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func TestRestoredClusterMustAdoptDirectory(t *testing.T) {
	ctx, binary, backupURL := t.Context(), buildGateway(t), "file://"+t.TempDir()
	original := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	process := original.startProcess(binary)
	original.first, original.second = process.client, process.client
	require.Empty(t, getErrorCode(original.first.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: original.bucket})))
	original.putObject("freed", "body")
	freedPath := original.listFiles()[0]
	original.setVersioning(types.BucketVersioningStatusEnabled)
	original.putObject("kept", "noncurrent")
	original.putObject("kept", "body")
	completion := original.uploadParts("multipart", "part")
	runCommand(t, zephyrBinary, "backup", "--endpoint", original.endpoint, "--to", backupURL)
	original.putObject("after the backup", "body")
	require.NoError(t, os.Remove(freedPath)) // The collector does so once the object has been deleted for the retention.

	restored := &fixture{t: t, endpoint: startPrivateCluster(t), directory: original.directory, bucket: original.bucket}
	// A gateway that starts too early must leave the cluster empty for the restore.
	_, err := catalog.Open(ctx, restored.dialZephyr(), restored.directory)
	require.ErrorContains(t, err, "another cluster")
	runCommand(t, zephyrBinary, "restore", "--endpoint", restored.endpoint, "--from", backupURL)
	adoption := []string{"--endpoint", restored.endpoint, "--dir", restored.directory, "--adopt"}
	requireRefusal := func(expectedPattern string) {
		output, err := exec.CommandContext(ctx, binary, adoption...).CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, expectedPattern, string(output))
		_, err = catalog.Open(ctx, restored.dialZephyr(), restored.directory)
		require.ErrorIs(t, err, blobstore.ErrRestoredCluster)
	}
	requireRefusal("is in use")
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait())
	requireRefusal("key=freed\n.* 1 objects or parts have no bytes")

	// Only the latest adoption counts, and it frees nothing unless it is asked to.
	runCommand(t, binary, append(adoption, "--delete-missing", "--free-unreferenced")...)
	runCommand(t, binary, adoption...)
	collector := restored.openCatalog(interceptedMetadata{})
	require.NoError(t, errors.Join(collector.CollectGarbage(ctx, 0), collector.Close()))
	require.Len(t, restored.listFiles(), 4)

	runCommand(t, binary, append(adoption, "--free-unreferenced")...)
	_, err = catalog.Open(ctx, original.dialZephyr(), original.directory)
	require.ErrorIs(t, err, blobstore.ErrRestoredCluster)
	restored.startGateways()
	require.Equal(t, []string{"kept"}, restored.listV2("", "", 1000))

	// The blob that was written after the backup stays for the retention. Its removal spares a running PUT.
	require.NoError(t, restored.collector.CollectGarbage(ctx, time.Hour))
	require.Len(t, restored.listFiles(), 4)
	restored.first = restored.startGateway(runBefore(func(request client.PutRequest) {
		if request.Key == "running" {
			assert.NoError(t, restored.collector.CollectGarbage(ctx, 0))
		}
	}))
	restored.putObject("running", "body")
	restored.requireExactBlobs()
	require.Equal(t, "part", restored.readObject(*completion.Key))
}

// An empty directory is an unmounted volume or a wrong path, once the cluster has a directory.
func TestSecondDirectoryIsRefused(t *testing.T) {
	directory := t.TempDir()
	_, err := catalog.Open(t.Context(), newFixture(t).dialZephyr(), directory)
	require.ErrorContains(t, err, "check the path and its mount")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestAdoptionRefusesTruncatedBlobOfNoncurrentVersion(t *testing.T) {
	ctx := t.Context()
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	objects := f.openCatalog(interceptedMetadata{})
	require.NoError(t, objects.CreateBucket(ctx, *f.bucket, catalog.Settings{Versioning: client.VersioningEnabled}))
	require.NoError(t, f.putThroughCatalog(objects, "key"))
	require.NoError(t, os.Truncate(f.listFiles()[0], 3))
	require.NoError(t, errors.Join(f.putThroughCatalog(objects, "key"), objects.Close()))

	_, err := catalog.AdoptDirectory(ctx, f.dialZephyr(), f.directory, catalog.Adoption{})
	require.ErrorIs(t, err, catalog.ErrMissingBlobs)
	_, err = catalog.AdoptDirectory(ctx, f.dialZephyr(), f.directory, catalog.Adoption{DeletesMissing: true})
	require.NoError(t, err)
	f.startGateways()
	require.Len(t, f.listVersions(1000), 1)
	require.Equal(t, "body", f.readObject("key"))
}

func TestLinkedCopyOfDirectoryKeepsBackupRestorableBeyondRetention(t *testing.T) {
	ctx, backupURL := t.Context(), "file://"+t.TempDir()
	original := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	original.startGateways()
	require.Empty(t, getErrorCode(original.first.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: original.bucket})))
	original.putObject("key", "in the backup")
	runCommand(t, zephyrBinary, "backup", "--endpoint", original.endpoint, "--to", backupURL)
	original.putObject("key", "after the backup")
	restored := &fixture{t: t, endpoint: startPrivateCluster(t), directory: filepath.Join(t.TempDir(), "copy"), bucket: original.bucket}
	runCommand(t, "cp", "-al", original.directory, restored.directory)
	runCommand(t, "ln", "-sfn", "none", filepath.Join(restored.directory, "CLUSTER"))
	_, err := catalog.Open(ctx, original.dialZephyr(), restored.directory)
	require.ErrorIs(t, err, blobstore.ErrRestoredCluster)
	require.Len(t, original.listBlobs(), 1)

	runCommand(t, zephyrBinary, "restore", "--endpoint", restored.endpoint, "--from", backupURL)
	_, err = catalog.AdoptDirectory(ctx, restored.dialZephyr(), restored.directory, catalog.Adoption{})
	require.NoError(t, err)
	restored.startGateways()
	require.Equal(t, "in the backup", restored.readObject("key"))
	original.startGateways()
	require.Equal(t, "after the backup", original.readObject("key"))
}
