package memtable

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/internal/storage"
)

func newTable(t *testing.T, capacity int) *Table {
	table, err := New(capacity)
	require.NoError(t, err)
	t.Cleanup(table.Close)
	return table
}

// generateKey returns keys with long common prefixes, of which many are prefixes of others.
func generateKey(random *rand.Rand) []byte {
	key := bytes.Repeat([]byte{'k'}, 1+9*random.IntN(3))
	for range random.IntN(8) {
		key = append(key, "\x00\x01\x80\xff"[random.IntN(4)])
	}
	return key
}

// model is the expected content of a view. The value of a deleted key is nil.
type model struct {
	values map[string][]byte
	spans  []storage.Span
}

func containsKey(span storage.Span, key string) bool {
	return string(span.Start) <= key && key < string(span.End)
}

func (m *model) applyBatch(batch storage.Batch) {
	for _, span := range batch.DeletedSpans {
		maps.DeleteFunc(m.values, func(key string, _ []byte) bool { return containsKey(span, key) })
		m.spans = append(m.spans, span)
	}
	for _, write := range batch.Writes {
		m.values[string(write.Key)] = write.Value
	}
}

func (m *model) requireEqual(t *testing.T, view View, random *rand.Rand) {
	sortedKeys, iterator := slices.Sorted(maps.Keys(m.values)), Iterator{View: view}
	iterator.Seek(nil)
	for _, key := range sortedKeys {
		require.Equal(t, key, string(iterator.Key))
		require.Equal(t, m.values[key], iterator.Value)
		iterator.Next()
	}
	require.Nil(t, iterator.Key)

	for range 1000 {
		key := generateKey(random)
		index, isWritten := slices.BinarySearch(sortedKeys, string(key))
		if iterator.Seek(key); index < len(sortedKeys) {
			require.Equal(t, sortedKeys[index], string(iterator.Key))
		} else {
			require.Nil(t, iterator.Key)
		}
		value, exists := view.Get(key)
		require.Equal(t, m.values[string(key)], value)
		require.Equal(t, isWritten || slices.ContainsFunc(m.spans, func(span storage.Span) bool { return containsKey(span, string(key)) }), exists)
	}
}

func generateBatch(random *rand.Rand) (batch storage.Batch) {
	if start := generateKey(random); random.IntN(200) == 0 {
		batch.DeletedSpans = []storage.Span{{Start: start, End: slices.Concat(start, generateKey(random))}}
	}
	for range random.IntN(20) {
		write := storage.Write{Key: generateKey(random), IsDelete: random.IntN(4) == 0}
		if !write.IsDelete {
			write.Value = bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(100))
		}
		batch.Writes = append(batch.Writes, write)
	}
	return batch
}

func TestViewsMatchModel(t *testing.T) {
	table, random := newTable(t, 4<<20), rand.New(rand.NewPCG(1, 2))
	for range 2 {
		current := model{values: map[string][]byte{}}
		var views []View
		var models []model
		for batch := generateBatch(random); table.TryApply(batch); batch = generateBatch(random) {
			if current.applyBatch(batch); random.IntN(400) == 0 {
				views, models = append(views, table.GetView()), append(models, model{maps.Clone(current.values), current.spans})
			}
		}
		require.GreaterOrEqual(t, table.tree.height, 2)
		current.requireEqual(t, table.GetView(), random)
		for index, view := range views {
			models[index].requireEqual(t, view, random)
		}
		table.Reset()
	}
}

// Ascending keys leave every node half full, which is the worst case for the arena.
func TestCapacitySufficesForAnyWriteSize(t *testing.T) {
	for _, valueBytes := range []int{0, 96, 97, 98, 5000} {
		table, count := newTable(t, 8<<20), 0
		for table.TryApply(storage.Batch{Writes: []storage.Write{{Key: fmt.Appendf(nil, "%09d", count), Value: make([]byte, valueBytes)}}}) {
			count++
		}
		require.Greater(t, table.GetSize(), table.GetCapacity()-6000)
		require.LessOrEqual(t, int(table.tree.usedBytes), len(table.region.Bytes))
	}
}

func TestFurtherVersionsTakeUpOnlyTheirOwnBytes(t *testing.T) {
	const capacity, keyCount = 1 << 20, 1000
	for _, valueBytes := range []int{0, 16, 97} {
		table, count := newTable(t, capacity), 0
		for table.TryApply(storage.Batch{Writes: []storage.Write{{Key: fmt.Appendf(nil, "%09d", count%keyCount), Value: make([]byte, valueBytes)}}}) {
			count++
		}
		require.Greater(t, count, capacity*3/4/max(valueBytes+12, minVersionBytes))
		require.LessOrEqual(t, int(table.tree.usedBytes), len(table.region.Bytes))
	}
}

func TestConcurrentViewsSeeWholeBatches(t *testing.T) {
	const batchCount, writesPerBatch = 2000, 5
	table := newTable(t, 4<<20)
	var writer errgroup.Group
	writer.Go(func() error {
		for number := range batchCount {
			var batch storage.Batch
			for index := range writesPerBatch {
				batch.Writes = append(batch.Writes, storage.Write{Key: fmt.Appendf(nil, "%d/%d", index, number)})
			}
			if !table.TryApply(batch) {
				return fmt.Errorf("batch %d does not fit", number)
			}
		}
		return nil
	})
	for count := 0; count < batchCount*writesPerBatch; {
		iterator := Iterator{View: table.GetView()}
		count = 0
		for iterator.Seek(nil); iterator.Key != nil; iterator.Next() {
			_, exists := table.Get(iterator.Key)
			require.True(t, exists)
			count++
		}
		require.Zero(t, count%writesPerBatch)
	}
	require.NoError(t, writer.Wait())
}

func TestIteratorDoesNotPassHiddenKeysAfterItsEnd(t *testing.T) {
	table, batch := newTable(t, 1<<20), storage.Batch{}
	batch.Set([]byte("a"), nil)
	for index := range 1000 {
		batch.Set(fmt.Append(nil, "b", index), nil)
	}
	require.True(t, table.TryApply(batch))
	require.True(t, table.TryApply(storage.Batch{DeletedSpans: []storage.Span{{Start: []byte("b"), End: []byte("c")}}}))

	iterator := Iterator{View: table.GetView(), End: []byte("b")}
	iterator.Seek(nil)
	require.Equal(t, "a", string(iterator.Key))
	iterator.Next()
	require.Nil(t, iterator.Key)
	require.Equal(t, "b0", string(table.tree.getData(iterator.records[iterator.index])))
}

func TestNearlyAscendingKeysOfManyDirectoriesAreSorted(t *testing.T) {
	random, table, expected := rand.New(rand.NewPCG(1, 1)), newTable(t, 8<<20), model{values: map[string][]byte{}}
	var counts [50]int
	for range 1000 {
		var batch storage.Batch
		for range 1 + random.IntN(50) {
			directory := random.IntN(1 + random.IntN(len(counts)))
			counts[directory]++
			batch.Set(fmt.Appendf(nil, "k%d/%06d", directory, 2*counts[directory]+random.IntN(8)), []byte{1})
		}
		require.True(t, table.TryApply(batch))
		expected.applyBatch(batch)
	}
	expected.requireEqual(t, table.GetView(), random)
}

func TestWritesAllocateNothing(t *testing.T) {
	table, writes := newTable(t, 8<<20), generateWrites(10_000)
	require.Zero(t, testing.AllocsPerRun(90, func() {
		require.True(t, table.TryApply(storage.Batch{Writes: writes[:100]}))
		writes = writes[100:]
	}))
}
