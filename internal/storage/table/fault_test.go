package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

func readContent(t *testing.T, file *File) []byte {
	handle, err := file.store.options.FS.Open(file.source.Path)
	require.NoError(t, err)
	content, err := io.ReadAll(handle)
	require.NoError(t, errors.Join(err, handle.Close()))
	return content
}

// replaceContent removes the file if content is nil.
func replaceContent(t *testing.T, file *File, content []byte) {
	fs := file.store.options.FS
	require.NoError(t, fs.RemoveAll(file.source.Path))
	if content != nil {
		handle, err := fs.Create(file.source.Path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = handle.Write(bytes.Clone(content))
		require.NoError(t, errors.Join(err, handle.Close()))
	}
}

// readAndCheck requires that lookups and a scan give no wrong answer, and returns their errors.
func readAndCheck(t *testing.T, file *File, records []record) (getErr, scanErr error) {
	lookups := newLookups(records, file)
	file.store.Get(lookups, nil)
	for index, lookup := range lookups {
		require.Equal(t, lookup.Err == nil, lookup.IsDone)
		if lookup.IsDone {
			require.Equal(t, records[index].value, lookup.Value)
		} else {
			require.Same(t, file, lookup.Files[0])
			getErr = lookup.Err
		}
	}
	actual, scanErr := scanFile(t, file, ScanOptions{})
	if scanErr != nil {
		records = records[:len(actual)]
	}
	require.True(t, slices.EqualFunc(records, actual, func(a, b record) bool { return bytes.Equal(a.key, b.key) && bytes.Equal(a.value, b.value) }))
	return getErr, scanErr
}

func TestEveryDamagedBlockIsCorruption(t *testing.T) {
	for name, options := range map[string]Options{"memory": {}, "disk": {FS: vfs.Default, Directory: t.TempDir()}} {
		t.Run(name, func(t *testing.T) {
			options.CacheBytes = 1 << 20
			store, records := newStore(t, options), generateSequence(200)
			records[100].value = bytes.Join([][]byte{records[0].value, make([]byte, 2*blockBytes)}, nil)
			writerOptions := WriterOptions{HasFilter: true}
			// The previous file differs in its salt, and the retried one only in a value.
			previous, err := tryWriteFile(store, ID{Number: 1, Salt: 6}, writerOptions, records)
			require.NoError(t, err)
			previousContent := readContent(t, previous)
			retriedContent := readContent(t, writeFile(t, store, 1, writerOptions, append([]record{{records[0].key, records[1].value}}, records[1:]...)))
			file := writeFile(t, store, 1, writerOptions, records)
			content := readContent(t, file)

			variants := map[string][]byte{"missing": nil, "previous": previousContent, "retried": retriedContent}
			for start := 0; start < len(content); start += blockBytes {
				for _, offset := range []int{start, start + 4, start + 5, start + 7, start + 100, start + blockBytes - 1} {
					flipped := bytes.Clone(content)
					flipped[offset] ^= 0x90
					variants[fmt.Sprint("flipped at ", offset)], variants[fmt.Sprint("truncated to ", offset)] = flipped, content[:offset]
				}
				for source, block := range map[string][]byte{"previous": previousContent[start:], "misplaced": content[(start+blockBytes)%len(content):]} {
					if replaced := slices.Concat(content[:start], block[:blockBytes], content[start+blockBytes:]); !bytes.Equal(replaced, content) {
						variants[fmt.Sprint(source, " block at ", start)] = replaced
					}
				}
			}
			for description, variant := range variants {
				replaceContent(t, file, variant)
				file = reopenFile(t, file)
				getErr, scanErr := readAndCheck(t, file, records)
				require.ErrorIs(t, getErr, storage.ErrCorrupt, description)
				require.True(t, scanErr == nil || errors.Is(scanErr, storage.ErrCorrupt), description)
				if variant != nil && description != "previous" && description != "retried" {
					require.ErrorIs(t, Dump(io.Discard, store.options.FS, file.source.Path, nil), storage.ErrCorrupt, description)
				}
			}
		})
	}
}

func TestTruncationOfAnOpenFileIsCorruption(t *testing.T) {
	store, records := newStore(t, Options{FS: vfs.Default, Directory: t.TempDir()}), generateSequence(1000)
	file := writeFile(t, store, 1, WriterOptions{}, records)
	require.NoError(t, errors.Join(readAndCheck(t, file, records)))
	require.NoError(t, os.Truncate(file.source.Path, 2*blockBytes+100))
	getErr, scanErr := readAndCheck(t, file, records)
	require.ErrorIs(t, getErr, storage.ErrCorrupt)
	require.ErrorIs(t, scanErr, storage.ErrCorrupt)
}

func TestFailedOperationsAreRepeatableAndNoDamage(t *testing.T) {
	records := generateSequence(3000)
	for _, injected := range []error{syscall.ENOSPC, syscall.EMFILE, syscall.EIO, errorfs.ErrInjected} {
		for failingIndex, hasFailed := 0, true; hasFailed; failingIndex += 1 + failingIndex/8 {
			memory, operationCount := vfs.NewMem(), 0
			store := newStore(t, Options{CacheBytes: 1 << 20, FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operationCount++; operationCount == failingIndex+1 && operation.Kind != errorfs.OpFileClose {
					return injected
				}
				return nil
			}))})
			checkError := func(err error) {
				require.ErrorIs(t, err, injected)
				require.NotErrorIs(t, err, storage.ErrCorrupt)
				require.Equal(t, diskerror.IsExhaustion(injected), diskerror.IsExhaustion(err))
			}
			file, err := tryWriteFile(store, ID{Number: 1}, WriterOptions{}, records)
			if err != nil {
				checkError(err)
				names, _ := memory.List("")
				require.Empty(t, names)
				statistics := store.GetStatistics()
				require.Zero(t, statistics.PageBytes+statistics.IndexBytes)
				continue
			}
			file = reopenFile(t, file)
			if err := errors.Join(readAndCheck(t, file, records)); err != nil {
				checkError(err)
				require.NoError(t, errors.Join(readAndCheck(t, file, records)))
			}
			hasFailed = operationCount > failingIndex
		}
	}
}

