package controller

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// slowWorkLoop lets work off the loop take time in proportion to its allocations, which do not depend on the machine's speed.
type slowWorkLoop struct{ event.Loop }

func (l slowWorkLoop) Go(work, done func()) {
	const timePerByte = 2 * time.Microsecond // about 1,000 times the real one
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	l.After(time.Duration(after.TotalAlloc-before.TotalAlloc)*timePerByte, done)
}

// leadingRange is a memoryRange whose leader is never deposed.
type leadingRange struct{ *memoryRange }

func (leadingRange) GetDescriptor() *wire.Descriptor { return &wire.Descriptor{} }

func (leadingRange) ConfirmLeadership(done func()) { done() }

// measureFirstLease returns the time from the start of a controller with spanCount spans until it grants a cache a lease.
func measureFirstLease(t *testing.T, spanCount int) time.Duration {
	target := leadingRange{&memoryRange{values: map[string][]byte{}}}
	records := []systemrange.Record{newRecord(directoryKey, &wire.DirectoryRecord{Version: 1})}
	getKey := func(index int) []byte { return fmt.Appendf(nil, "bucket\x00%08d", index) }
	for index := range spanCount {
		records = append(records, newRecord(spanPrefix+string(getKey(index)), &wire.Span{StartKey: getKey(index), EndKey: getKey(index + 1), Cell: 2, Generation: 1}))
	}
	world := simloop.NewWorld(1)
	store, cache := world.StartProcess("store"), world.StartProcess("cache")
	store.Listen(rpc.Serve(NewStarter(slowWorkLoop{store.Loop}, Config{Logger: slog.New(slog.DiscardHandler)})(systemrange.Term{
		Cell: 1, Number: 1, Host: &wire.Member{Id: 1, Address: "store"}, Range: target, Records: records,
		Bootstrap: &wire.Bootstrap{ClusterId: 1, Cell: 1, Incarnations: []uint64{1}}, LearnEpochs: func(*wire.SystemEpochs) {},
	})))
	peer, hasLease := rpc.NewPeer(cache, "store"), false
	event.Every(cache, 100*time.Millisecond, func() bool {
		heartbeat := &wire.Heartbeat{Node: &wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE, Cell: 1, Address: "cache"}, Incarnation: 1, Cache: &wire.CacheReport{}}
		peer.Call(&wire.Message{Body: &wire.Message_Control{Control: &wire.Control{Cell: 1, Body: &wire.Control_Heartbeat{Heartbeat: heartbeat}}}}, time.Second,
			func(reply *wire.Message) {
				hasLease = hasLease || reply.GetControlResponse().GetHeartbeat().GetLeaseMilliseconds() > 0
			})
		return true
	})
	require.True(t, world.RunUntil(func() bool { return hasLease }, 10*time.Minute))
	t.Logf("with %d spans, the first lease takes %v", spanCount, world.Now())
	return world.Now()
}

// See journal/bugs/span-map-load-expires-leases.md.
func TestKnownBugControllerGrantsNoLeaseUntilItHasLoadedAllSpans(t *testing.T) {
	require.Less(t, measureFirstLease(t, 100), DefaultLeaseDuration, "control: the map is small")
	require.Greater(t, measureFirstLease(t, 40_000), DefaultLeaseDuration)
}
