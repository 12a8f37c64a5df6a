package node

const (
	// The garbage allowed between two collections is this fraction of the node's memory.
	headroomDivisor  = 8
	maxHeadroomBytes = 1 << 30
	// The heap is expected to stay within heapHeadroomFactor times that headroom.
	heapHeadroomFactor = 2
	// Huge pages keep 4 to 32 MiB more of the heap resident, which a smaller node cannot spare.
	minHugeHeapMemoryBytes = 1 << 30
)

func getHeadroomBytes(memoryBytes int64) uint64 {
	return uint64(min(memoryBytes/headroomDivisor, maxHeadroomBytes))
}
