package store

import "github.com/zephyrline/zephyr/internal/store/dedup"

// This file divides a store's memory. The parts below are on the Go heap, and the storage engine gets
// what they and the rest of the node leave.

const (
	recordMemoryDivisor = 3
	// minRecordLimit lets even a small store keep the deduplication records of 20,000 writes per second.
	minRecordLimit = 1 << 20
)

// GetHeapBytes returns the most that a store with the given Config.MemoryBytes keeps on the Go heap.
func GetHeapBytes(memoryBytes int64) int64 {
	return getMaxRecordBytes(memoryBytes) + getMaxLogBytes(memoryBytes) + getMaxPageBytes(memoryBytes) + getPageCacheBytes(memoryBytes)
}

// getMaxRecordBytes limits the deduplication records.
func getMaxRecordBytes(memoryBytes int64) int64 {
	return min(max(memoryBytes/recordMemoryDivisor, minRecordLimit*dedup.RecordBytes), 4<<30)
}

// getMaxLogBytes limits the applied Raft entries that are kept for lagging replicas.
func getMaxLogBytes(memoryBytes int64) int64 { return min(max(memoryBytes/16, 1<<20), 1<<30) }

// getMaxPageBytes limits the LIST pages that workers are building.
func getMaxPageBytes(memoryBytes int64) int64 { return min(memoryBytes/32, 256<<20) }

// getPageCacheBytes limits the encoded LIST pages that are kept for the next scan.
func getPageCacheBytes(memoryBytes int64) int64 { return min(memoryBytes/128, 64<<20) }

func (c Config) getMemTableBytes() int64 {
	if c.IsDeterministic {
		return 1 << 20
	}
	return min(max(c.EngineBytes/8, 2<<20), 256<<20)
}
