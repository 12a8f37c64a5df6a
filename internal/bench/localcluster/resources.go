package localcluster

import (
	"cmp"
	"runtime"

	"github.com/zephyrline/zephyr/internal/base/cgroup"
)

const (
	minNodeBytes    = 32 << 20
	maxCacheThreads = 8
	// A store with fewer CPUs has no time left for a witness.
	minCPUsPerStore = 2
	witnessesPerCPU = 3
)

// memoryWeights are the relative memory sizes of the roles, up to maxMemoryBytes.
var (
	memoryWeights  = map[string]int64{RoleStore: 8, RoleCache: 7, RoleWitness: 1}
	maxMemoryBytes = map[string]int64{RoleStore: 8 << 30, RoleCache: 4 << 30, RoleWitness: 1 << 30}
)

// resources is the division of one machine among the nodes. Left to its defaults, each node would
// size itself for the whole machine.
type resources struct {
	bytesPerWeight  int64
	threadsPerCache int
	entriesPerCache int64
	// cpusByName is nil if all nodes share all CPUs.
	cpusByName map[string][]int
	// isOversubscribed is set if there are many more nodes than CPUs.
	isOversubscribed bool
}

func divideResources(options *Options, layout *layout) (resources, error) {
	usableBytes, err := cgroup.GetUsableMemory()
	if err != nil {
		return resources{}, err
	}
	// The rest is left to the page cache and to other programs.
	budgetBytes := usableBytes / 2
	if options.ServerMemoryBytes > 0 {
		// The rest is for sockets and the cached pages of the logs.
		budgetBytes = min(options.ServerMemoryBytes, usableBytes) / 16 * 15
	}
	var totalWeight int64
	for _, node := range layout.Nodes {
		totalWeight += memoryWeights[node.Role]
	}
	cpuCount := cmp.Or(len(options.ServerCPUs), runtime.GOMAXPROCS(0))
	cacheCount := layout.countNodes(RoleCache)
	// The caches do about half of the work. More loops would only send more and smaller batches.
	threadsPerCache := min(max(cpuCount/2/cacheCount, 1), maxCacheThreads)
	divided := resources{
		bytesPerWeight:   budgetBytes / totalWeight,
		threadsPerCache:  threadsPerCache,
		entriesPerCache:  options.CacheEntries,
		cpusByName:       assignCPUs(options.ServerCPUs, layout, threadsPerCache),
		isOversubscribed: len(layout.Nodes) > 2*cpuCount,
	}
	if options.CacheEntries > 0 {
		divided.entriesPerCache = max(options.CacheEntries/int64(cacheCount), 1)
	}
	return divided, nil
}

// assignCPUs gives the nodes CPUs of their own, as on separate machines. The caches come first. The
// stores divide the rest, and each witness shares the CPUs of a store. If there are too few for that, each
// store gets one, the witnesses get their own, and the stores share any others. Loops that share all their
// CPUs often queue behind each other while one is idle (journal/beyond-memory.md). With one CPU per cell, each cell
// gets its own.
func assignCPUs(cpus []int, layout *layout, cpusPerCache int) map[string][]int {
	if len(cpus) > 1 && len(cpus) == layout.countCells() {
		assigned := map[string][]int{}
		for _, node := range layout.Nodes {
			assigned[node.Name] = cpus[node.Cell-1 : node.Cell]
		}
		return assigned
	}
	if layout.countCaches(0, true) > 0 {
		return assignColocatedCPUs(cpus, layout)
	}
	cacheCPUCount, storeCount := layout.countNodes(RoleCache)*cpusPerCache, layout.countNodes(RoleStore)
	if 2*cacheCPUCount > len(cpus) {
		return nil
	}
	remaining := cpus[cacheCPUCount:]
	witnessStart := len(remaining) - (layout.countNodes(RoleWitness)+witnessesPerCPU-1)/witnessesPerCPU
	assigned, counts := map[string][]int{}, map[string]int{}
	for _, node := range layout.Nodes {
		index := counts[node.Role]
		counts[node.Role]++
		switch {
		case node.Role == RoleCache:
			assigned[node.Name] = cpus[index*cpusPerCache:][:cpusPerCache]
		case len(remaining) >= storeCount*minCPUsPerStore:
			index %= storeCount
			assigned[node.Name] = remaining[index*len(remaining)/storeCount : (index+1)*len(remaining)/storeCount]
		case witnessStart < storeCount:
			assigned[node.Name] = remaining
		case node.Role == RoleWitness:
			assigned[node.Name] = remaining[witnessStart:]
		default:
			assigned[node.Name] = append([]int{remaining[index]}, remaining[storeCount:witnessStart]...)
		}
	}
	return assigned
}

// assignColocatedCPUs divides cpus among the stores. Each witness shares the last CPU of as many stores as there are per
// witness, as docs/resources.md advises.
func assignColocatedCPUs(cpus []int, layout *layout) map[string][]int {
	storeCount := layout.countNodes(RoleStore)
	if len(cpus) < storeCount*minCPUsPerStore || layout.countCaches(0, false) > 0 {
		return nil
	}
	assigned, counts := map[string][]int{}, map[string]int{}
	getShare := func(index int) []int { return cpus[index*len(cpus)/storeCount : (index+1)*len(cpus)/storeCount] }
	storesPerWitness := max(1, storeCount/layout.countNodes(RoleWitness))
	for _, node := range layout.Nodes {
		index := counts[node.Role] % storeCount
		counts[node.Role]++
		switch node.Role {
		case RoleStore:
			assigned[node.Name] = getShare(index)
		case RoleWitness:
			for offset := range storesPerWitness {
				share := getShare(index*storesPerWitness + offset)
				assigned[node.Name] = append(assigned[node.Name], share[len(share)-1])
			}
		}
	}
	return assigned
}

func (r resources) getMemoryMiB(role string) int64 {
	return min(max(r.bytesPerWeight*memoryWeights[role], minNodeBytes), maxMemoryBytes[role]) >> 20
}
