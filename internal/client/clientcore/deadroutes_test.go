package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// routeFixture has one cache in each cell. A cache serves every bucket but those of lostBuckets, and sends no span hints.
type routeFixture struct {
	world       *simloop.World
	routing     *wire.RoutingUpdate
	caches      map[uint32]*simloop.Process
	lostBuckets map[string]bool
}

func newRouteFixture(seed uint64, cellCount uint32) *routeFixture {
	f := &routeFixture{
		world: simloop.NewWorld(seed), routing: &wire.RoutingUpdate{IsComplete: true}, caches: map[uint32]*simloop.Process{}, lostBuckets: map[string]bool{},
	}
	for id := uint32(1); id <= cellCount; id++ {
		f.caches[id] = f.world.StartProcess(fmt.Sprint("cache", id))
		f.caches[id].Listen(rpc.Serve(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
			switch {
			case request.GetWatchRouting() != nil:
				conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: f.routing}})
			case f.lostBuckets[request.GetGet().GetBucket()]:
				rpc.Reply(conn, request, rpc.NewError(unavailable, "the range is down"))
			default:
				rpc.Reply(conn, request, buildSuccess(request))
			}
		})))
		f.routing.Cells = append(f.routing.Cells, &wire.Cell{Id: id, Version: 1, CacheAddresses: []string{f.caches[id].Address()}})
	}
	return f
}

// Each seed has removed cells, dead or paused cells, a cell without a running cache, and a partial span map with outdated spans.
func TestKeysOfHealthyRangesStayAvailableBesideRemovedAndLostCells(t *testing.T) {
	const cellCount, removedCount, lostCount = 30, 24, 3
	for seed := range uint64(24) {
		f := newRouteFixture(seed, cellCount)
		random := f.world.Rand()
		for id := 1; id <= cellCount; id++ {
			span := &wire.Span{StartKey: []byte(formatBucket(id)), EndKey: []byte(formatBucket(id + 1)), Cell: uint32(id), Generation: 1}
			f.routing.Spans = append(f.routing.Spans, span)
		}
		client := New(f.world.StartProcess("client"), Config{CacheAddresses: []string{"cache1"}})
		require.True(t, f.world.RunUntil(client.IsReady, time.Second))
		for index := range removedCount {
			f.routing.Cells[index] = &wire.Cell{Id: uint32(index + 1), Version: 2, State: wire.CellState_CELL_STATE_REMOVED}
			f.caches[uint32(index+1)].Crash(true)
		}
		client.router.applyUpdate(f.routing)

		// The ranges of the last silent cell are healthy. The home cell is among the others.
		silentCells := []uint32{client.router.home.id}
		for _, index := range random.Perm(cellCount - removedCount) {
			if id := uint32(removedCount + 1 + index); id != silentCells[0] && len(silentCells) <= lostCount {
				silentCells = append(silentCells, id)
			}
		}
		for index, id := range silentCells {
			if f.lostBuckets[formatBucket(int(id))] = index < lostCount; random.IntN(2) == 0 {
				f.caches[id].Pause()
			} else {
				f.caches[id].Crash(true)
			}
		}
		const unknownBucket, warmupRoundCount = cellCount + 5, 50
		for round := range 2 * warmupRoundCount {
			for _, id := range silentCells[:lostCount] {
				client.Get(&zephyrv1.GetRequest{Bucket: formatBucket(int(id)), Key: fmt.Sprint(round)}, 0, func(*wire.GetReply, *wire.Error) {})
			}
			f.world.RunFor(100 * time.Millisecond)
			for _, id := range []int{1, 1 + random.IntN(removedCount), int(silentCells[lostCount]), unknownBucket} {
				client.Get(&zephyrv1.GetRequest{Bucket: formatBucket(id), Key: fmt.Sprint(round)}, 0, func(_ *wire.GetReply, failure *wire.Error) {
					if round >= warmupRoundCount || id == unknownBucket {
						require.Nil(t, failure, "seed %d, round %d, bucket %d", seed, round, id)
					}
				})
			}
		}
		f.world.RunFor(2 * rpc.DefaultTimeout)
		require.Zero(t, client.GetOutstandingCount())
	}
}

// handshakingLoop keeps the connections to stalledAddress in their handshake, as the kernel of a paused process does.
type handshakingLoop struct {
	event.Loop
	stalledAddress string
	stalledCount   int
}

type handshakingConn struct{ event.Conn }

func (handshakingConn) IsHandshaking() bool { return true }

func (l *handshakingLoop) Dial(address string, nodeID uint32, handler event.Handler) event.Conn {
	conn := l.Loop.Dial(address, nodeID, handler)
	if address != l.stalledAddress {
		return conn
	}
	l.stalledCount++
	return handshakingConn{conn}
}

func TestClientBecomesReadyBesideAPausedCache(t *testing.T) {
	f, stalledCount := newRouteFixture(1, 2), 0
	f.caches[2].Pause()
	for index, timeout := range []time.Duration{300 * time.Millisecond, rpc.DefaultTimeout} {
		for attempt := range 8 {
			loop := &handshakingLoop{Loop: f.world.StartProcess(fmt.Sprint("client", index, attempt)), stalledAddress: "cache2"}
			client, result := New(loop, Config{CacheAddresses: []string{"cache1"}}), false
			client.AwaitReady(timeout, func(isReady bool) { result = isReady })
			f.world.RunFor(timeout)
			require.True(t, result && client.IsReady())
			stalledCount += loop.stalledCount
		}
	}
	require.Positive(t, stalledCount)
}

func TestHashOfAnAccountDiffersBetweenClients(t *testing.T) {
	f, hashes := newRouteFixture(1, 1), map[uint32]bool{keys.HashAccount(0, "", "clips"): true}
	for index := range 3 {
		client := New(f.world.StartProcess(formatClientAddress(index)), Config{CacheAddresses: []string{"cache1"}})
		hashes[client.Get(&zephyrv1.GetRequest{Bucket: "clips", Key: "a"}, 0, func(*wire.GetReply, *wire.Error) {}).account] = true
	}
	require.Len(t, hashes, 4)
}
