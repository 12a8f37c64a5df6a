package entrytable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

var testTag = routing.Tag{RangeID: 7, WitnessEpoch: 1}

func newTable(t testing.TB, memoryBytes, maxEntries int64) *Table {
	table, err := New(memoryBytes, maxEntries, rand.NewPCG(1, 1))
	require.NoError(t, err)
	t.Cleanup(table.Close)
	return table
}

// readThrough looks a key up, stores it on a miss, and reports whether it was a hit.
func readThrough(table *Table, keyNumber int) bool {
	key := []byte(strconv.Itoa(keyNumber))
	_, isFound := table.Lookup(keys.Hash(key), key, nil, nil)
	if !isFound {
		table.Store(keys.Hash(key), key, Entry{Tag: testTag, Position: 1, Value: make([]byte, 100)})
	}
	return isFound
}

func TestPositionOnlyRisesUnderOneTag(t *testing.T) {
	table, key, otherTag := newTable(t, MinMemoryBytes, 0), []byte("a"), routing.Tag{RangeID: 7, WitnessEpoch: 2}
	requireEntry := func(expected Entry) {
		t.Helper()
		actual, _ := table.Lookup(1, key, nil, nil)
		require.Equal(t, expected, actual)
	}
	table.Store(1, key, Entry{testTag, 5, []byte("new")})
	table.Store(1, key, Entry{testTag, 4, []byte("old")})
	table.Advance(1, key, testTag, 6, 9)  // below the barrier
	table.Advance(1, key, otherTag, 5, 9) // another tag
	requireEntry(Entry{testTag, 5, []byte("new")})

	table.Advance(1, key, testTag, 5, 9)
	table.Advance(1, key, testTag, 5, 8)
	requireEntry(Entry{testTag, 9, []byte("new")})

	table.Store(1, key, Entry{otherTag, 2, nil})
	requireEntry(Entry{otherTag, 2, nil})

	table.Store(1, key, Entry{otherTag, 3, make([]byte, blockBytes)})
	requireEntry(Entry{})
}

// With colliding hashes and values of any size, a lookup returns the last value stored or nothing.
func TestConcurrentUseMatchesModelWithinLimits(t *testing.T) {
	for _, maxEntries := range []int64{0, 1, 300} {
		const memoryBytes = 2 << 20
		table := newTable(t, memoryBytes, maxEntries)
		var group sync.WaitGroup
		for worker := range uint64(3) {
			group.Go(func() {
				random, model, hitCount := rand.New(rand.NewPCG(worker, 1)), map[string]Entry{}, 0
				for step := range 10000 {
					keyNumber := random.IntN(1 + random.IntN(3000))
					key, hash := fmt.Appendf(nil, "%d/%d", worker, keyNumber), uint64(keyNumber/2)*0x9e3779b97f4a7c15
					if random.IntN(2) == 0 {
						value := bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(16)))
						model[string(key)] = Entry{testTag, routing.Position(step + 1), value}
						table.Store(hash, key, model[string(key)])
					} else if entry, isFound := table.Lookup(hash, key, nil, nil); isFound {
						hitCount++
						if expected := model[string(key)]; entry.Position != expected.Position || !bytes.Equal(entry.Value, expected.Value) {
							t.Errorf("key %s is at position %d; expected %d", key, entry.Position, expected.Position)
						}
					}
				}
				if maxEntries != 1 && hitCount < 100 {
					t.Errorf("only %d hits", hitCount)
				}
			})
		}
		group.Wait()
		usage := table.GetUsage()
		require.LessOrEqual(t, usage.ResidentBytes, int64(memoryBytes))
		require.Positive(t, usage.EvictionCount)
		require.True(t, maxEntries == 0 || usage.EntryCount <= maxEntries, "%d entries", usage.EntryCount)
	}
}

