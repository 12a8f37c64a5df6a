package cache

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// instantLoop has no timers and no encoding, and its peers answer at the end of the iteration.
type instantLoop struct {
	event.Loop
	deferred []func()
	// now advances by 1 ns per iteration, which is how the cache tells them apart.
	now time.Duration
}

func (l *instantLoop) GetPacingInterval() time.Duration { return 0 }
func (l *instantLoop) SetIntakeInterval(time.Duration)  {}
func (l *instantLoop) GetIdentity() event.Identity      { return event.Identity{ClusterID: 1} }
func (l *instantLoop) Now() time.Duration               { return l.now }
func (l *instantLoop) After(time.Duration, func())      {}
func (l *instantLoop) RecycleMessage(*wire.Message)     {}
func (l *instantLoop) Defer(callback func())            { l.deferred = append(l.deferred, callback) }

func (l *instantLoop) ReadClocks() (time.Duration, time.Time) { return time.Second, time.Unix(1, 0) }

func (l *instantLoop) Dial(_ string, _ uint32, handler event.Handler) event.Conn {
	return &instantConn{loop: l, handler: handler}
}

func (l *instantLoop) finishIteration() {
	for i := 0; i < len(l.deferred); i++ { //nolint:intrange // callbacks append to the slice
		l.deferred[i]()
	}
	l.deferred, l.now = l.deferred[:0], l.now+1
}

type instantConn struct {
	event.Conn
	loop    *instantLoop
	handler event.Handler
}

var benchmarkValue = keys.AppendValue(nil, 1, 1, make([]byte, 100))

func (c *instantConn) Send(request *wire.Message) {
	reply := &wire.Message{CallId: request.CallId}
	if check := request.GetCheckRequest(); check != nil {
		bounds := make([]uint64, len(check.KeyHashes))
		for i := range bounds {
			bounds[i] = 1
		}
		reply.Body = &wire.Message_CheckResponse{CheckResponse: &wire.CheckResponse{Bounds: bounds}}
	} else {
		values := make([][]byte, len(request.GetReadRequest().Keys))
		for i := range values {
			values[i] = benchmarkValue
		}
		// Rising positions make most hits advance their entry, as in a range that takes writes.
		reply.Body = &wire.Message_ReadResponse{ReadResponse: &wire.ReadResponse{Position: request.CallId, Values: values}}
	}
	c.loop.Defer(func() { c.handler.HandleMessage(c, reply) })
}

func (c *instantConn) SendWithin(request *wire.Message, _ time.Duration) { c.Send(request) }

func (*instantConn) GetPathRoundTrip() time.Duration { return 0 }

// countingClient counts the gets that succeed.
type countingClient struct {
	*callbackReplier
	valueCount int
}

func (c *countingClient) SendWithin(reply *wire.Message, _ time.Duration) {
	if len(reply.GetGetReply().GetValue()) > 0 {
		c.valueCount++
	}
}

// startInstantCache returns a function that sends a get of one of keyCount keys. The cleanup requires that all have succeeded.
func startInstantCache(t testing.TB, entryCount int64, keyCount uint64) (sendGet func()) {
	const requestsPerIteration, rangeCount, bytesPerEntry = 32, 256, 512
	entries, err := entrytable.New(bytesPerEntry*entryCount, entryCount, rand.NewPCG(1, 1))
	require.NoError(t, err)
	loop, client, sentCount := &instantLoop{now: time.Second}, &countingClient{}, 0
	t.Cleanup(func() {
		loop.finishIteration()
		entries.Close()
		require.Equal(t, sentCount, client.valueCount)
	})
	w := newWorker(loop, &Config{Node: &wire.Node{Cell: 1}, MaxInFlightCost: defaultMaxInFlightCost}, entries, newSharedSpans(0), &limiter{}, nil)
	sinceBoot, wallTime := loop.ReadClocks()
	lease := member.NewLease(&wire.HeartbeatResponse{LeaseMilliseconds: 1}, sinceBoot, wallTime)
	w.checker.grants.set(1, grant{registrationID: 1, roster: &wire.Roster{Cell: 1}, lease: lease})
	template := newFakeCluster(1).getRoutes()[0].Range
	for i := range rangeCount {
		d := template.CloneVT()
		d.RangeId, d.StartKey = uint64(i), keys.Encode(testBucket, fmt.Sprintf("%02x", i))
		d.EndKey = keys.GetPrefixEnd(d.StartKey)
		w.router.routes.Update(&wire.Route{Range: d})
	}
	body := &zephyrv1.GetRequest{Bucket: testBucket}
	message, key := &wire.Message{CallId: 1, Body: &wire.Message_Get{Get: body}}, []byte(fmt.Sprintf("%054d", 0))
	return func() {
		for i, number := 0, rand.Uint64N(keyCount); i < 10; i, number = i+1, number>>4 {
			key[i] = "0123456789abcdef"[number&15]
		}
		body.Key = string(key)
		w.handleRequest(client, message)
		if sentCount++; sentCount%requestsPerIteration == 0 {
			loop.finishIteration()
		}
	}
}

// The stand-ins implement only the methods that a get calls, and no check runs the benchmark.
func TestFixtureOfBenchmarkGetAnswersHitsAndMisses(t *testing.T) {
	const entryCount = 8 << 10
	sendGet := startInstantCache(t, entryCount, 2*entryCount)
	for range 4 * entryCount {
		sendGet()
	}
}

// BenchmarkGet measures the cache's logic without the transport: uniformly random keys of 60 bytes
// in 256 ranges, 32 requests per iteration. A miss includes the eviction and the stand-in store.
func BenchmarkGet(b *testing.B) {
	const entryCount = 2 << 20
	for name, keyCount := range map[string]uint64{"hit": entryCount / 2, "miss": 1 << 40} {
		b.Run(name, func(b *testing.B) {
			sendGet := startInstantCache(b, entryCount, keyCount)
			for range 2 * entryCount {
				sendGet()
			}
			b.ReportAllocs()
			for b.Loop() {
				sendGet()
			}
		})
	}
}
