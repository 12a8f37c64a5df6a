package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/proxy"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// sharedClient is the client of all accounts on one front end.
type sharedClient struct {
	*clientcore.Client
	process *simloop.Process
}

// sendEvery calls send perTick times every 10 ms.
func (c sharedClient) sendEvery(perTick int, send func()) {
	event.Every(c.process, 10*time.Millisecond, func() bool {
		for range perTick {
			send()
		}
		return true
	})
}

// sendCall sends a get, a put or a listing, and counts its failure in failures.
func (c sharedClient) sendCall(account string, rangeIndex int, failures map[string]int) {
	bucket, key := formatBucket(rangeIndex), fmt.Sprint("photos/", c.process.Rand().Uint64())
	countFailure := func(failure *wire.Error) {
		if failure != nil {
			failures[failure.Message]++
		}
	}
	switch choice := c.process.Rand().IntN(50); {
	case choice == 0:
		c.List(&zephyrv1.ListRequest{Bucket: bucket, Account: account, Prefix: "photos/"}, 0, func(_ *wire.ListReply, failure *wire.Error) { countFailure(failure) })
	case choice < 20:
		c.Put(&zephyrv1.PutRequest{Bucket: bucket, Account: account, Key: key}, 0, func(_ *wire.WriteReply, failure *wire.Error) { countFailure(failure) })
	default:
		c.Get(&zephyrv1.GetRequest{Bucket: bucket, Account: account, Key: key}, 0, func(_ *wire.GetReply, failure *wire.Error) { countFailure(failure) })
	}
}

// This is the strict form of the promise check's containment mode. The flood exceeds the CPUs of cell 1, and the outage is in the last cell.
func TestOutageAndFloodFailNoCallOfAQuietAccount(t *testing.T) {
	const cellCount, rangeCount, floodedRangeCount, maxOutstanding = 3, 15_000, 100, 300
	for _, outage := range []string{"range", "stores", "whole cell"} {
		t.Run(outage, func(t *testing.T) {
			t.Parallel()
			machine := oneCoreMachine
			machine.MessageTime *= 50
			f := newFleet(t, fleetConfig{cellCount: cellCount, rangeCount: rangeCount, machine: machine})
			require.Empty(t, f.spanSnapshot, "the span map is sent whole")

			proxyProcess := f.world.StartProcess("proxy")
			started := proxy.New([]event.Loop{proxyProcess.Loop}, proxy.Config{Client: f.getClientConfig(), BudgetBytes: maxOutstanding << 12})
			proxyProcess.Listen(rpc.Serve(started.Handlers()[0]))
			direct, proxied := f.getClientConfig(), f.getClientConfig()
			direct.MaxOutstanding, proxied.ProxyAddress = maxOutstanding, proxyProcess.Address()
			var clients []sharedClient
			for index, config := range []clientcore.Config{direct, proxied} {
				process := f.world.StartProcess(fmt.Sprint("front-end-", index))
				clients = append(clients, sharedClient{clientcore.New(process, config), process})
			}
			f.world.RunFor(2 * time.Second)

			random := f.world.Rand()
			pickRange := func(cell int) int { return random.IntN(rangeCount/cellCount)*cellCount + cell - 1 }
			quietFailures, floodFailures, strandedFailures := map[string]int{}, map[string]int{}, map[string]int{}
			for _, c := range clients {
				c.sendEvery(1, func() {
					c.sendCall(fmt.Sprint("quiet", random.IntN(4)), pickRange(1+random.IntN(cellCount-1)), quietFailures)
				})
				c.sendEvery(60, func() { c.sendCall("flood", random.IntN(floodedRangeCount)*cellCount, floodFailures) })
			}
			f.world.RunFor(2 * time.Second)

			pickStrandedRange := func() int { return pickRange(cellCount) }
			if outage == "range" {
				const rangeIndex, rangeID = cellCount - 1, cellCount
				pickStrandedRange = func() int { return rangeIndex }
				f.world.SetFilter(func(packet *simloop.Packet) bool {
					return packet.Message.GetReadRequest().GetRangeId() != rangeID && packet.Message.GetWriteRequest().GetRangeId() != rangeID
				})
			} else {
				for _, process := range f.listProcessesOfCell(cellCount, outage == "whole cell") {
					process.Crash(false)
				}
			}
			for _, c := range clients {
				c.sendEvery(1, func() {
					c.sendCall(fmt.Sprint("stranded", random.IntN(10_000)), pickStrandedRange(), strandedFailures)
				})
			}
			f.world.RunFor(10 * time.Second)
			assert.Empty(t, quietFailures)
			assert.NotEmpty(t, floodFailures)
			assert.NotEmpty(t, strandedFailures)
		})
	}
}

func (f *fleet) listProcessesOfCell(cell uint32, includesAllRoles bool) (processes []*simloop.Process) {
	for zone, zoneProcesses := range f.zones {
		for _, process := range zoneProcesses {
			isOtherRole := process.Address() == formatAddress("cache", cell, zone) || process.Address() == formatAddress("witness", cell, zone)
			if process.Address() == formatAddress("store", cell, zone) || isOtherRole && includesAllRoles {
				processes = append(processes, process)
			}
		}
	}
	return processes
}
