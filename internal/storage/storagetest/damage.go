package storagetest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

// readFiles returns the content of each file in the engine's directory, by path.
func readFiles(t *testing.T, fs vfs.FS) map[string][]byte {
	names, err := fs.List(directory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		if info, err := fs.Stat(path); err != nil || info.IsDir() {
			continue
		}
		file, err := fs.Open(path)
		require.NoError(t, err)
		files[path], err = io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return files
}

// testDamage removes each file, and truncates it and flips a bit at several offsets. An engine may
// come back as an older valid state, which its owner detects, but gives no other wrong answer.
func (s suite) testDamage(t *testing.T) {
	const offsetsPerFile = 12
	runSeeds(t, *seedCount/6, func(t *testing.T, seed uint64) {
		d, fs := newDriver(t, seed, 200), newCrashableFS()
		d.engine = s.mustOpen(t, newMemoryOptions(fs))
		for range 25 {
			d.runChange()
		}
		d.flush()
		d.engine.mustClose()
		errorCount := 0
		for path, content := range readFiles(t, fs) {
			variants := map[string][]byte{"is missing": nil}
			for range min(offsetsPerFile, len(content)) {
				offset := d.IntN(len(content))
				flipped := slices.Clone(content)
				flipped[offset] ^= 1 << d.IntN(8)
				variants[fmt.Sprint("has a flipped bit at ", offset)], variants[fmt.Sprint("ends at ", offset)] = flipped, content[:offset]
			}
			for description, variant := range variants {
				damaged := fs.cloneAfterCrash(2)
				replaceFile(t, damaged, path, variant)
				if err := s.readDamaged(d, damaged, path+" "+description); err != nil && !errors.Is(err, storage.ErrNotExist) {
					require.ErrorIs(t, err, storage.ErrCorrupt, "%s %s", path, description)
					errorCount++
				}
			}
		}
		require.Positive(t, errorCount)
	})
}

// replaceFile removes the file if content is nil.
func replaceFile(t *testing.T, fs vfs.FS, path string, content []byte) {
	require.NoError(t, fs.RemoveAll(path))
	if content != nil {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(content))
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

// readDamaged checks every answer that the engine gives, and returns its first error.
func (s suite) readDamaged(d *driver, fs vfs.FS, context string) error {
	engine, err := s.open(newMemoryOptions(fs))
	if err != nil {
		return err
	}
	defer func() { require.NoError(d.t, engine.Close()) }()
	recovered, err := readProgress(engine)
	if err != nil {
		return err
	}
	expected := d.oracle
	if recovered != d.oracle.progress {
		expected = d.oracle.replay(recovered)
		defer expected.close()
	}
	for _, key := range d.keys {
		if value, getErr := getValue(engine, key); getErr == nil {
			require.True(d.t, isSameValue(expected.getValue(key), value), "%s: key %q has a wrong value", context, key)
		} else if err == nil {
			err = getErr
		}
	}
	actual, scanErr := readSpan(engine, storage.AllKeys)
	records := expected.readSpan(storage.AllKeys)
	if scanErr != nil {
		records = records[:min(len(records), len(actual))]
	}
	requireRecords(d.t, records, actual, context)
	return errors.Join(err, scanErr)
}

func (s suite) testTruncationWhileOpen(t *testing.T) {
	const keyCount = 50_000
	options := storage.Options{Directory: t.TempDir(), MemoryBytes: 2 << 20, IsDeterministic: true}
	engine := s.mustOpen(t, options)
	engine.writeSequence(keyCount, 1)
	engine.mustFlush()
	engine.mustClose()
	engine = s.mustOpen(t, options)
	_, err := getValue(engine, formatKey(0))
	require.NoError(t, err)
	require.NoError(t, filepath.Walk(options.Directory, func(path string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			err = os.Truncate(path, 0)
		}
		return err
	}))
	_, err = readSpan(engine, userSpan)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	require.NotEmpty(t, engine.GetStatus().DamagedSpans)
}

func (s suite) testReadOnly(t *testing.T) {
	fs := newCrashableFS()
	readOnly := newMemoryOptions(fs)
	readOnly.IsReadOnly = true
	_, err := s.open(readOnly)
	require.ErrorIs(t, err, storage.ErrNotExist)
	_, err = fs.Stat(directory)
	require.ErrorIs(t, err, os.ErrNotExist)

	engine := s.mustOpen(t, newMemoryOptions(fs))
	engine.writeSequence(100, 1)
	engine.mustFlush()
	engine.mustClose()
	expectedFiles := readFiles(t, fs)
	engine = s.mustOpen(t, readOnly)
	records, err := readSpan(engine, userSpan)
	require.NoError(t, err)
	require.Len(t, records, 100)
	engine.mustClose()
	require.Equal(t, expectedFiles, readFiles(t, fs))
}
