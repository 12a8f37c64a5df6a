package localcluster

import (
	"cmp"
	"runtime"

	"github.com/zephyrline/zephyr/internal/base/cgroup"
)

const (
	maxBytesPerWeight = 1 << 30
	minNodeBytes      = 32 << 20
	maxCacheThreads   = 8
	// The witnesses get one in cpusPerWitnessCPU of the CPUs.
	cpusPerWitnessCPU = 8
	// With more stores than one per minCPUsPerStore, their workers would have no CPU to themselves.
	minCPUsPerStore = 4
	// With fewer loops per cache, the caches need the idle time of the others' CPUs.
	minPinnedCacheThreads = 2
)

// memoryWeights are the relative memory sizes of the roles.
var memoryWeights = map[string]int64{RoleStore: 8, RoleCache: 4, RoleWitness: 1}

// resources is the division of one machine among the nodes. Left to its defaults, each node would
// size itself for the whole machine.
type resources struct {
	bytesPerWeight  int64
	threadsPerCache int
	entriesPerCache int64
	// loopCPUs has the CPUs of each node's event loops, by name. It is nil if they are not pinned.
	loopCPUs map[string][]int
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
		budgetBytes = min(options.ServerMemoryBytes, usableBytes) / 4 * 3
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
		bytesPerWeight:   min(budgetBytes/totalWeight, maxBytesPerWeight),
		threadsPerCache:  threadsPerCache,
		entriesPerCache:  options.CacheEntries,
		loopCPUs:         assignLoopCPUs(options.ServerCPUs, layout, threadsPerCache),
		isOversubscribed: len(layout.Nodes) > 2*cpuCount,
	}
	if options.CacheEntries > 0 {
		divided.entriesPerCache = max(options.CacheEntries/int64(cacheCount), 1)
	}
	return divided, nil
}

// assignLoopCPUs keeps the event loops apart, as they are on machines of their own. Each loop of a
// cache or store gets one CPU, and witnesses share a few. All other threads run anywhere.
func assignLoopCPUs(cpus []int, layout *layout, threadsPerCache int) map[string][]int {
	storeCount, cacheCPUCount := layout.countNodes(RoleStore), layout.countNodes(RoleCache)*threadsPerCache
	if threadsPerCache < minPinnedCacheThreads || len(cpus) < storeCount*minCPUsPerStore {
		return nil
	}
	witnessCPUCount := min(layout.countNodes(RoleWitness), max(len(cpus)/cpusPerWitnessCPU, 1))
	assigned, counts := map[string][]int{}, map[string]int{}
	for _, node := range layout.Nodes {
		index := counts[node.Role]
		counts[node.Role]++
		switch node.Role {
		case RoleCache:
			assigned[node.Name] = cpus[index*threadsPerCache:][:threadsPerCache]
		case RoleStore:
			assigned[node.Name] = cpus[cacheCPUCount+index:][:1]
		default:
			assigned[node.Name] = cpus[cacheCPUCount+storeCount+index%witnessCPUCount:][:1]
		}
	}
	return assigned
}

func (r resources) getMemoryMiB(role string) int64 {
	return max(r.bytesPerWeight*memoryWeights[role], minNodeBytes) >> 20
}
