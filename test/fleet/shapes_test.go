package fleet

import (
	"cmp"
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
	shapeDivisor    = flag.Int("shape-divisor", 25, "the factor by which a shape has fewer machines and clients, and slower caches")
	measuredDivisor = flag.Int("measured-divisor", 8, "shape-divisor for measuredMachine")
	maxDatagramWait = flag.Duration("max-datagram-wait", 250*time.Millisecond, "the queue beyond which the caches' machines of a shape drop datagrams")
)

const (
	// cellRate is the arrivals per second of a cell of six machines with four cores each.
	cellRate = 240_000
	// proxyBudgetBytes is that of a proxy with the default memory.
	proxyBudgetBytes = 256 << 20
	// maxExtraLoad bounds the hedges, retries and pings per operation.
	maxExtraLoad = 0.1
)

// The machines of journal/fleet-shapes.md, whose hosts take CPU time from them. The small one carries 15,000
// packets per second each way with a few peers, and 8,400 with hundreds.
var (
	smallSharedMachine = simloop.Machine{
		PacketTime: 33 * time.Microsecond, PeerTime: 27 * time.Microsecond, PeerWindow: time.Millisecond,
		LoopbackTime: 5 * time.Microsecond, KibibyteTime: 5 * time.Microsecond, HandshakeTime: 600 * time.Microsecond,
		IterationTime: 15 * time.Microsecond, MessageTime: 8 * time.Microsecond, IsSingleCore: true,
		StealShare: 0.3, StealSlice: 3 * time.Millisecond,
	}
	largeSharedMachine = simloop.Machine{
		PacketTime: 3 * time.Microsecond, PeerTime: 2 * time.Microsecond, PeerWindow: 200 * time.Microsecond,
		KibibyteTime: 2 * time.Microsecond, HandshakeTime: 300 * time.Microsecond,
		IterationTime: 15 * time.Microsecond, MessageTime: 5 * time.Microsecond,
		StealShare: 0.3, StealSlice: 3 * time.Millisecond,
	}
	// measuredMachine has four cores for a cache and a witness, with the costs of journal/fleet-runs.md.
	measuredMachine = simloop.Machine{
		PacketTime: 5 * time.Microsecond, PeerTime: 12 * time.Microsecond, PeerWindow: 200 * time.Microsecond, LoopbackTime: time.Microsecond,
		KibibyteTime: 2 * time.Microsecond, HandshakeTime: 300 * time.Microsecond,
		IterationTime: 15 * time.Microsecond, MessageTime: 5 * time.Microsecond,
		StealShare: 0.1, StealSlice: 3 * time.Millisecond,
	}
)

func slowDownMachine(m simloop.Machine, factor int) simloop.Machine {
	for _, cost := range []*time.Duration{&m.PacketTime, &m.PeerTime, &m.PeerWindow, &m.KibibyteTime, &m.HandshakeTime, &m.IterationTime, &m.MessageTime} {
		*cost *= time.Duration(factor)
	}
	return m
}

// shape describes one cell and its front ends, which have small machines.
type shape struct {
	cacheMachine                    simloop.Machine
	rate, machineCount, clientCount int
	hasProxies, hasSharedWitnesses  bool
	// divisor, unless it is 0, replaces shapeDivisor.
	divisor int
	// seedOffset is that of fleetConfig.
	seedOffset uint64
}

var (
	directShape  = shape{cacheMachine: largeSharedMachine, rate: cellRate, machineCount: 125, clientCount: 2000}
	proxiedShape = shape{cacheMachine: largeSharedMachine, rate: cellRate, machineCount: 125, clientCount: 2000, hasProxies: true}
)

