package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// A twelfth of 39 cells and 149 front ends of one core each, whose hosts take 10 to 60%. The caches have twice the costs
// of smallSharedMachine, which leaves them little idle time. A link takes up to 2 s for its first packet.
func TestKnownBugColdStartOfSmallMachinesFailsCalls(t *testing.T) {
	t.Parallel()
	const divisor, cellCount, frontEndCount, clientsPerFrontEnd, ratePerCell = 12, 3, 12, 3, 15_000
	buildMachine := func(costFactor, index int) simloop.Machine {
		m := slowDownMachine(smallSharedMachine, costFactor*divisor)
		m.StealShare, m.StealSlice = []float64{0.6, 0.1, 0.25, 0.15, 0.35, 0.1, 0.45, 0.2}[index%8], 10*time.Millisecond
		m.PeerWindow, m.MaxDatagramWait = smallSharedMachine.PeerWindow*divisor, *maxDatagramWait
		return m
	}
	f := newFleet(t, fleetConfig{
		cellCount: cellCount, clientCount: frontEndCount * clientsPerFrontEnd, rangeCount: 4 * cellCount, machine: buildMachine(1, 1), isOpenLoop: true,
	})
	f.world.EnableDatagrams(simloop.DatagramFaults{})
	for index, process := range f.caches {
		process.SetMachine(buildMachine(2, index))
	}
	var hosts []*simloop.Process
	for index := range frontEndCount {
		host, m := f.world.StartProcess(fmt.Sprint("machine-", index)), buildMachine(1, index)
		m.DialDelay = simloop.Interval{Max: 2 * time.Second}
		host.SetMachine(m)
		f.startProxy(host)
		hosts = append(hosts, host)
	}
	f.world.RunFor(10 * time.Second)
	f.rate = ratePerCell * cellCount / divisor
	for index := range f.clientCount {
		process, host, config := f.world.StartProcess(fmt.Sprint("client-", index)), hosts[index%frontEndCount], f.getClientConfig()
		process.ShareMachine(host)
		config.ProxyAddress = host.Address()
		f.startClient(process, config)
	}
	failureCount := f.runPeriod("the cold start", 8*time.Second).failureCount
	assert.Positive(t, failureCount)
	assert.Less(t, f.runPeriod("after the cold start", 3*time.Second).failureCount, failureCount/20, "the bug lasts for up to 14 s, but fades")
	f.runPeriod("the rest of the 14 s", 3*time.Second)
	assert.Zero(t, f.runPeriod("after 14 s", 3*time.Second).failureCount)
}
