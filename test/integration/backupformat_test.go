package integration

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// The second release wrote the fixture: a full and an incremental backup of a cluster in which listings
// had started ranges at a key of 1,025 bytes and at invalid UTF-8.
func TestBackupsOfFormatVersion1RestoreWhole(t *testing.T) {
	t.Parallel()
	directory, err := filepath.Abs("../../internal/backup/testdata/v1cluster")
	require.NoError(t, err)
	expectedSizes := map[string]uint64{}
	requireRestored := func(number string, expectedGarbageCount int) {
		target, sizes := startCluster(t, localcluster.Options{Caches: 1}), map[string]uint64{}
		target.runClientCommand("restore", "--from", "file://"+directory, "--number", number).requireSuccess(t)
		dialed := target.dialClient()
		for item, err := range dialed.ListAll(newContext(t), client.ListRequest{Bucket: backupBucket}) {
			require.NoError(t, err)
			sizes[item.Object.Key] = item.Object.Size
		}
		require.Equal(t, expectedSizes, sizes)
		require.Len(t, listAllGarbage(t, dialed, client.ListGarbageRequest{}), expectedGarbageCount)
	}
	for index := range uint64(1000) {
		expectedSizes[fmt.Sprintf("a%04d", index)], expectedSizes[fmt.Sprintf("z%04d", index)] = index, index
	}
	expectedSizes["a0001"] = 5001
	requireRestored("1", 1)

	delete(expectedSizes, "a0002")
	expectedSizes["z0003"], expectedSizes["m050"] = 5003, 5050
	requireRestored("2", 2)
}

// The version before format 3 wrote the fixture: a backup of two objects, and then the salvage of a disk
// with one more object, a garbage record and a damaged log.
func TestBackupsOfFormatVersion2RestoreWhole(t *testing.T) {
	t.Parallel()
	directory, err := filepath.Abs("../../internal/backup/testdata/v2cluster")
	require.NoError(t, err)
	url := "file://" + directory
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url, "--number", "1").requireSuccess(t)
	target.requireKeys("a", "b")

	target = startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "backup 2 is incomplete")
	target.runClientCommand("restore", "--from", url, "--allow-partial").requireSuccess(t)
	target.requireKeys("b", "c")
	require.Len(t, listAllGarbage(t, target.dialClient(), client.ListGarbageRequest{}), 1)
}
