package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// The proxy reads one call per serviceTime, in order, and does not know how long the call has waited for that.
func TestProxyWithoutCPUKeepsItsGoodput(t *testing.T) {
	const serviceTime, floodDuration = 2 * time.Millisecond, 15 * time.Second
	f := newFixture(t, Config{})
	f.client.Close()
	proxy, busyUntil := f.world.StartProcess("proxy"), time.Duration(0)
	proxy.Listen(rpc.Serve(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
		busyUntil = max(busyUntil, f.world.Now()) + serviceTime
		proxy.After(busyUntil-f.world.Now(), func() {
			reply := buildSuccess(request)
			admission.WriteGrant(reply, 0, 0, 0)
			rpc.Reply(conn, request, reply)
		})
	})))
	f.client = New(f.world.StartProcess("front-end"), Config{CacheAddresses: []string{"a"}, ProxyAddress: "proxy"})
	f.waitUntil(f.client.IsReady)
	runLoad := func(gap, duration time.Duration) {
		f.successCount, f.failures = 0, nil
		f.runLoad(int(duration/gap), gap, func(index int) { f.startGet("clips", index) })
	}
	runLoad(serviceTime/2, floodDuration)
	runLoad(serviceTime/2, floodDuration)
	assert.InEpsilon(t, int(floodDuration/serviceTime), f.successCount, 0.1)
	assert.Empty(t, f.takeCounts(), "the client has bypassed its proxy")
	runLoad(2*serviceTime, 3*time.Second)
	runLoad(2*serviceTime, time.Second)
	assert.Empty(t, f.failures)
}
