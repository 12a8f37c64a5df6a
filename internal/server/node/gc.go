package node

const (
	// 1/headroomDivisor of a store's memory is reserved for the garbage between two collections.
	headroomDivisor  = 8
	maxHeadroomBytes = 2 << 30
	// Garbage may reach 1/garbageDivisor of a node's memory while the budgets leave that unused. See memoryLimiter.
	garbageDivisor = 4
	// The heap is expected to stay within heapHeadroomFactor times the headroom.
	heapHeadroomFactor = 2
	// Huge pages keep 4 to 32 MiB more of the heap resident, which a smaller node cannot spare.
	minHugeHeapMemoryBytes = 1 << 30
)

func getHeadroomBytes(memoryBytes int64) uint64 {
	return uint64(min(memoryBytes/headroomDivisor, maxHeadroomBytes))
}

func getMaxGarbageBytes(memoryBytes int64) uint64 {
	return uint64(min(memoryBytes/garbageDivisor, maxHeadroomBytes))
}
