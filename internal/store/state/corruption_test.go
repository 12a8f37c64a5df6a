package state

import (
	"io"
	"os"
	"path/filepath"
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

func TestTruncationOfOpenTableIsCorruption(t *testing.T) {
	const keyCount = 5000
	directory := t.TempDir()
	s := openStore(t, Options{Directory: directory, IsDeterministic: true})
	defer func() { require.NoError(t, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	s.writeSequence(keyCount, false)
	require.NoError(t, s.Flush())
	reader, err := s.NewReader()
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.Get(formatKey(0)) // opens the SST
	require.NoError(t, err)

	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 0))
	}
	_, err = reader.Get(formatKey(keyCount - 1))
	require.True(t, IsCorruptionError(err), "%v", err)
	require.True(t, s.IsCorrupt())
}

func TestReadSummaryKeepsTablesThatManifestHasLost(t *testing.T) {
	s := newStore(t)
	require.NoError(t, s.FlushGeneration())
	older := s.fs.CrashClone(vfs.CrashCloneCfg{})
	s.writeSequence(3, false)
	require.NoError(t, s.FlushGeneration())
	fs, manifest := s.fs.CrashClone(vfs.CrashCloneCfg{}), testDirectory+"/MANIFEST-000001"
	require.NoError(t, vfs.CopyAcrossFS(older, manifest, fs, manifest))
	expectedNames, err := fs.List(testDirectory)
	require.NoError(t, err)

	summary, err := ReadSummary(Options{FS: fs, Directory: testDirectory, IsDeterministic: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.Generation)
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	require.ElementsMatch(t, expectedNames, names)
}
