package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

// valueSink collects the values of a copy, and counts its pages.
type valueSink struct {
	values    map[string]string
	pageCount int
}

func (s *valueSink) isFull() bool { return false }

func (s *valueSink) addRecord(key, value []byte) error {
	s.values[string(key)] = string(value)
	return nil
}

func (s *valueSink) addPage(_, encoded []byte) error {
	var records page.Reader
	s.pageCount++
	for _ = records.Reset(encoded); records.Next(); {
		s.values[string(records.Key())] = string(records.AppendValue(nil))
	}
	return records.Err()
}

func TestCopyPassesTheNewestPageOfEachLargeRecord(t *testing.T) {
	const keyCount = 30
	options := newTestOptions(vfs.NewMem())
	options.DisableMerges = true
	e, expected := mustOpenWithOptions(t, options, computeTestLimits(storage.Options{})), map[string]string{}
	for _, step := range []int{1, 2, 3} {
		var batch storage.Batch
		for index := 0; index < keyCount; index += step {
			value := e.drawValue(2 * pageBytes)
			batch.Set(formatKey(index), value)
			expected[string(formatKey(index))] = string(value)
		}
		require.NoError(t, e.Commit(batch))
		e.mustFlush()
	}
	e.deleteKeys([]int{7})
	delete(expected, string(formatKey(7)))

	v, sink := e.openView(userKeys), &valueSink{values: map[string]string{}}
	defer v.Close()
	_, err := copyRecords(v.newCursor(userKeys, storage.IteratorOptions{}), sink, e.newPacer(getFullBacklog))
	require.NoError(t, err)
	require.Equal(t, expected, sink.values)
	require.Equal(t, keyCount-1, sink.pageCount)
}
