package blockio

import (
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/offheap"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// Key identifies an immutable block in a Cache.
type Key uint64

// Frame is the number of a block of the cache's memory. The zero value is no frame.
type Frame uint32

// Priority says what a new block may displace.
type Priority uint8

const (
	// IfSpaceIsFree displaces nothing.
	IfSpaceIsFree Priority = iota
	// Probation is for a block that may be used only once. Such blocks mostly displace each other.
	Probation
	// Hot is for a block that is expected to be used repeatedly.
	Hot
	// Essential is for indexes. Blocks of the priorities above leave before them.
	Essential
	// Filter is like Essential, but outranks it. A lookup needs the filter of each run, and one index.
	Filter
)

// The state of a frame. Its low bits count the pins.
const (
	pinMask = 1<<24 - 1
	// useUnit and useMask are a saturating count of the hits, which eviction decrements.
	useUnit = 1 << 24
	useMask = 3 * useUnit
	// isHinted is set once a BlockHint has named the frame's block.
	isHinted = 1 << 26
	// isReadable is set while the frame has the block of its key. Pin requires it.
	isReadable = 1 << 31
)

// frameHeader describes a frame. Only state changes without the cache's mutex.
type frameHeader struct {
	// key changes only while isReadable is clear.
	key   Key
	state atomic.Uint32
	// previous and next link the frame into its queue.
	previous, next Frame
	queue          queueID
}

const (
	slotsPerFrame = 2
	// overheadBytes is the memory per frame of the headers, the hash table and the eviction history.
	overheadBytes = int64(unsafe.Sizeof(frameHeader{})) + 8*slotsPerFrame + 2
	// framesPerHugePage is the step of a large limit, because a huge page is resident as a whole.
	framesPerHugePage = 512
)

// Cache keeps blocks outside the Go heap, within a limit. It is safe for concurrent use.
//
// A hit takes no lock: Find, Pin, Unpin. These are separate steps so that a batch can prefetch for
// each. Insert and SetLimit may wait for pins, so a goroutine that holds one calls neither.
type Cache struct {
	tableRegion, blockRegion *offheap.Region
	// headers is indexed by Frame.
	headers []frameHeader
	slots   slotTable
	// hintEpoch rises before the frame of a hinted block is reused.
	hintEpoch atomic.Uint32

	_ [64]byte // keeps the fields above in the CPU caches of readers

	mutex sync.Mutex
	// frameLimit is the highest frame that may be used, and touchedCount the highest that is resident.
	frameLimit, touchedCount Frame
	// queues have the frames up to touchedCount.
	queues [queueCount]queue
	// history has fingerprints of the keys that have recently left probation without a hit.
	history []uint16
}

// NewCache returns a cache whose limit is maxBytes, and can never be higher.
func NewCache(maxBytes int64) (*Cache, error) {
	frameCount := int(maxBytes / (BlockBytes + overheadBytes))
	if maxBytes < 0 || frameCount >= math.MaxUint32/slotsPerFrame {
		return nil, fmt.Errorf("the cache size %d is not between 0 and 8 TiB", maxBytes)
	}
	tableRegion, err := offheap.Map((frameCount + 1) * int(overheadBytes))
	if err != nil {
		return nil, err
	}
	blockRegion, err := offheap.Map(roundUpToHugePage(frameCount+1) * BlockBytes)
	if err != nil {
		tableRegion.Close()
		return nil, err
	}
	c, memory := &Cache{tableRegion: tableRegion, blockRegion: blockRegion}, tableRegion.Bytes
	c.slots, memory = allocateSlice[atomic.Uint64](memory, (frameCount+1)*slotsPerFrame)
	c.headers, memory = allocateSlice[frameHeader](memory, frameCount+1)
	c.history, _ = allocateSlice[uint16](memory, frameCount+1)
	c.SetLimit(maxBytes)
	return c, nil
}

// roundUpToHugePage makes the kernel align a large mapping to a huge page.
func roundUpToHugePage(frameCount int) int {
	if frameCount < framesPerHugePage {
		return frameCount
	}
	return (frameCount + framesPerHugePage - 1) &^ (framesPerHugePage - 1)
}

func allocateSlice[T any](memory []byte, count int) (elements []T, rest []byte) {
	elements = unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count)
	return elements, memory[count*int(unsafe.Sizeof(elements[0])):]
}

