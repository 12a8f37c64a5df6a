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
	"github.com/zephyrline/zephyr/internal/base/routing"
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

func TestControllerGrantsLeasesWhileItLoadsItsSpans(t *testing.T) {
	const spanCount = 40_000
	getKey := func(index int) []byte { return fmt.Appendf(nil, "bucket\x00%08d", index) }
	var spans []systemrange.Record
	for index := range spanCount {
		spans = append(spans, newRecord(spanPrefix+string(getKey(index)), &wire.Span{StartKey: getKey(index), EndKey: getKey(index + 1), Cell: 2, Generation: 1}))
	}
	world := simloop.NewWorld(1)
	store, caller := world.StartProcess("store"), world.StartProcess("caller")
	host := &wire.Member{Id: routing.NewNodeID(1, 1), Address: "store"}
	store.Listen(rpc.Serve(NewStarter(slowWorkLoop{store.Loop}, Config{Logger: slog.New(slog.DiscardHandler)})(systemrange.Term{
		Cell: 1, Number: 1, Host: host, Range: leadingRange{&memoryRange{values: map[string][]byte{}}},
		Records:   []systemrange.Record{newRecord(directoryKey, &wire.DirectoryRecord{Version: 1})},
		ReadSpans: func(done func([]systemrange.Record)) { store.Post(func() { done(spans) }) },
		Bootstrap: &wire.Bootstrap{ClusterId: 1, Cell: 1, Stores: []*wire.Member{host}, Incarnations: []uint64{1}}, LearnEpochs: func(*wire.SystemEpochs) {},
	})))
	peer := rpc.NewPeer(caller, "store")
	// awaitResponse repeats control until isFinal accepts its response.
	awaitResponse := func(control *wire.Control, isFinal func(*wire.ControlResponse) bool) {
		isAnswered := false
		event.Every(caller, 100*time.Millisecond, func() bool {
			peer.Call(&wire.Message{Body: &wire.Message_Control{Control: control}}, time.Second, func(reply *wire.Message) {
				isAnswered = isAnswered || reply.GetError() == nil && isFinal(reply.GetControlResponse())
			})
			return !isAnswered
		})
		require.True(t, world.RunUntil(func() bool { return isAnswered }, 10*time.Minute))
	}
	for index, heartbeat := range []*wire.Heartbeat{
		{Node: &wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE, Cell: 1, Address: "cache"}, Cache: &wire.CacheReport{IsServing: true}},
		{Node: &wire.Node{Role: wire.NodeRole_NODE_ROLE_WITNESS, Cell: 1, Address: "witness"}},
	} {
		heartbeat.Incarnation = uint64(index + 2)
		awaitResponse(&wire.Control{Cell: 1, Body: &wire.Control_Heartbeat{Heartbeat: heartbeat}}, func(response *wire.ControlResponse) bool {
			heartbeat.NodeId = response.GetHeartbeat().NodeId
			return response.GetHeartbeat().LeaseMilliseconds > 0
		})
	}
	require.Less(t, world.Now(), DefaultLeaseDuration)

	lookup := &wire.Control_ListCells{ListCells: &wire.ListCells{Key: getKey(spanCount - 1)}}
	awaitResponse(&wire.Control{Cell: 1, Body: lookup}, func(response *wire.ControlResponse) bool {
		require.EqualValues(t, 2, response.GetListCells().CellOfKey, "no answer may come from the empty map")
		require.Len(t, response.GetListCells().Records, 1, "the cell's own record is from before the load")
		return true
	})
	require.Greater(t, world.Now(), DefaultLeaseDuration)
}
