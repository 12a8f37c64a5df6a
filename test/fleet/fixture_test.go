package fleet

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const clusterID = 1

// The slowest machines of journal/first-release-fleet.md. They saturate at 8,400 and at 100,000 small
// packets per second each way, or at 100 MB/s.
var (
	oneCoreMachine = simloop.Machine{
		PacketTime: 60 * time.Microsecond, KibibyteTime: 5 * time.Microsecond, HandshakeTime: 600 * time.Microsecond,
		IterationTime: 15 * time.Microsecond, MessageTime: 8 * time.Microsecond, IsSingleCore: true,
	}
	fourCoreMachine = simloop.Machine{
		PacketTime: 5 * time.Microsecond, KibibyteTime: 5 * time.Microsecond, HandshakeTime: 300 * time.Microsecond,
		IterationTime: 15 * time.Microsecond, MessageTime: 5 * time.Microsecond,
	}
)

type fleetConfig struct {
	cellCount, clientCount, rangeCount int
	machine                            simloop.Machine
	maxDirectCells                     int
	// maxInFlightCost is that of cache.Config.
	maxInFlightCost int
	// isOpenLoop makes a client whose loop is late catch up with its arrivals, and count that delay as latency.
	isOpenLoop bool
	// hasSharedWitnesses puts each witness on the machine of its zone's cache, which then has two loops instead of four.
	hasSharedWitnesses bool
	// seedOffset is added to the flag.
	seedOffset uint64
}

// fleet is open-loop clients, and cells of three caches, one per zone.
type fleet struct {
	fleetConfig
	t     *testing.T
	world *simloop.World

	cells        []*modelCell
	records      []*wire.Cell
	spanSnapshot []*wire.Span
	zones        [zoneCount][]*simloop.Process
	caches       []*simloop.Process
	clients      []*client

	// rate is the arrivals per second of all clients together. floodRate more go to the last cell.
	rate, floodRate int
	period          period
	// quietFailures counts the failed calls of sendQuietLoad by their message.
	quietFailures map[string]int
}

type client struct {
	*clientcore.Client
	process *simloop.Process
	// firstSuccessAt is on the clock of process, which starts with the client. It is 0 until then.
	firstSuccessAt time.Duration
	// nextArrivalAt is on the clock of the world. It is 0 without isOpenLoop.
	nextArrivalAt time.Duration
}

// period counts the operations that have ended in some time.
type period struct {
	successCount, failureCount int
	// routeLookupCount counts the requests of caches that serve another cell's keys themselves.
	routeLookupCount int
	// attemptCount and pingCount count what the caches have received.
	attemptCount, pingCount int
	getLatencies            []time.Duration
	lastFailure             string
}

func (p period) getPercentile(percent int) time.Duration {
	if len(p.getLatencies) == 0 {
		return 0
	}
	slices.Sort(p.getLatencies)
	return p.getLatencies[len(p.getLatencies)*percent/100].Round(100 * time.Microsecond)
}

// newFleet returns a fleet whose caches are ready and have never had a client.
func newFleet(t *testing.T, config fleetConfig) *fleet {
	f := &fleet{fleetConfig: config, t: t, world: simloop.NewWorld(*seed + config.seedOffset)}
	f.world.SetLatency(simloop.Interval{Min: 700 * time.Microsecond, Max: 1300 * time.Microsecond})
	directory := routing.NewSpanMap()
	for rangeIndex := range f.rangeCount {
		directory.UpdateSpan(f.getSpan(rangeIndex))
	}
	f.spanSnapshot = directory.GetSnapshot()
	for index := range f.cellCount {
		f.startCell(uint32(index + 1))
	}
	var caches []*cache.Cache
	for _, record := range f.records {
		for zone := range zoneCount {
			caches = append(caches, f.startCache(record, zone))
		}
	}
	for _, started := range caches {
		require.True(t, f.world.RunUntil(started.IsReady, time.Minute))
	}
	return f
}

func (f *fleet) startServer(address string, zone int) *simloop.Process {
	process := f.world.StartProcess(address)
	f.zones[zone] = append(f.zones[zone], process)
	return process
}

func (f *fleet) startCache(record *wire.Cell, zone int) *cache.Cache {
	process := f.startServer(record.CacheAddresses[zone], zone)
	loops := []event.Loop{process.Loop}
	for !f.machine.IsSingleCore && len(loops) < 4 && (!f.hasSharedWitnesses || len(loops) < 2) {
		loops = append(loops, process.AddLoop())
	}
	started, err := cache.New(loops, cache.Config{
		Node:          &wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE, Cell: record.Id, Address: process.Address()},
		JoinAddresses: record.ControllerAddresses, ClusterID: clusterID, MaxEntries: -1, MaxInFlightCost: f.maxInFlightCost,
	})
	require.NoError(f.t, err)
	for index, loop := range process.GetLoops() {
		loop.PaceIntake(batching.CacheIntake)
		loop.Listen(countingHandler{rpc.Serve(started.Handlers()[index]), f})
	}
	process.SetMachine(f.machine)
	if f.hasSharedWitnesses {
		f.cells[record.Id-1].witnessProcesses[zone].ShareMachine(process)
	}
	f.caches = append(f.caches, process)
	return started
}

type countingHandler struct {
	event.Handler
	fleet *fleet
}

func (h countingHandler) HandleMessage(conn event.Conn, message *wire.Message) {
	if message.GetPing() != nil {
		h.fleet.period.pingCount++
	} else if method.Find(message) != nil {
		h.fleet.period.attemptCount++
	}
	h.Handler.HandleMessage(conn, message)
}