// Close unmaps the memory. No other call may be in progress or follow.
func (c *Cache) Close() {
	c.tableRegion.Close()
	c.blockRegion.Close()
}

// PrefetchKey prepares a Find of key.
func (c *Cache) PrefetchKey(key Key) { prefetch.ForRead(&c.slots[c.slots.getHome(hashKey(key))]) }

// Find returns the frame that probably has key, or 0. It may miss a block during an eviction of another.
func (c *Cache) Find(key Key) Frame { return c.slots.findFrame(hashKey(key), 0) }

// PrefetchFrame prepares a Pin of frame, and returns its memory, which may only be prefetched.
func (c *Cache) PrefetchFrame(frame Frame) *[BlockBytes]byte {
	prefetch.ForWrite(&c.headers[frame].state)
	return c.getBlock(frame)
}

func (c *Cache) getBlock(frame Frame) *[BlockBytes]byte {
	return (*[BlockBytes]byte)(c.blockRegion.Bytes[int(frame-1)*BlockBytes:])
}

// Pin returns the block of key and its frame, or nil. candidate is the result of Find. The block is
// valid until Unpin, which follows without blocking. isUse makes the block stay longer.
func (c *Cache) Pin(key Key, candidate Frame, isUse bool) (*[BlockBytes]byte, Frame) {
	// Keys with equal hashes are rare, but would otherwise hide each other permanently.
	for skipCount := 1; candidate != 0; skipCount++ {
		if header := &c.headers[candidate]; header.tryPin(isUse) {
			if header.key == key {
				return c.getBlock(candidate), candidate
			}
			c.Unpin(candidate)
		}
		candidate = c.slots.findFrame(hashKey(key), skipCount)
	}
	return nil, 0
}

func (h *frameHeader) tryPin(isUse bool) bool {
	for {
		state := h.state.Load()
		if state&isReadable == 0 {
			return false
		}
		pinned := state + 1
		if isUse && state&useMask != useMask {
			pinned += useUnit
		}
		if h.state.CompareAndSwap(state, pinned) {
			return true
		}
	}
}

// Unpin ends a successful Pin.
func (c *Cache) Unpin(frame Frame) { c.headers[frame].state.Add(math.MaxUint32) }

// CopyBlock copies the block of key to destination, and reports whether it was cached.
func (c *Cache) CopyBlock(destination []byte, key Key, isUse bool) bool {
	block, frame := c.Pin(key, c.Find(key), isUse)
	if block != nil {
		copy(destination, block[:])
		c.Unpin(frame)
	}
	return block != nil
}

// Insert copies the blocks of data into the cache, under consecutive keys from firstKey. It omits
// those that are cached, or for which priority allows no space.
func (c *Cache) Insert(firstKey Key, data []byte, priority Priority) {
	for key := firstKey; len(data) > 0; key, data = key+1, data[BlockBytes:] {
		c.mutex.Lock()
		c.insertAndUnlock(key, data, priority)
	}
}

// TryInsert is like Insert, but omits blocks instead of waiting for the mutex, whose holder may be preempted for milliseconds.
func (c *Cache) TryInsert(firstKey Key, data []byte, priority Priority) {
	for key := firstKey; len(data) > 0 && c.mutex.TryLock(); key, data = key+1, data[BlockBytes:] {
		c.insertAndUnlock(key, data, priority)
	}
}

// insertAndUnlock holds a pin and not the mutex during the copy, because the first touch of a huge page takes milliseconds.
func (c *Cache) insertAndUnlock(key Key, data []byte, priority Priority) {
	frame := c.claimFrame(key, priority)
	if c.mutex.Unlock(); frame != 0 {
		copy(c.getBlock(frame)[:], data)
		c.headers[frame].state.Store(isReadable)
	}
}

