package integration

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// The second release wrote the fixture: a full and an incremental backup of a cluster in which listings
// had started ranges at a key of 1,025 bytes and at invalid UTF-8.
func TestBackupsOfFormatVersion1RestoreWhole(t *testing.T) {
	t.Parallel()
	directory, err := filepath.Abs("../../internal/backup/testdata/v1cluster")
	require.NoError(t, err)
	expectedSizes := map[string]uint64{}
	for index := range uint64(1000) {
		expectedSizes[fmt.Sprintf("a%04d", index)], expectedSizes[fmt.Sprintf("z%04d", index)] = index, index
	}
	expectedSizes["a0001"] = 5001
	requireRestored(t, expectedSizes, 1, directory, "--number", "1")

	delete(expectedSizes, "a0002")
	expectedSizes["z0003"], expectedSizes["m050"] = 5003, 5050
	requireRestored(t, expectedSizes, 2, directory, "--number", "2")
}

// The version before format 3 wrote the fixture: a backup of two objects, and then the salvage of a disk
// with one more object, a garbage record and a damaged log.
func TestBackupsOfFormatVersion2RestoreWhole(t *testing.T) {
	t.Parallel()
	directory, err := filepath.Abs("../../internal/backup/testdata/v2cluster")
	require.NoError(t, err)
	url := "file://" + directory
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--read-only", "--from", url, "--number", "1").requireSuccess(t)
	target.requireKeys("a", "b")

	target = startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--read-only", "--from", url).requireFailure(t, 1, "backup 2 is incomplete")
	target.runClientCommand("restore", "--read-only", "--from", url, "--allow-partial").requireSuccess(t)
	target.requireKeys("b", "c")
	require.Len(t, listAllGarbage(t, target.dialClient(), client.ListGarbageRequest{}), 1)
}

// The fourth release wrote the fixture: a full backup, an incremental one, and the salvage of a disk with a put
// and a delete after a damaged log entry, which has a file of logged writes.
func TestBackupsOfFormatVersion3RestoreWhole(t *testing.T) {
	t.Parallel()
	directory, err := filepath.Abs("../../internal/backup/testdata/v3cluster")
	require.NoError(t, err)
	expectedSizes := map[string]uint64{}
	for index := range uint64(200) {
		expectedSizes[fmt.Sprintf("a%04d", index)] = index
	}
	expectedSizes["a0001"] = 5001
	requireRestored(t, expectedSizes, 1, directory, "--number", "1")

	delete(expectedSizes, "a0002")
	expectedSizes["m050"] = 5050
	requireRestored(t, expectedSizes, 2, directory, "--number", "2")

	delete(expectedSizes, "a0003")
	expectedSizes["z"] = 6000
	requireRestored(t, expectedSizes, 2, directory, "--allow-partial")
	manifest, err := backup.FindManifest(t.Context(), repository.Directory(directory), 3)
	require.NoError(t, err)
	require.NotNil(t, manifest.Parts[0].LoggedWrites)
}

// Commit 721eff7e wrote the fixture: a full backup, and an incremental one with a patch file.
func TestBackupsOfFormatVersion4RestoreWhole(t *testing.T) {
	t.Parallel()
	directory, err := filepath.Abs("../../internal/backup/testdata/v4cluster")
	require.NoError(t, err)
	expectedSizes := map[string]uint64{}
	for index := range uint64(200) {
		expectedSizes[fmt.Sprintf("a%04d", index)] = index
	}
	expectedSizes["a0001"] = 5001
	for number := 1; number <= 2; number++ {
		expectedSizes["versioned"] = uint64(number + 1)
		dialed := requireRestored(t, expectedSizes, 0, directory, "--number", fmt.Sprint(number))
		versions, err := dialed.ListVersions(newContext(t), client.ListVersionsRequest{Bucket: backupBucket, Prefix: "versioned"})
		require.NoError(t, err)
		require.Len(t, versions.Versions, number+1)
		attachments, err := dialed.ListAttachments(newContext(t), client.ListAttachmentsRequest{Bucket: backupBucket, Key: "versioned"})
		require.NoError(t, err)
		require.Len(t, attachments.Attachments, number+1)
		changes, err := dialed.ListChanges(newContext(t), client.ListChangesRequest{Bucket: backupBucket})
		require.NoError(t, err)
		require.Len(t, changes.Changes, number)
		err = dialed.AckChanges(newContext(t), client.AckChangesRequest{Entries: changes.Changes}) // They withhold the garbage of their keys.
		require.NoError(t, err)
		require.Len(t, listAllGarbage(t, dialed, client.ListGarbageRequest{}), number)
		delete(expectedSizes, "a0002")
	}
}

// requireRestored restores directory into a new cluster, and compares the sizes of all objects.
func requireRestored(t *testing.T, expectedSizes map[string]uint64, expectedGarbageCount int, directory string, flags ...string) *client.Client {
	t.Helper()
	target, sizes := startCluster(t, localcluster.Options{Caches: 1}), map[string]uint64{}
	target.runClientCommand(append([]string{"restore", "--read-only", "--from", "file://" + directory}, flags...)...).requireSuccess(t)
	dialed := target.dialClient()
	for item, err := range dialed.ListAll(newContext(t), client.ListRequest{Bucket: backupBucket}) {
		require.NoError(t, err)
		sizes[item.Object.Key] = item.Object.Size
	}
	require.Equal(t, expectedSizes, sizes)
	require.Len(t, listAllGarbage(t, dialed, client.ListGarbageRequest{}), expectedGarbageCount)
	return dialed
}
