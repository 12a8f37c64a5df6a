package clientcore

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	cachesPerCell = 3
	// Each client sends each cell 20 operations per second, as on 984 machines.
	fleetOperationGap = 50 * time.Millisecond
	keysPerCell       = 10_000
	// A modelCache sheds a request that has waited for longer than shedDelay.
	shedDelay = 100 * time.Millisecond
	// maxNetworkRoundTrip is that of a new simloop.World.
	maxNetworkRoundTrip = 600 * time.Microsecond
	// The costs of a modelCache's work, in percent of its serviceTime.
	requestCost, refusalCost, pingCost, handshakeCost = 100, 50, 50, 300
)

// fleetFixture is many open-loop clients and many cells of model caches in a simulation. Each
// cell has one bucket.
type fleetFixture struct {
	world   *simloop.World
	routing *wire.RoutingUpdate
	cells   [][]*modelCache
	clients []*Client
	// isShed, if set, selects the keys that every cache sheds.
	isShed func(keyIndex int) bool
	// operationGap is the mean time between a client's operations in one cell.
	operationGap time.Duration
	// missCost is added to the requestCost of a key that another cache normally serves.
	missCost int
	counts   fleetCounts
}

type fleetCounts struct {
	operations, failures int
	// attempts counts the requests from clients, and foreignAttempts those of them at another cell.
	attempts, foreignAttempts int
	// movedAttempts counts the attempts in the key's cell that are not at its first cache.
	movedAttempts int
	// movedOperations counts the operations whose first attempt is not at that cache. It leaves out hedges and retries.
	movedOperations int
	// overdueAttempts counts those that a cache's queue has delayed for long enough to be hedged.
	overdueAttempts int
	// dials counts the connections that caches have accepted from clients and other caches.
	dials         int
	queueDelaySum time.Duration
}

func (c fleetCounts) getRatio(count int) float64 { return float64(count) / float64(c.operations) }

// modelCache handles messages in order, and spends time on each. It forwards a key of another cell
// to a responsive cache of that cell, and serves the key itself if there is none.
type modelCache struct {
	fleet   *fleetFixture
	process *simloop.Process
	cell    int
	peers   *rpc.Pool
	conns   map[event.Conn]bool
	packets batching.PacketBudget
	// A request from lastSender at lastRequestAt is in the same packet as the previous one, as in a real cache.
	lastSender    event.Conn
	lastRequestAt time.Duration

	serviceTime, busyUntil time.Duration
	foreignAttemptCount    int
}

// newFleetFixture starts the load, which keeps each cache busy for the given fraction of the time.
func newFleetFixture(t *testing.T, cellCount, clientCount int, utilization float64) *fleetFixture {
	return newFleetFixtureWithGap(t, cellCount, clientCount, utilization, fleetOperationGap)
}

func newFleetFixtureWithGap(t *testing.T, cellCount, clientCount int, utilization float64, operationGap time.Duration) *fleetFixture {
	f := &fleetFixture{world: simloop.NewWorld(1), routing: &wire.RoutingUpdate{IsComplete: true}, operationGap: operationGap}
	serviceTime := time.Duration(utilization * float64(operationGap*cachesPerCell) / float64(clientCount))
	for cellIndex := range cellCount {
		f.addCell(cellIndex, serviceTime)
	}
	for index := range clientCount {
		process := f.world.StartProcess(formatClientAddress(index))
		client := New(process, Config{CacheAddresses: f.routing.Cells[index%cellCount].CacheAddresses})
		require.True(t, f.world.RunUntil(client.IsReady, time.Second))
		f.clients = append(f.clients, client)
	}
	for _, client := range f.clients {
		f.sendLoad(client)
	}
	return f
}

func formatClientAddress(index int) string { return fmt.Sprint("client", index) }

func formatBucket(cellIndex int) string { return fmt.Sprintf("%03d", cellIndex) }

func (f *fleetFixture) addCell(cellIndex int, serviceTime time.Duration) {
	cell := &wire.Cell{Id: uint32(cellIndex + 1), Version: 1}
	var caches []*modelCache
	for zone := range cachesPerCell {
		process := f.world.StartProcess(fmt.Sprintf("cache%d-%d", cellIndex, zone))
		cache := &modelCache{
			fleet: f, process: process, cell: cellIndex, serviceTime: serviceTime,
			peers: rpc.NewPool(process), conns: map[event.Conn]bool{},
		}
		process.Listen(simloop.HandlerFunc(cache.handleMessage))
		caches, cell.CacheAddresses = append(caches, cache), append(cell.CacheAddresses, process.Address())
	}
	f.cells, f.routing.Cells = append(f.cells, caches), append(f.routing.Cells, cell)
	f.routing.Spans = append(f.routing.Spans, &wire.Span{
		StartKey: []byte(formatBucket(cellIndex)), EndKey: []byte(formatBucket(cellIndex + 1)), Cell: cell.Id, Generation: 1,
	})
}

