package store

import (
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/dedup"
	"github.com/zephyrline/zephyr/internal/store/exporter"
)

// This file divides a store's memory. The parts below are on the Go heap, and the storage engine gets
// what they and the rest of the node leave. The index of the deduplication records is large only
// in a flood of writes, so it borrows its memory from the engine.

const (
	recordMemoryDivisor = 4
	// The buffers for new entries take 1/entryPoolDivisor of the logs' limit. They replace garbage, so no budget counts them.
	entryPoolDivisor = 16
	// minRecordLimit lets even a small store keep the deduplication records of 20,000 writes per second.
	minRecordLimit = 1 << 20
	// Memory is borrowed in steps, because each evicts cached pages whatever their use.
	borrowingStepDivisor = 64
	// The engine never lends the memory of unlentMemTableCount memtables and of unlentCacheBytes, or a small
	// store would lose its filters. A store of 256 MiB has about that left when it lends the most.
	unlentMemTableCount, unlentCacheBytes = 3, 5 << 20
)

// GetHeapBytes returns the most that a store with the given Config.MemoryBytes keeps on the Go heap,
// apart from what it reports to Config.OnBorrow.
func GetHeapBytes(memoryBytes int64) int64 {
	return getMaxLogBytes(memoryBytes) + getMaxPageBytes(memoryBytes) + getMaxLookupBytes(memoryBytes) + getPageCacheBytes(memoryBytes) +
		getMaxWriteBytes(memoryBytes) + exporter.MaxHeapParts*getBackupPartBytes(memoryBytes)
}

// borrowMemory lends indexBytes of the engine's memory to the heap. It may block.
func (c Config) borrowMemory(engine storage.Engine, indexBytes int64) {
	stepBytes := c.MemoryBytes/borrowingStepDivisor + 1
	borrowedBytes := (indexBytes/stepBytes + 1) * stepBytes
	if engine.SetLentMemory(min(borrowedBytes, c.getMaxLentBytes())); c.OnBorrow != nil {
		c.OnBorrow(borrowedBytes)
	}
}

func (c Config) getMaxLentBytes() int64 {
	return max(c.EngineBytes-unlentMemTableCount*c.MemTableBytes-unlentCacheBytes, 0)
}

// getMaxRecordBytes limits the deduplication records.
func getMaxRecordBytes(memoryBytes int64) int64 {
	return min(max(memoryBytes/recordMemoryDivisor, minRecordLimit*dedup.RecordBytes), 4<<30)
}

// getMaxLogBytes limits the applied Raft entries that are kept for lagging replicas.
func getMaxLogBytes(memoryBytes int64) int64 { return min(max(memoryBytes/16, 1<<20), 1<<30) }

// getMaxWriteBytes limits the writes that are queued or in flight. At the upper bound, one account's part lasts
// 260 ms at 200,000 small writes per second, which covers a garbage collection.
func getMaxWriteBytes(memoryBytes int64) int64 { return min(max(memoryBytes/16, 24<<20), 64<<20) }

// getBackupPartBytes returns the size of the files of a backup, which are built in memory.
func getBackupPartBytes(memoryBytes int64) int64 { return min(memoryBytes/256, 64<<20) }

// getMaxPageBytes limits the LIST pages that workers are building.
func getMaxPageBytes(memoryBytes int64) int64 { return min(memoryBytes/32, 256<<20) }

// getMaxLookupBytes limits the values of the point reads that have started and are not answered yet.
func getMaxLookupBytes(memoryBytes int64) int64 { return min(max(memoryBytes/32, 4<<20), 128<<20) }

// getPageCacheBytes limits the encoded LIST pages that are kept for the next scan.
func getPageCacheBytes(memoryBytes int64) int64 { return min(memoryBytes/64, 256<<20) }

func getMemTableBytes(engineBytes int64) int64 { return min(max(engineBytes/10, 2<<20), 256<<20) }
