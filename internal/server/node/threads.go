package node

import (
	"os"
	"runtime"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// The Go scheduler would leave a store's loop behind a flush or a merge for up to 10 ms. With a
// processor for each of them the kernel decides, and it prefers a thread that has slept.
const minStoreProcessorCount = 8

func (p *Process) configureThreads() {
	switch n := p.nodes[0]; n.config.Role {
	case wire.NodeRole_NODE_ROLE_CACHE:
		if err := transport.PinLoops(n.loops); err != nil {
			n.logger.Warn("cannot pin the event loops, which raises the tail latency", "error", err)
		}
	case wire.NodeRole_NODE_ROLE_STORE:
		if runtime.GOMAXPROCS(0) < minStoreProcessorCount && os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(minStoreProcessorCount)
		}
	default:
	}
}
