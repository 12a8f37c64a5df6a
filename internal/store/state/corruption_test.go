package state

import (
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// TestDamageAnywhereInTableGivesNoWrongAnswer flips one bit at a time in the newer of two SSTs, before
// it is indexed. A read that skipped the file would find the older versions.
func TestDamageAnywhereInTableGivesNoWrongAnswer(t *testing.T) {
	const keyCount, stepBytes = 3, 17
	s := newStore(t)
	for range 2 {
		s.writeSequence(keyCount, false)
		require.NoError(t, s.Flush())
	}
	expectedPage, err := s.Scan(newBucketScan(keyCount), []byte(keys.UserEnd), nil)
	require.NoError(t, err)
	path, content := findNewestTable(t, s.fs)

	errorCount := 0
	for offset := 0; offset < len(content); offset += stepBytes {
		fs := s.fs.CrashClone(vfs.CrashCloneCfg{})
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{content[offset] ^ 1<<(offset%8)}, int64(offset))
		require.NoError(t, err)
		require.NoError(t, file.Close())

		damaged := openStore(t, Options{FS: fs, Directory: testDirectory, IsDeterministic: true})
		for index := range keyCount {
			if value, err := damaged.Get(formatKey(index)); err == nil {
				require.Equal(t, s.getValue(formatKey(index)), value, "offset %d", offset)
			}
		}
		if page, err := damaged.Scan(newBucketScan(keyCount), []byte(keys.UserEnd), nil); err == nil {
			require.Equal(t, expectedPage.Items, page.Items, "offset %d", offset)
		} else {
			errorCount++
		}
		require.NoError(t, damaged.Close())
	}
	require.Positive(t, errorCount)
}

func findNewestTable(t *testing.T, fs vfs.FS) (path string, content []byte) {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			path = max(path, fs.PathJoin(testDirectory, name))
		}
	}
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	content, err = io.ReadAll(file)
	require.NoError(t, err)
	return path, content
}