// sendLoad starts operations for ever. A sixth are writes.
func (f *fleetFixture) sendLoad(client *Client) {
	random := f.world.Rand()
	bucket, key := formatBucket(random.IntN(len(f.cells))), strconv.Itoa(random.IntN(keysPerCell))
	f.counts.operations++
	var o *Operation
	if random.IntN(6) == 0 {
		o = client.Put(&zephyrv1.PutRequest{Bucket: bucket, Key: key}, 0, countFailure[wire.WriteReply](f))
	} else {
		o = client.Get(&zephyrv1.GetRequest{Bucket: bucket, Key: key}, 0, countFailure[wire.GetReply](f))
	}
	if listed := client.router.cells.GetCell(o.cell).GetCacheAddresses(); len(listed) > 0 &&
		client.router.pickCache(&o.cacheOrder).peer.Address() != listed[routing.PickCache(o.keyHash, listed, 0)] {
		f.counts.movedOperations++
	}
	gap := random.ExpFloat64() * float64(f.operationGap) / float64(len(f.cells))
	client.loop.After(time.Duration(gap), func() { f.sendLoad(client) })
}

func countFailure[Reply any](f *fleetFixture) func(*Reply, *wire.Error) {
	return func(_ *Reply, failure *wire.Error) {
		if failure != nil {
			f.counts.failures++
		}
	}
}

// measureCounts advances time by duration, and returns the counts of that period.
func (f *fleetFixture) measureCounts(duration time.Duration) fleetCounts {
	f.counts = fleetCounts{}
	f.world.RunFor(duration)
	return f.counts
}

// forEachCache visits all caches, with the index of each in its cell.
func (f *fleetFixture) forEachCache(visit func(cache *modelCache, zone int)) {
	for _, caches := range f.cells {
		for zone, cache := range caches {
			visit(cache, zone)
		}
	}
}

// countConnections returns the number of connections on which the caches have received a call.
func (f *fleetFixture) countConnections() (count int) {
	f.forEachCache(func(cache *modelCache, _ int) { count += len(cache.conns) })
	return count
}

// enqueueWork calls done, if it is not nil, when the cache has done its backlog and work of the given cost.
func (c *modelCache) enqueueWork(cost int, done func()) {
	now := c.process.Now()
	c.busyUntil = max(c.busyUntil, now) + c.serviceTime*time.Duration(cost)/100
	if done != nil {
		c.process.After(c.busyUntil-now, done)
	}
}

func (c *modelCache) handleMessage(conn event.Conn, request *wire.Message) {
	if request.GetWatchRouting() != nil {
		conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: c.fleet.routing}})
		return
	}
	if !c.conns[conn] {
		c.conns[conn] = true
		c.fleet.counts.dials++
		c.enqueueWork(handshakeCost, nil)
	}
	if request.GetPing() != nil {
		c.enqueueWork(pingCost, func() { rpc.Reply(conn, request, &wire.Message{}) })
		return
	}
	c.packets.RecordWait(max(0, c.busyUntil-c.process.Now()))
	c.packets.RecordRequest()
	if now := c.process.Now(); conn != c.lastSender || now != c.lastRequestAt {
		c.lastSender, c.lastRequestAt = conn, now
		c.packets.RecordPacket(now)
	}
	c.handleRequest(request, func(reply *wire.Message) {
		admission.WriteGrant(reply, 0, 0, c.packets.GetSendInterval()) // The backlog is that of the sockets.
		rpc.Reply(conn, request, reply)
	})
}

func (c *modelCache) handleRequest(request *wire.Message, sendReply func(*wire.Message)) {
	bucket := request.GetGet().GetBucket() + request.GetPut().GetBucket()
	key := request.GetGet().GetKey() + request.GetPut().GetKey()
	cellIndex, _ := strconv.Atoi(bucket)
	keyIndex, _ := strconv.Atoi(key)
	addresses, keyHash := c.fleet.routing.Cells[cellIndex].CacheAddresses, keys.Hash(keys.Encode(bucket, key))
	cost := requestCost
	if counts := &c.fleet.counts; request.HopCount == 0 {
		counts.attempts++
		if cellIndex != c.cell {
			counts.foreignAttempts++
			c.foreignAttemptCount++
		} else if len(addresses) > 0 && addresses[routing.PickCache(keyHash, addresses, 0)] != c.process.Address() {
			counts.movedAttempts++
			cost += c.fleet.missCost
		}
	}
	queueDelay := max(0, c.busyUntil-c.process.Now())
	c.fleet.counts.queueDelaySum += queueDelay
	if queueDelay+c.serviceTime+maxNetworkRoundTrip >= hedgePolicy.MinDelay {
		c.fleet.counts.overdueAttempts++
	}
	if queueDelay > shedDelay || c.fleet.isShed != nil && c.fleet.isShed(keyIndex) {
		c.enqueueWork(refusalCost, func() { sendReply(rpc.WrapError(&wire.Error{Code: exhausted, RetryAfterMilliseconds: 20})) })
		return
	}
	c.enqueueWork(cost, func() {
		for rank := 0; cellIndex != c.cell && rank < len(addresses); rank++ {
			if peer := c.peers.Get(addresses[routing.PickCache(keyHash, addresses, rank)]); peer.CheckResponsiveness() {
				peer.Call(&wire.Message{Body: request.Body, HopCount: 1}, rpc.GetTimeout(request), sendReply)
				return
			}
		}
		sendReply(buildSuccess(request))
	})
}