func TestScanDoesNotEvictHotSetAndUnusedEntriesAgeOut(t *testing.T) {
	const capacity, hotCount = 20000, 14000
	table := newTable(t, 64<<20, capacity)
	countHits := func(firstKey, keyCount int) (hitCount int) {
		for keyNumber := range keyCount {
			if readThrough(table, firstKey+keyNumber) {
				hitCount++
			}
		}
		return hitCount
	}
	countHits(0, hotCount)
	countHits(0, hotCount)
	countHits(1e6, 10*capacity)
	require.Equal(t, hotCount, countHits(0, hotCount))

	for range 10 {
		countHits(2e6, hotCount)
	}
	require.Greater(t, countHits(2e6, hotCount), hotCount*95/100)
}

func TestMemoryIsUsedOnDemandAndReleased(t *testing.T) {
	table := newTable(t, 1<<30, 0)
	for keyNumber := range 1000 {
		readThrough(table, keyNumber)
	}
	require.Less(t, table.GetUsage().ResidentBytes, int64(8<<20))

	table.Close()
	for range 2 {
		require.False(t, readThrough(table, 1))
	}

	_, err := New(MinMemoryBytes-1, 0, rand.NewPCG(1, 1))
	require.ErrorContains(t, err, "minimum")
}

func TestUpdaterMatchesDirectUpdates(t *testing.T) {
	// The indexes grow beyond minMappedSlotCount, and the tables evict.
	const keyCount, maxEntries = 12000, 2000
	direct, batched := newTable(t, MinMemoryBytes, maxEntries), newTable(t, MinMemoryBytes, maxEntries)
	updater, random := batched.NewUpdater(), rand.New(rand.NewPCG(1, 1))
	for step := range routing.Position(100000) {
		key := []byte(strconv.Itoa(random.IntN(1 + random.IntN(keyCount))))
		hash, position := keys.Hash(key), 1+routing.Position(random.Uint64N(uint64(step+1)))
		switch choice := random.IntN(100); {
		case choice < 50:
			entry := Entry{testTag, position, bytes.Repeat([]byte{byte(step)}, random.IntN(300))}
			direct.Store(hash, key, entry)
			updater.Store(hash, key, entry)
			clear(entry.Value)
		case choice < 95:
			direct.Advance(hash, key, testTag, position-1, step)
			updater.Advance(hash, key, testTag, position-1, step)
		default:
			updater.Flush()
			expected, _ := direct.Lookup(hash, key, nil, nil)
			actual, _ := batched.Lookup(hash, key, nil, nil)
			require.Equal(t, expected, actual)
		}
		clear(key)
	}
	require.Positive(t, batched.GetUsage().EvictionCount)
	require.Positive(t, batched.arena.usedSlotBytes.Load())

	batched.Close()
	updater.Store(1, []byte("a"), Entry{testTag, 1, nil})
	updater.Flush()
	require.Zero(t, batched.GetUsage().EntryCount)
}

func TestShardFillsWholeCacheLines(t *testing.T) {
	require.Zero(t, unsafe.Sizeof(shard{})%64, "a shard has %d bytes", unsafe.Sizeof(shard{}))
}

func TestLookupReservesBeforeItAllocates(t *testing.T) {
	table := newTable(t, MinMemoryBytes, 0)
	key, value := []byte("key"), make([]byte, 8000)
	table.Store(1, key, Entry{Position: 1, Value: value})
	var requestedBytes int
	refuseReservation := func(valueBytes int) bool {
		requestedBytes = valueBytes
		return false
	}
	var isFound bool
	require.Zero(t, testing.AllocsPerRun(100, func() { _, isFound = table.Lookup(1, key, nil, refuseReservation) }))
	require.False(t, isFound)
	require.Equal(t, len(value), requestedBytes)

	entry, _ := table.Lookup(1, key, make([]byte, 0, len(value)), refuseReservation)
	require.Equal(t, value, entry.Value)
	entry, _ = table.Lookup(1, key, nil, func(int) bool { return true })
	require.Equal(t, value, entry.Value)
}