// startClients starts all clients at once, with the same three seeds. Like a caller of client.Dial,
// each sends its load once it is ready.
func (f *fleet) startClients(machine simloop.Machine) {
	for index := range f.clientCount {
		process := f.world.StartProcess(fmt.Sprint("client-", index))
		process.SetMachine(machine)
		f.startClient(process, f.getClientConfig())
	}
}

func (f *fleet) getClientConfig() clientcore.Config {
	return clientcore.Config{
		ClusterID: clusterID, CacheAddresses: f.records[0].CacheAddresses, MaxDirectCells: f.maxDirectCells, Logger: slog.New(slog.DiscardHandler),
	}
}

func (f *fleet) startClient(process *simloop.Process, config clientcore.Config) {
	c := &client{Client: clientcore.New(process, config), process: process}
	f.clients = append(f.clients, c)
	event.Every(process, 10*time.Millisecond, func() bool {
		if c.IsReady() {
			f.sendLoad(c)
		}
		return !c.IsReady()
	})
}

// sendLoad starts operations for ever, in the mix of workloads/main.json. Half go to 1% of the ranges.
func (f *fleet) sendLoad(c *client) {
	random, rangesPerCell := f.world.Rand(), f.rangeCount/f.cellCount
	if random.IntN(2) == 0 {
		rangesPerCell = max(1, rangesPerCell/100)
	}
	cellIndex := f.cellCount - 1
	if random.IntN(f.rate+f.floodRate) < f.rate {
		cellIndex = random.IntN(f.cellCount)
	}
	bucket := formatBucket(random.IntN(rangesPerCell)*f.cellCount + cellIndex)
	key, startedAt := fmt.Sprintf("photos/2027/%016x.jpg", random.Uint64()), cmp.Or(c.nextArrivalAt, f.world.Now())
	switch permille := random.IntN(1000); {
	case permille < 14:
		c.List(&zephyrv1.ListRequest{Bucket: bucket, Prefix: "photos/"}, 0, func(_ *wire.ListReply, failure *wire.Error) { f.recordResult(c, failure) })
	case permille < 174:
		put := &zephyrv1.PutRequest{Bucket: bucket, Key: key, Location: storedValue[:100]}
		c.Put(put, 0, func(_ *wire.WriteReply, failure *wire.Error) { f.recordResult(c, failure) })
	default:
		c.Get(&zephyrv1.GetRequest{Bucket: bucket, Key: key}, 0, func(_ *wire.GetReply, failure *wire.Error) {
			f.period.getLatencies = append(f.period.getLatencies, f.world.Now()-startedAt)
			f.recordResult(c, failure)
		})
	}
	gap := random.ExpFloat64() * float64(time.Second) * float64(f.clientCount) / float64(f.rate+f.floodRate)
	if f.isOpenLoop {
		if c.nextArrivalAt = startedAt + time.Duration(gap); c.nextArrivalAt <= f.world.Now() {
			f.sendLoad(c)
			return
		}
		gap = float64(c.nextArrivalAt - f.world.Now())
	}
	c.process.After(time.Duration(gap), func() { f.sendLoad(c) })
}

// sendQuietLoad makes each client send a get and a put of another account to the flooded cell, about once per second.
func (f *fleet) sendQuietLoad() {
	f.quietFailures = map[string]int{}
	countFailure := func(failure *wire.Error) {
		if failure != nil {
			f.quietFailures[failure.Message]++
		}
	}
	for _, c := range f.clients {
		event.Every(c.process, f.world.Draw(simloop.Interval{Min: 800 * time.Millisecond, Max: 1200 * time.Millisecond}), func() bool {
			bucket, key := formatBucket(f.cellCount-1), fmt.Sprint("quiet/", f.world.Rand().Uint64())
			c.Get(&zephyrv1.GetRequest{Bucket: bucket, Key: key, Account: "quiet"}, 0, func(_ *wire.GetReply, failure *wire.Error) { countFailure(failure) })
			c.Put(&zephyrv1.PutRequest{Bucket: bucket, Key: key, Account: "quiet"}, 0, func(_ *wire.WriteReply, failure *wire.Error) { countFailure(failure) })
			return true
		})
	}
}

func (f *fleet) recordResult(c *client, failure *wire.Error) {
	if failure != nil {
		f.period.failureCount++
		f.period.lastFailure = failure.Message
		return
	}
	f.period.successCount++
	if c.firstSuccessAt == 0 {
		c.firstSuccessAt = c.process.Now()
	}
}

// runPeriod advances time by duration, and logs and returns the results of that time.
func (f *fleet) runPeriod(name string, duration time.Duration) period {
	before := f.sumCacheTraffic()
	f.period = period{}
	f.world.RunFor(duration)
	p, after, cacheSeconds := f.period, f.sumCacheTraffic(), float64(len(f.caches))*duration.Seconds()
	f.t.Logf("%s, %v: %.0f successes/s, %d failures, get p50 %v, p99 %v; a cache receives %.0f packets/s, %.1f MB/s, %.0f handshakes/s %s",
		name, duration, float64(p.successCount)/duration.Seconds(), p.failureCount, p.getPercentile(50), p.getPercentile(99),
		float64(after.PacketCount-before.PacketCount)/cacheSeconds, float64(after.ByteCount-before.ByteCount)/cacheSeconds/1e6,
		float64(after.HandshakeCount-before.HandshakeCount)/cacheSeconds, p.lastFailure)
	return p
}

func (f *fleet) sumCacheTraffic() (sum simloop.Traffic) {
	for _, process := range f.caches {
		traffic := process.GetTraffic()
		sum.PacketCount += traffic.PacketCount
		sum.ByteCount += traffic.ByteCount
		sum.HandshakeCount += traffic.HandshakeCount
	}
	return sum
}
