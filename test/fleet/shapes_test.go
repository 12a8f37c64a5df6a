package fleet

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/proxy"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

var (
	shapeDivisor = flag.Int("shape-divisor", 25, "the factor by which a shape has fewer machines and clients, and slower caches")
	shapeSeconds = flag.Int("shape-seconds", 3, "the measured duration of a shape")
)

// cellRate is the arrivals per second of a cell of six machines with four cores each.
const cellRate = 240_000

// proxyBudgetBytes is that of a proxy with the default memory.
const proxyBudgetBytes = 256 << 20

// The machines of journal/fleet-shapes.md, whose hosts take CPU time from them. A front end has one core, which carries
// 15,000 packets per second each way with a few peers, and 8,400 with hundreds.
var frontEndMachine = simloop.Machine{
	PacketTime: 33 * time.Microsecond, PeerTime: 27 * time.Microsecond, PeerWindow: time.Millisecond,
	LoopbackTime: 5 * time.Microsecond, KibibyteTime: 5 * time.Microsecond, HandshakeTime: 600 * time.Microsecond,
	IterationTime: 15 * time.Microsecond, MessageTime: 8 * time.Microsecond, IsSingleCore: true,
	StealShare: 0.3, StealSlice: 3 * time.Millisecond,
}

// getCacheMachine returns a machine with four cores that is slower by divisor.
func getCacheMachine(divisor time.Duration) simloop.Machine {
	return simloop.Machine{
		PacketTime: divisor * 3 * time.Microsecond, PeerTime: divisor * 2 * time.Microsecond, PeerWindow: divisor * 200 * time.Microsecond,
		KibibyteTime: divisor * 2 * time.Microsecond, HandshakeTime: divisor * 300 * time.Microsecond,
		IterationTime: divisor * 15 * time.Microsecond, MessageTime: divisor * 5 * time.Microsecond,
		StealShare: 0.3, StealSlice: 3 * time.Millisecond,
	}
}

// shape describes the front ends that send cellRate to one cell.
type shape struct {
	machineCount, clientCount int
	hasProxies                bool
}

// runShape returns the period after the start. Each connection has the load that it has at the full size.
func runShape(t *testing.T, s shape) period {
	t.Parallel()
	divisor := *shapeDivisor
	f := newFleet(t, fleetConfig{
		cellCount: 1, clientCount: s.clientCount / divisor, rangeCount: 12, machine: getCacheMachine(time.Duration(divisor)), isOpenLoop: true,
	})
	f.world.EnableDatagrams(simloop.DatagramFaults{})
	const warmUpRateDivisor = 10
	f.rate = cellRate / divisor / warmUpRateDivisor // The handshakes are the subject of other tests.
	hosts := make([]*simloop.Process, s.machineCount/divisor)
	for index := range hosts {
		hosts[index] = f.world.StartProcess(fmt.Sprint("machine-", index))
		hosts[index].SetMachine(frontEndMachine)
		if s.hasProxies {
			started := proxy.New([]event.Loop{hosts[index].Loop}, proxy.Config{Client: f.getClientConfig(), BudgetBytes: proxyBudgetBytes})
			hosts[index].Listen(rpc.Serve(started.Handlers()[0]))
		}
	}
	for index := range f.clientCount {
		process, host, config := f.world.StartProcess(fmt.Sprint("client-", index)), hosts[index%len(hosts)], f.getClientConfig()
		process.ShareMachine(host)
		if s.hasProxies {
			config.ProxyAddress = host.Address()
		}
		f.startClient(process, config)
	}
	f.world.RunFor(5 * time.Second)
	f.rate = cellRate / divisor
	f.runPeriod(t.Name()+" at the onset", 2*time.Second)
	p := f.runPeriod(t.Name(), time.Duration(*shapeSeconds)*time.Second)
	operationCount := float64(p.successCount + p.failureCount)
	t.Logf("%s: the caches receive %.3f attempts and %.3f pings per operation", t.Name(), float64(p.attemptCount)/operationCount, float64(p.pingCount)/operationCount)
	return p
}

func TestShapes(t *testing.T) {
	for _, s := range []shape{{125, 125, false}, {125, 2000, false}, {125, 2000, true}, {5000, 5000, false}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			assert.Zero(t, runShape(t, s).failureCount)
		})
	}
}
