package node

import (
	"context"
	"os"
	"runtime"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/base/goheap"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const (
	// The Go scheduler would leave a store's loop behind a flush or a merge for up to 10 ms. With a
	// processor for each of them the kernel decides, and it prefers a thread that has slept.
	minStoreProcessorCount = 8
	// Each loop of a cache has about 2 MiB of buffers that no budget covers.
	memoryBytesPerThread = 32 << 20
)

// busyPolling is for stores and witnesses. It starts where most polls find input.
var busyPolling = transport.TimedPolling{Interval: 200 * time.Microsecond, MaxInputGap: 500 * time.Microsecond}

// getCacheThreadCount returns the number of a cache's loops. The default leaves half of the machine to the kernel,
// which needs as much CPU for a cache's packets as the cache does, or half of the process's CPUs to its store.
// Further loops would only divide the batches to stores and witnesses.
func (c *Config) getCacheThreadCount() int {
	if c.Cache.ThreadCount > 0 {
		return c.Cache.ThreadCount
	}
	threadCount := min(usableCPUCount, maxThreadCount, int(c.MemoryBytes/memoryBytesPerThread))
	if c.isGuest {
		threadCount = min(threadCount, usableCPUCount/2)
	} else if online, err := cpuset.GetOnline(); err == nil {
		threadCount = min(threadCount, (len(online)+1)/2)
	}
	return max(threadCount, 1)
}

func (p *Process) configureThreads() {
	first, last := p.nodes[0], p.nodes[len(p.nodes)-1]
	if first.config.Role == wire.NodeRole_NODE_ROLE_STORE && runtime.GOMAXPROCS(0) < minStoreProcessorCount && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(minStoreProcessorCount)
	}
	cpus, err := cpuset.GetAllowed()
	if pins := listPins(cpus, first, last); err == nil && len(pins) > 0 {
		if err = transport.PinLoops(pins); err == nil && first != last {
			// Like the other settings of the heap, it lasts as long as the process.
			go goheap.RunCollector(context.Background(), transport.PinnedLoad{Loop: first.loops[0]})
		}
	}
	if err != nil {
		last.logger.Warn("cannot pin the event loops, which raises the tail latency", "error", err)
	}
}

// listPins returns the loops that get threads of their own. Those of a cache get one of cpus each, and only if the
// process seems to own all cpus, because other processes would choose the same ones. first is last, or its store.
func listPins(cpus []int, first, last *node) (pins []transport.Pin) {
	loopCount, isColocated := len(last.loops), first != last
	switch {
	case last.config.Role == wire.NodeRole_NODE_ROLE_WITNESS: // Each get waits for it, so it must preempt a store's workers.
		return []transport.Pin{{Loop: last.loops[0], CPUs: cpus}}
	case last.config.Role == wire.NodeRole_NODE_ROLE_CACHE && !isColocated && loopCount == len(cpus):
	case isColocated && loopCount == len(cpus)/2 && last.config.Cache.ThreadCount == 0:
		// The last CPU is left to a witness on this machine. Two loops that share their CPUs often queue on one of them.
		storeCPUs := cpus[loopCount:max(len(cpus)-1, loopCount+1)]
		pins = append(pins, transport.Pin{Loop: first.loops[0], CPUs: storeCPUs, HasPriority: true})
	default:
		return nil
	}
	for index, loop := range last.loops {
		pins = append(pins, transport.Pin{Loop: loop, CPUs: cpus[index : index+1], MayReserve: isColocated})
	}
	return pins
}