// HasFreeSpace reports whether another block would displace none.
func (c *Cache) HasFreeSpace() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queues[freeQueue].length > 0 || c.touchedCount < c.frameLimit
}

// claimFrame returns a pinned frame for key that is not readable yet, or 0. It requires the mutex.
func (c *Cache) claimFrame(key Key, priority Priority) Frame {
	if c.findExactly(key) != 0 {
		return 0
	}
	frame := c.allocateFrame(priority)
	if frame != 0 {
		c.headers[frame].key = key
		c.headers[frame].state.Store(1)
		c.moveFrame(frame, c.selectQueue(key, priority))
		c.slots.insertFrame(hashKey(key), frame)
	}
	return frame
}

// findExactly is Find for the holder of the mutex.
func (c *Cache) findExactly(key Key) Frame {
	for skipCount := 0; ; skipCount++ {
		if frame := c.slots.findFrame(hashKey(key), skipCount); frame == 0 || c.headers[frame].key == key {
			return frame
		}
	}
}

// Remove frees the frames of count consecutive keys from firstKey.
func (c *Cache) Remove(firstKey Key, count int) {
	const prefetchDistance = 16
	for key := firstKey; key < firstKey+Key(count); key++ {
		c.PrefetchKey(key + prefetchDistance)
		// A block that Find misses is only evicted later.
		if c.Find(key) != 0 {
			c.mutex.Lock()
			if frame := c.findExactly(key); frame != 0 {
				c.freeWhenUnpinned(frame)
			}
			c.mutex.Unlock()
		}
	}
}

func (c *Cache) freeWhenUnpinned(frame Frame) {
	for !c.tryFree(frame) {
		runtime.Gosched()
	}
}

// tryFree moves a frame that has a key to the free queue, unless it is pinned.
func (c *Cache) tryFree(frame Frame) bool {
	header := &c.headers[frame]
	state := header.state.Load()
	if state&pinMask != 0 || !header.state.CompareAndSwap(state, 0) {
		return false
	}
	if state&isHinted != 0 {
		c.hintEpoch.Add(1)
	}
	c.slots.removeFrame(hashKey(header.key), frame)
	c.moveFrame(frame, freeQueue)
	return true
}

// SetLimit changes the limit, which includes the tables of the cache. It returns once the memory
// above the limit is released. That evicts the blocks of the highest frames, whatever their use.
func (c *Cache) SetLimit(limitBytes int64) {
	frameLimit := Frame(min(max(limitBytes-int64(len(c.tableRegion.Bytes)), 0)/BlockBytes, int64(len(c.headers)-1)))
	if frameLimit > framesPerHugePage {
		frameLimit &^= framesPerHugePage - 1
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frameLimit = frameLimit
	for ; c.touchedCount > frameLimit; c.touchedCount-- {
		if c.headers[c.touchedCount].queue != freeQueue {
			c.freeWhenUnpinned(c.touchedCount)
		}
		c.moveFrame(c.touchedCount, noQueue)
	}
	c.blockRegion.SetLimit(int(frameLimit) * BlockBytes)
}

// GetEssentialCapacity returns the bytes that blocks with the priorities Essential and Filter may take together.
func (c *Cache) GetEssentialCapacity() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.frameLimit-c.frameLimit/dataDivisor) * BlockBytes
}

// CacheStatistics describes the memory of a Cache.
type CacheStatistics struct {
	// BlockBytes is the size of the cached blocks, and EssentialBytes of those with that priority or Filter.
	BlockBytes, EssentialBytes int64
	// ResidentBytes includes free frames and the tables.
	ResidentBytes int64
}

// GetStatistics returns the current sizes.
func (c *Cache) GetStatistics() CacheStatistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return CacheStatistics{
		BlockBytes:     int64(c.touchedCount-c.queues[freeQueue].length) * BlockBytes,
		EssentialBytes: int64(c.queues[essentialQueue].length+c.queues[filterQueue].length) * BlockBytes,
		ResidentBytes:  int64(c.touchedCount)*BlockBytes + int64(len(c.tableRegion.Bytes)),
	}
}
