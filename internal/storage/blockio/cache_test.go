package blockio

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func newCache(t testing.TB, frameCount int) *Cache {
	cache, err := NewCache(int64(frameCount+1) * (BlockBytes + overheadBytes))
	require.NoError(t, err)
	t.Cleanup(cache.Close)
	return cache
}

func makeBlock(key Key) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, uint64(key)), BlockBytes/8)
}

// accessBlocks reads the keys in [start, end), inserts those that are missing, and returns the number of hits.
func accessBlocks(t *testing.T, cache *Cache, start, end Key, priority Priority) (hitCount int) {
	block := make([]byte, BlockBytes)
	for key := start; key < end; key++ {
		if cache.CopyBlock(block, key, true) {
			require.Equal(t, makeBlock(key), block)
			hitCount++
		} else {
			cache.Insert(key, makeBlock(key), priority)
		}
	}
	return hitCount
}

func TestScanKeepsTheWorkingSet(t *testing.T) {
	cache := newCache(t, 400)
	accessBlocks(t, cache, 0, 300, Probation)
	require.Equal(t, 300, accessBlocks(t, cache, 0, 300, Probation))
	accessBlocks(t, cache, 1000, 9000, Probation)
	// An eviction that has passed its limit of used blocks takes the next one.
	require.Equal(t, 300-300/(maxEvictionSteps/2), accessBlocks(t, cache, 0, 300, Probation))
}

func TestNewWorkingSetReplacesTheOldOne(t *testing.T) {
	cache := newCache(t, 400)
	for range 5 {
		accessBlocks(t, cache, 0, 400, Hot)
	}
	for range 8 {
		accessBlocks(t, cache, 1000, 1200, Probation)
	}
	require.Equal(t, 200, accessBlocks(t, cache, 1000, 1200, Probation))
}

func TestEssentialBlocksOutrankOthers(t *testing.T) {
	cache := newCache(t, 400)
	accessBlocks(t, cache, 0, 300, Essential)
	for range 3 {
		accessBlocks(t, cache, 1000, 2000, Hot)
	}
	require.Equal(t, 300, accessBlocks(t, cache, 0, 300, Essential))

	accessBlocks(t, cache, 2000, 3000, Essential)
	statistics := cache.GetStatistics()
	require.EqualValues(t, 400/dataDivisor*BlockBytes, statistics.BlockBytes-statistics.EssentialBytes)
}

func TestFiltersOutrankEssentialBlocks(t *testing.T) {
	cache := newCache(t, 400)
	accessBlocks(t, cache, 0, 300, Filter)
	for range 3 {
		accessBlocks(t, cache, 1000, 2000, Essential)
	}
	require.Equal(t, 300, accessBlocks(t, cache, 0, 300, Filter))

	accessBlocks(t, cache, 2000, 3000, Filter)
	require.Equal(t, 400/dataDivisor, accessBlocks(t, cache, 1000, 2000, IfSpaceIsFree))
}

func TestIfSpaceIsFreeEvictsNothing(t *testing.T) {
	cache := newCache(t, 100)
	accessBlocks(t, cache, 0, 200, IfSpaceIsFree)
	require.Equal(t, 100, accessBlocks(t, cache, 0, 100, IfSpaceIsFree))
	cache.Remove(10, 20)
	accessBlocks(t, cache, 200, 300, IfSpaceIsFree)
	require.Equal(t, 20, accessBlocks(t, cache, 200, 300, IfSpaceIsFree))
	require.Equal(t, 80, accessBlocks(t, cache, 0, 100, IfSpaceIsFree))
}

func TestPinnedBlockIsNotEvicted(t *testing.T) {
	cache := newCache(t, 1)
	cache.Insert(1, makeBlock(1), Hot)
	block, frame := cache.Pin(1, cache.Find(1), false)
	cache.Insert(2, makeBlock(2), Essential)
	require.Equal(t, makeBlock(1), block[:])
	cache.Unpin(frame)
	accessBlocks(t, cache, 2, 3, Hot)
	require.Equal(t, 1, accessBlocks(t, cache, 2, 3, Hot))
	block, _ = cache.Pin(1, frame, false)
	require.Nil(t, block, "a stale candidate has returned another block")
}

