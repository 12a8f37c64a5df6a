package fleet

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

var (
	seed         = flag.Uint64("seed", 1, "the seed of the simulation")
	cellCount    = flag.Int("cells", 10, "the cells of TestColdStartZoneLossAndOverload")
	clientCount  = flag.Int("clients", 40, "its clients")
	arrivalRate  = flag.Int("rate", 2000, "its arrivals per second")
	floodRate    = flag.Int("flood-rate", 0, "its further arrivals per second at one cell during the overload; 0 skips that")
	floodSeconds = flag.Int("flood-seconds", 8, "the duration of the lasting overloads")
	scaleDivisor = flag.Int("scale-down", 16, "the factor by which TestColdStartOf5000ClientsOnCachesOfOneCore has fewer clients and slower caches")
)

const (
	// rangesPerCell gives 350 cells the 400,000 ranges of 40 trillion objects.
	rangesPerCell = 1143
	// recoverySeconds is how long errors may outlast their cause.
	recoverySeconds = 5
	// oneCoreCapacity is the highest rate at which newOneCoreCell has no failures.
	oneCoreCapacity = 90_000
)

// assertRecovery asserts that all arrivals succeed from recoverySeconds on, and returns the period that shows it.
func (f *fleet) assertRecovery(cause string) period {
	const checkedSeconds = 2
	for second := range recoverySeconds {
		f.runPeriod(fmt.Sprintf("%d s after %s", second, cause), time.Second)
	}
	p := f.runPeriod("recovered from "+cause, checkedSeconds*time.Second)
	assert.Zero(f.t, p.failureCount, cause)
	assert.InEpsilon(f.t, checkedSeconds*(f.rate+f.floodRate), p.successCount, 0.06, cause)
	return p
}

// Every range is a span, and a client connects to 128 of 350 cells.
func TestColdStartZoneLossAndOverload(t *testing.T) {
	t.Parallel()
	const maxLatency = 50 * time.Millisecond
	f := newFleet(t, fleetConfig{
		cellCount: *cellCount, clientCount: *clientCount, rangeCount: *cellCount * rangesPerCell,
		machine: fourCoreMachine, maxDirectCells: *cellCount * 128 / 350,
	})
	f.rate = *arrivalRate
	f.startClients(fourCoreMachine)
	assert.Less(t, f.assertRecovery("the cold start").getPercentile(99), maxLatency)
	var firstSuccessAt time.Duration
	var connectionCount int
	for _, c := range f.clients {
		assert.NotZero(t, c.firstSuccessAt)
		firstSuccessAt, connectionCount = max(firstSuccessAt, c.firstSuccessAt), max(connectionCount, c.process.CountConnections())
	}
	t.Logf("every client has a success after %v, and at most %d connections; a cache has %d",
		firstSuccessAt, connectionCount, f.caches[len(f.caches)-1].CountConnections())
	assert.Less(t, firstSuccessAt, time.Second)
	assert.LessOrEqual(t, connectionCount, zoneCount*f.maxDirectCells+1)

	if f.floodRate = *floodRate; f.floodRate > 0 {
		f.sendQuietLoad()
		for range *floodSeconds {
			f.runPeriod("overload", time.Second)
		}
		assert.Empty(t, f.quietFailures)
		f.floodRate = 0
		assert.Less(t, f.assertRecovery("the overload").getPercentile(99), maxLatency)
	}
	f.loseZone(0)
	assert.Less(t, f.assertRecovery("the loss of a zone").getPercentile(99), maxLatency)
}

// newOneCoreCell returns one cell with the clients of the first release's run on 984 machines. Each
// connection has the same load as there, at the same rate per cell.
func newOneCoreCell(t *testing.T, rate int) *fleet {
	t.Parallel()
	f := newFleet(t, fleetConfig{cellCount: 1, clientCount: 492, rangeCount: 12, machine: oneCoreMachine})
	f.rate = rate
	return f
}

func TestCachesWithoutCPUForPacketsRecoverFromColdStartAndOverload(t *testing.T) {
	f := newOneCoreCell(t, 40_000)
	f.startClients(oneCoreMachine)
	f.assertRecovery("the cold start")
	f.floodRate = 2*oneCoreCapacity - f.rate
	assert.Greater(t, f.runPeriod("twice the capacity", 2*time.Second).successCount, 2*oneCoreCapacity*9/10)
	f.floodRate += oneCoreCapacity
	assert.Greater(t, f.runPeriod("three times the capacity", time.Second).successCount, oneCoreCapacity*9/10)
	f.floodRate = 0
	f.assertRecovery("the overload")
}

// newScaledCell returns a cell of one-core caches with clientCount, their speed and their limits divided by divisor.
func newScaledCell(t *testing.T, clientCount, divisor int) *fleet {
	t.Parallel()
	machine := oneCoreMachine
	for _, cost := range []*time.Duration{&machine.PacketTime, &machine.KibibyteTime, &machine.HandshakeTime, &machine.IterationTime, &machine.MessageTime} {
		*cost *= time.Duration(divisor)
	}
	return newFleet(t, fleetConfig{cellCount: 1, clientCount: clientCount / divisor, rangeCount: 12, machine: machine, maxInFlightCost: 32 << 10 / divisor})
}

// newScaledDownCell is newOneCoreCell with an eighth of its clients, speed and limits, which simulates faster.
func newScaledDownCell(t *testing.T) (f *fleet, capacity int) {
	const divisor = 8
	f = newScaledCell(t, 492, divisor)
	f.rate = 15_000 / divisor
	f.startClients(oneCoreMachine)
	f.runPeriod("the cold start", 3*time.Second)
	return f, oneCoreCapacity / divisor
}