// startShape returns a fleet that has had the load of s for two seconds, and the first process of each front end's
// machine, which is its proxy. Each connection has the load that it has at the full size.
func startShape(t *testing.T, s shape) (f *fleet, hosts []*simloop.Process) {
	divisor := cmp.Or(s.divisor, *shapeDivisor)
	s.cacheMachine.MaxDatagramWait = *maxDatagramWait
	f = newFleet(t, fleetConfig{
		cellCount: 1, clientCount: s.clientCount / divisor, rangeCount: 12, machine: slowDownMachine(s.cacheMachine, divisor), isOpenLoop: true,
		hasSharedWitnesses: s.hasSharedWitnesses, seedOffset: s.seedOffset,
	})
	f.world.EnableDatagrams(simloop.DatagramFaults{})
	const warmUpRateDivisor = 10 // The handshakes of a cold start are the subject of other tests.
	f.rate = s.rate / divisor / warmUpRateDivisor
	for index := range s.machineCount / divisor {
		host := f.world.StartProcess(fmt.Sprint("machine-", index))
		host.SetMachine(smallSharedMachine)
		if hosts = append(hosts, host); s.hasProxies {
			f.startProxy(host)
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
	f.rate = s.rate / divisor
	f.runPeriod(t.Name()+" at the onset", 2*time.Second)
	return f, hosts
}

func (f *fleet) startProxy(process *simloop.Process) {
	started := proxy.New([]event.Loop{process.Loop}, proxy.Config{Client: f.getClientConfig(), BudgetBytes: proxyBudgetBytes})
	process.Listen(rpc.Serve(started.Handlers()[0]))
}

const steadySeconds, maxRateError = 3, 0.06

// assertSteadyService is assertService for a fleet that has no backlog left.
func (f *fleet) assertSteadyService(name string) period {
	p := f.assertService(name)
	assert.LessOrEqual(f.t, float64(p.successCount), (1+maxRateError)*steadySeconds*float64(f.rate), name)
	return p
}

// assertService asserts that the fleet serves its arrivals for steadySeconds, and that slow replies add little load.
func (f *fleet) assertService(name string) period {
	p := f.runPeriod(name, steadySeconds*time.Second)
	operationCount := float64(p.successCount + p.failureCount)
	f.t.Logf("%s: the caches receive %.3f attempts and %.3f pings per operation", name,
		float64(p.attemptCount)/operationCount, float64(p.pingCount)/operationCount)
	assert.Zero(f.t, p.failureCount, name)
	assert.GreaterOrEqual(f.t, float64(p.successCount), (1-maxRateError)*steadySeconds*float64(f.rate), name)
	assert.Less(f.t, float64(p.attemptCount+p.pingCount)/operationCount, 1+maxExtraLoad, name)
	return p
}

func TestShapesAreServedWithoutErrorsOrExtraLoad(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]shape{
		"one client per machine": {cacheMachine: largeSharedMachine, rate: cellRate, machineCount: 125, clientCount: 125},
		"direct clients":         directShape,
		"small caches":           {cacheMachine: smallSharedMachine, rate: 30_000, machineCount: 492, clientCount: 492},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := startShape(t, s)
			f.assertSteadyService(t.Name())
		})
	}
}

// Each has 1,200 requests per second, for 25 cells together. The send interval oscillates with a period of about 3 s, so the
// backlog that a period inherits depends on its phase. The latency bounds that backlog instead.
func TestTenfoldLoadOf5000FrontEndsFailsNoCall(t *testing.T) {
	t.Parallel()
	f, _ := startShape(t, shape{cacheMachine: largeSharedMachine, rate: cellRate, machineCount: 5000, clientCount: 5000})
	assert.Zero(t, f.period.failureCount, "at the onset")
	assert.Less(t, f.assertService(t.Name()).getPercentile(99), time.Second)
}

// A send interval that follows only the clients' own waits lets the caches' calls queue. At this size that doubles the
// median, and from a -measured-divisor of 2 on the caches shed.
func TestDirectClientsAreServedOnMeasuredMachines(t *testing.T) {
	t.Parallel()
	s := directShape
	s.cacheMachine, s.hasSharedWitnesses, s.divisor = measuredMachine, true, *measuredDivisor
	f, _ := startShape(t, s)
	assert.Less(t, f.assertSteadyService(t.Name()).getPercentile(50), 200*time.Millisecond)
}

// With these machines, the hedges, pings and retries of the third version leave it less than half of the goodput.
func TestSmallCachesWithHalfOfTheirCPUDoNotCollapse(t *testing.T) {
	t.Parallel()
	const seconds = 5
	s := shape{cacheMachine: smallSharedMachine, rate: 30_000, machineCount: 492, clientCount: 492}
	s.cacheMachine.StealShare = 0.5
	f, _ := startShape(t, s)
	p := f.runPeriod(t.Name(), seconds*time.Second)
	arrivalCount := float64(seconds * f.rate)
	t.Logf("%s: the caches receive %.2f attempts and pings per arrival", t.Name(), float64(p.attemptCount+p.pingCount)/arrivalCount)
	assert.Greater(t, float64(p.successCount), 0.85*arrivalCount)
	assert.Less(t, float64(p.attemptCount+p.pingCount), (1+maxExtraLoad)*arrivalCount)
}

func TestProxiesMeetTheFleetLatencyLimitAndTheirLossFailsNoCall(t *testing.T) {
	t.Parallel()
	f, hosts := startShape(t, proxiedShape)
	assert.Less(t, f.assertSteadyService(t.Name()).getPercentile(99), 150*time.Millisecond)
	hosts[0].Crash(true)
	hosts[1].Pause()
	assert.Zero(t, f.runPeriod(t.Name()+" after the loss of two proxies", 3*time.Second).failureCount)
	f.assertSteadyService(t.Name() + " without two proxies")
}

func TestZoneLossBehindProxiesFailsNoCall(t *testing.T) {
	t.Parallel()
	reduced := proxiedShape
	reduced.rate = cellRate * 6 / 10
	f, _ := startShape(t, reduced)
	f.loseZone(1)
	assert.Zero(t, f.runPeriod(t.Name()+" after the loss", 4*time.Second).failureCount)
	f.assertSteadyService(t.Name())
}