func TestKeysWithEqualHashesCoexist(t *testing.T) {
	keysByHash, random := map[uint32]Key{}, rand.New(rand.NewPCG(1, 2))
	key := Key(random.Uint64())
	for ; keysByHash[hashKey(key)] == 0; key = Key(random.Uint64()) {
		keysByHash[hashKey(key)] = key
	}
	cache, other := newCache(t, 10), keysByHash[hashKey(key)]
	for _, expectedHitCount := range []int{0, 2} {
		require.Equal(t, expectedHitCount, accessBlocks(t, cache, key, key+1, Hot)+accessBlocks(t, cache, other, other+1, Hot))
	}
	cache.Remove(other, 1)
	require.Equal(t, 1, accessBlocks(t, cache, key, key+1, Hot))
}

func TestSlotTableMatchesAMap(t *testing.T) {
	slots, expected, random := make(slotTable, 16), map[Frame]uint32{}, rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		frame := Frame(1 + random.IntN(15))
		if hash, isPresent := expected[frame]; isPresent {
			slots.removeFrame(hash, frame)
			delete(expected, frame)
			require.Zero(t, slots.findFrame(hash, 0))
		} else {
			expected[frame] = random.Uint32()
			slots.insertFrame(expected[frame], frame)
		}
		for frame, hash := range expected {
			require.Equal(t, frame, slots.findFrame(hash, 0))
		}
	}
}

// measureResidentBytes asks the kernel.
func measureResidentBytes(t *testing.T, cache *Cache) (residentBytes int64) {
	for _, memory := range [][]byte{cache.blockRegion.Bytes, cache.tableRegion.Bytes} {
		flags := make([]byte, len(memory)/os.Getpagesize()+1)
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&flags[0])))
		require.Zero(t, errno)
		residentBytes += int64(bytes.Count(flags, []byte{1}) * os.Getpagesize())
	}
	return residentBytes
}

func TestResidentMemoryFollowsTheLimit(t *testing.T) {
	cache := newCache(t, 8192)
	require.Zero(t, measureResidentBytes(t, cache))
	for round, limitBytes := range []int64{31 << 20, 7 << 20, 1 << 20, 20 << 20} {
		cache.SetLimit(limitBytes)
		require.LessOrEqual(t, measureResidentBytes(t, cache), limitBytes)
		accessBlocks(t, cache, Key(round)<<32, Key(round)<<32+9000, Probation)
		require.LessOrEqual(t, measureResidentBytes(t, cache), limitBytes)
		require.Greater(t, cache.GetStatistics().BlockBytes, limitBytes/2)
	}
}

// The race detector does not see memory outside the heap, so the test checks every block that it pins.
func TestPinnedBlocksAreStableUnderConcurrentChanges(t *testing.T) {
	const keyCount = 64
	cache := newCache(t, 16)
	var blocks [keyCount][]byte
	for key := range blocks {
		blocks[key] = makeBlock(Key(key))
	}
	var group errgroup.Group
	for range 6 {
		group.Go(func() error {
			for step := range 50_000 {
				key := Key(rand.IntN(1 + rand.IntN(keyCount)))
				if block, frame := cache.Pin(key, cache.Find(key), true); block != nil {
					isEqual := bytes.Equal(block[:], blocks[key])
					if cache.Unpin(frame); !isEqual {
						return fmt.Errorf("frame %d does not have the block of key %d", frame, key)
					}
				} else {
					cache.Insert(key, blocks[key], Priority(rand.IntN(4)))
				}
				switch step % 500 {
				case 0:
					cache.SetLimit(rand.Int64N(24 * BlockBytes))
				case 1:
					cache.Remove(key, 8)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	cache.Remove(0, keyCount)
	require.Zero(t, cache.GetStatistics().BlockBytes)
}

func TestHintLastsUntilItsBlockLeaves(t *testing.T) {
	cache := newCache(t, 8)
	var hint BlockHint
	var line [LineBytes]byte
	require.False(t, cache.CopyHintedLine(&line, &hint, 0))
	cache.Insert(1, makeBlock(1), Filter)
	_, frame := cache.Pin(1, cache.Find(1), true)
	cache.SetHint(&hint, frame)
	cache.Unpin(frame)

	accessBlocks(t, cache, 100, 200, Probation)
	require.True(t, cache.CopyHintedLine(&line, &hint, 2*LineBytes))
	require.Equal(t, makeBlock(1)[2*LineBytes:][:LineBytes], line[:])
	cache.Remove(1, 1)
	require.False(t, cache.CopyHintedLine(&line, &hint, 0))
}