func TestCachesWithoutCPUServeTheirCapacityInALastingOverload(t *testing.T) {
	const onsetSeconds = 1
	f, capacity := newScaledDownCell(t)
	f.sendQuietLoad()
	f.floodRate = 4*capacity - f.rate
	f.runPeriod("the onset", onsetSeconds*time.Second)
	for range *floodSeconds {
		assert.Greater(t, f.runPeriod("four times the capacity", time.Second).successCount, capacity*9/10)
	}
	f.floodRate = 0
	f.runPeriod("the end of the flood", 2*time.Second)
	assert.Zero(t, f.runPeriod("from 2 s after the flood", 3*time.Second).failureCount)
	assert.Empty(t, f.quietFailures)
}

func TestCachesWithoutCPUKeepTheirGoodputAtTheOnsetOfAnOverload(t *testing.T) {
	f, capacity := newScaledDownCell(t)
	f.floodRate = 4*capacity - f.rate
	assert.Greater(t, f.runPeriod("four times the capacity", 2*time.Second).successCount, 2*capacity*9/10)
}

// The handshakes leave a queue that is longer than an attempt's timeout. Retries, hedges and pings must not keep it that long.
func TestColdStartNearTheCapacityServesTheLoadThatARampServes(t *testing.T) {
	const (
		divisor, fullClientCount = 16, 1750
		rate                     = 21_000 / divisor
		warmupSeconds            = 22
		checkedSeconds           = 5
	)
	t.Parallel()
	runLoad := func(t *testing.T, rampSeconds int) period {
		f := newScaledCell(t, fullClientCount, divisor)
		f.startClients(oneCoreMachine)
		for second := range warmupSeconds {
			f.rate = rate * min(second+1, rampSeconds+1) / (rampSeconds + 1)
			f.world.RunFor(time.Second)
		}
		return f.runPeriod("after the warm-up", checkedSeconds*time.Second)
	}
	for name, rampSeconds := range map[string]int{"cold start": 0, "ramp": 20} {
		t.Run(name, func(t *testing.T) {
			p := runLoad(t, rampSeconds)
			assert.Zero(t, p.failureCount)
			assert.InEpsilon(t, checkedSeconds*rate, p.successCount, 0.06)
		})
	}
}

// A client sends each cache one request per second, and must average fewer packets than that. A ping from each takes 0.6 s.
func TestColdStartOf5000ClientsOnCachesOfOneCore(t *testing.T) {
	// One handshake for each client takes a cache 2 s of its CPU, and 9 s beside the load. The further ones follow slowly.
	const fullClientCount, fullRate, firstHandshakeSeconds, laterHandshakeSeconds = 5000, 15_000, 12, 27
	f := newScaledCell(t, fullClientCount, *scaleDivisor)
	f.rate = fullRate / *scaleDivisor
	f.startClients(oneCoreMachine)
	assert.Zero(t, f.runPeriod("the first handshakes", firstHandshakeSeconds*time.Second).failureCount)
	for _, c := range f.clients {
		assert.True(t, c.IsReady())
	}
	p := f.runPeriod("the later handshakes", laterHandshakeSeconds*time.Second)
	assert.Zero(t, p.failureCount)
	assert.InEpsilon(t, laterHandshakeSeconds*f.rate, p.successCount, 0.06)
}

func TestColdStartOverIdleLinksAndZoneLossWithASlowSurvivor(t *testing.T) {
	f := newOneCoreCell(t, 15_000)
	clientMachine, slowMachine := oneCoreMachine, oneCoreMachine
	clientMachine.DialDelay = simloop.Interval{Max: 2 * time.Second}
	slowMachine.PacketTime *= 2
	slowMachine.MessageTime *= 2
	f.caches[1].SetMachine(slowMachine)
	f.startClients(clientMachine)
	f.assertRecovery("the cold start")
	f.loseZone(0)
	f.assertRecovery("the loss of a zone")
}

func TestCachesThatForwardToOneCellDoNotOverloadItWithPackets(t *testing.T) {
	t.Parallel()
	const cellCount = 100
	f := newFleet(t, fleetConfig{cellCount: cellCount, clientCount: 600, rangeCount: cellCount, machine: fourCoreMachine, maxDirectCells: 1})
	slowMachine := fourCoreMachine
	slowMachine.PacketTime *= 20 // A packet from and to each peer takes as long as on a one-core machine with 492 clients.
	for _, process := range f.caches[len(f.caches)-zoneCount:] {
		process.SetMachine(slowMachine)
	}
	f.floodRate = 18_000
	f.startClients(fourCoreMachine)
	f.assertRecovery("the cold start")
}

// After the short flood, the first call times out in a client's queue only when the flood has ended.
func TestBacklogOfClientsEndsAfterAFloodDespiteLittleSpareCapacity(t *testing.T) {
	t.Parallel()
	for _, floodDuration := range []time.Duration{1500 * time.Millisecond, 4 * time.Second} {
		t.Run(floodDuration.String(), func(t *testing.T) {
			f, capacity := newScaledDownCell(t)
			f.floodRate = 4*capacity - f.rate
			f.runPeriod("four times the capacity", floodDuration)
			f.floodRate = capacity*7/10 - f.rate
			f.assertRecovery("the overload")
		})
	}
}
