package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestFileTableFindsAndMarksSpilledEntries(t *testing.T) {
	table := &fileTable{runLength: 7}
	defer table.close()
	newFile := func(index int) *zephyrv1.BackupFile {
		return &zephyrv1.BackupFile{BackupNumber: uint32(1 + index%3), Checksum: computeChecksum(fmt.Append(nil, index)), Size: uint64(index)}
	}
	const fileCount = 50 // One entry stays in memory.
	for index := range fileCount {
		require.NoError(t, table.addFile(getFileName(newFile(index)), int64(index)))
	}
	expectedNames := []string{getFileName(newFile(0)) + ".temporary"}
	require.NoError(t, table.addFile(expectedNames[0], 1))
	require.Len(t, table.runBounds, 7)
	for index := range fileCount {
		file := newFile(index)
		size, err := table.findFile(file, index%2 == 1)
		require.NoError(t, err)
		require.EqualValues(t, index, size)
		if index%2 == 0 {
			expectedNames = append(expectedNames, getFileName(file))
		}
		require.ErrorContains(t, table.checkFiles(newFile(fileCount+index)), "is missing")
	}
	var unmarkedNames []string
	require.NoError(t, table.visitUnmarked(func(name string) error {
		unmarkedNames = append(unmarkedNames, name)
		return nil
	}))
	require.ElementsMatch(t, expectedNames, unmarkedNames)
}
