package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// If only hedges avoid them, the p99 is 160 to 280 ms.
func TestCacheAndWitnessOnABusyHostAreAvoided(t *testing.T) {
	t.Parallel()
	s := proxiedShape
	s.cacheMachine, s.hasSharedWitnesses, s.divisor = measuredMachine, true, *measuredDivisor
	f, _ := startShape(t, s)
	slow := f.machine
	slow.StealShare, slow.StealSlice = 0.55, 10*time.Millisecond
	f.caches[0].SetMachine(slow)
	f.runPeriod(t.Name()+" at the slowdown", 2*time.Second)
	assert.Less(t, f.assertSteadyService(t.Name()).getPercentile(99), 150*time.Millisecond)
}

// If a client avoids a cache only while two others are healthy, the slow machine receives 34 to 41% of the bytes. Otherwise
// it receives 22 to 34%, so one seed cannot tell the two apart.
func TestBusyHostIsAvoidedAfterTheLossOfAZone(t *testing.T) {
	t.Parallel()
	const seedCount = 8
	var meanShare float64
	s := shape{cacheMachine: measuredMachine, rate: cellRate * 3 / 10, machineCount: 125, clientCount: 125, hasSharedWitnesses: true, divisor: *measuredDivisor}
	for s.seedOffset = range seedCount {
		f, _ := startShape(t, s)
		slow := f.machine
		slow.StealShare, slow.StealSlice = 0.55, 10*time.Millisecond
		f.caches[0].SetMachine(slow)
		f.loseZone(2)
		assert.Zero(t, f.runPeriod(t.Name()+" after the loss", 2*time.Second).failureCount)
		slowBytes, totalBytes := f.caches[0].GetTraffic().ByteCount, f.sumCacheTraffic().ByteCount
		f.assertSteadyService(t.Name())
		meanShare += float64(f.caches[0].GetTraffic().ByteCount-slowBytes) / float64(f.sumCacheTraffic().ByteCount-totalBytes) / seedCount
	}
	assert.Less(t, meanShare, 0.3)
}

// The caches have CPU to spare, so they set no send interval. Without one of its own, the client has a p99 of 1 s.
func TestFrontEndWithManyCachesKeepsItsOwnPacketBudget(t *testing.T) {
	t.Parallel()
	const divisor, cellCount, rate = 8, 48, 60_000
	f := newFleet(t, fleetConfig{cellCount: cellCount / divisor, clientCount: 1, rangeCount: 600 / divisor, machine: fourCoreMachine, isOpenLoop: true})
	f.world.EnableDatagrams(simloop.DatagramFaults{})
	frontEnd := slowDownMachine(measuredMachine, divisor)
	frontEnd.PeerTime *= 3
	frontEnd.IterationTime, frontEnd.MessageTime = frontEnd.IterationTime/4, frontEnd.MessageTime/4 // A proxy has four loops.
	f.rate = rate / divisor / 10
	f.startClients(frontEnd)
	f.world.RunFor(2 * time.Second)
	f.rate = rate / divisor
	f.runPeriod(t.Name()+" at the onset", 2*time.Second)
	assert.Less(t, f.assertSteadyService(t.Name()).getPercentile(99), 100*time.Millisecond)
}