func TestFinishedFileSurvivesACrash(t *testing.T) {
	fs, records := vfs.NewCrashableMem(), generateSequence(3000)
	file := writeFile(t, newStore(t, Options{FS: fs}), 1, WriterOptions{}, records)
	directory, err := fs.OpenDir("")
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Sync(), directory.Close()))
	restarted := newStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	require.NoError(t, errors.Join(readAndCheck(t, restarted.OpenFile(file.Metadata), records)))
}

func TestTruncatedMetadataIsCorruption(t *testing.T) {
	encoded := writeFile(t, newStore(t, Options{}), 1, WriterOptions{}, generateSequence(2)).Append(nil)
	for length := range encoded {
		_, _, err := DecodeMetadata(encoded[:length])
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
}

func TestDumpVisitsAllRecords(t *testing.T) {
	store, records := newStore(t, Options{}), generateRecords(rand.New(rand.NewPCG(1, 2)), 500)
	file := writeFile(t, store, 12, WriterOptions{HasFilter: true}, records)
	var output strings.Builder
	var actual []record
	require.NoError(t, Dump(&output, store.options.FS, file.source.Path, func(key, value []byte, isDelete bool) error {
		r := record{key: bytes.Clone(key)}
		if !isDelete {
			r.value = append([]byte{}, value...)
		}
		actual = append(actual, r)
		return nil
	}))
	require.Equal(t, records, actual)
	require.Contains(t, output.String(), fmt.Sprintf("table 12, salt 0000000000000007: %d records", len(records)))
	require.Contains(t, output.String(), "page at block 0: ")
}
