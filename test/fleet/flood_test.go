package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// startCallersWithoutCredit starts callers that send each of *rate gets per second at once, whatever the grants say.
func (f *fleet) startCallersWithoutCredit(rate *int) {
	for index := range f.clientCount {
		process := f.world.StartProcess(fmt.Sprint("caller-", index))
		process.SetMachine(oneCoreMachine)
		peer := rpc.NewPeer(process, f.records[0].CacheAddresses[index%zoneCount])
		var sendGet func()
		sendGet = func() {
			request := &zephyrv1.GetRequest{Bucket: formatBucket(index % f.rangeCount), Key: fmt.Sprint("photos/", f.world.Rand().Uint64())}
			peer.Call(&wire.Message{Body: &wire.Message_Get{Get: request}}, time.Second, func(reply *wire.Message) {
				if failure := reply.GetError(); failure == nil {
					f.period.successCount++
				} else {
					f.period.failureCount, f.period.lastFailure = f.period.failureCount+1, failure.Message
				}
			})
			process.After(time.Second*time.Duration(f.clientCount)/time.Duration(*rate), sendGet)
		}
		process.Post(sendGet)
	}
}

// The callers ignore grants, like the Go client of the third version. Their packets fill the kernel's queue of a cache,
// which serves all senders in order, before the cache can refuse a call.
func TestKnownBugCallersWithoutCreditCollapseCachesThatLackCPUForPackets(t *testing.T) {
	f, capacity := newScaledDownCell(t)
	rate := capacity / 10
	f.startCallersWithoutCredit(&rate)
	f.runPeriod("the handshakes", 2*time.Second)
	assert.Zero(t, f.runPeriod("below the capacity", time.Second).failureCount)
	rate = capacity / 2
	f.runPeriod("the onset", 2*time.Second)
	assert.Less(t, f.runPeriod("half of the capacity for Go clients", time.Second).successCount, capacity/10)
	rate = capacity / 10
	f.runPeriod("the end of the flood", recoverySeconds*time.Second)
	assert.Zero(t, f.runPeriod("recovered from the flood", 2*time.Second).failureCount)
}

// newProxiedCell returns one cell of scaled one-core caches, whose clients share the proxies of a few machines.
func newProxiedCell(t *testing.T, rate int) *fleet {
	const divisor, machineCount = 16, 4
	f := newScaledCell(t, 492, divisor)
	f.rate = rate
	for index := range machineCount {
		f.startProxy(f.world.StartProcess(fmt.Sprint("machine-", index)))
	}
	for index := range f.clientCount {
		config := f.getClientConfig()
		config.ProxyAddress = fmt.Sprint("machine-", index%machineCount)
		f.startClient(f.world.StartProcess(fmt.Sprint("client-", index)), config)
	}
	f.runPeriod("the cold start", 2*time.Second)
	return f
}

func TestFloodThroughProxiesIsServedAtTheCapacity(t *testing.T) {
	// The cell has the first failures at capacity.
	const capacity, floodSeconds = 7000, 3
	f := newProxiedCell(t, 1000)
	f.sendQuietLoad()
	f.floodRate = 4*capacity - f.rate
	f.runPeriod("the onset", 2*time.Second)
	for range floodSeconds {
		assert.Greater(t, f.runPeriod("four times the capacity", time.Second).successCount, capacity*9/10)
	}
	f.floodRate = 0
	f.runPeriod("the end of the flood", 2*time.Second)
	assert.Zero(t, f.runPeriod("from 2 s after the flood", 3*time.Second).failureCount)
	assert.Empty(t, f.quietFailures)
}

// At this scale the send interval dips below 100 ms once the first handshakes have ended.
func TestColdStartMakesItsFurtherHandshakesGradually(t *testing.T) {
	const divisor = 8
	f := newScaledCell(t, 5000, divisor)
	f.rate = 15_000 / divisor
	f.startClients(oneCoreMachine)
	assert.Zero(t, f.runPeriod("the cold start", 23*time.Second).failureCount)
}

// The least credit of all connections together is seconds of the caches' work. The clients then dial further caches, which makes that stall last.
func TestKnownBugSuddenFloodOf5000ClientsStallsCachesOfOneCore(t *testing.T) {
	const divisor = 16
	// The cell serves capacity in a lasting flood once each client has all its connections.
	const capacity = 40_000 / divisor
	f := newScaledCell(t, 5000, divisor)
	f.rate = 15_000 / divisor
	f.startClients(oneCoreMachine)
	assert.Zero(t, f.runPeriod("the cold start", 12*time.Second).failureCount)
	f.floodRate = 4*capacity - f.rate
	f.runPeriod("the onset", 2*time.Second)
	assert.Less(t, f.runPeriod("the stall", 2*time.Second).successCount, 2*capacity/2)
}
