package cache

import (
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// limitedConn is a client's connection with freeBytes of budget.
type limitedConn struct {
	event.Conn
	freeBytes int
	sent      []*wire.Message
}

func (c *limitedConn) Send(message *wire.Message) { c.sent = append(c.sent, message.CloneVT()) }

func (c *limitedConn) SendWithin(message *wire.Message, _ time.Duration) { c.Send(message) }

func (c *limitedConn) Role() event.Role { return event.RoleAny }

func (c *limitedConn) BufferedBytes() int { return 0 }

func (c *limitedConn) TryReserve(byteCount int) bool {
	if byteCount > c.freeBytes {
		return false
	}
	c.freeBytes -= byteCount
	return true
}

func (c *limitedConn) TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool) {
	return c.freeBytes, c.TryReserve(byteCount)
}

func (c *limitedConn) Release(byteCount int) { c.freeBytes += byteCount }

func (h *harness) deliver(conn event.Conn, message *wire.Message) {
	w := h.cache.workers[0]
	w.loop.Post(func() { w.HandleMessage(conn, message) })
	h.world.RunFor(time.Second)
}

func TestRequestBeyondItsConnectionsBudgetIsRefused(t *testing.T) {
	h := newHarness(t, Config{})
	metadata := map[string]string{"m": strings.Repeat("v", 8000)}
	h.requireSuccess(h.submitTo(h.cache, newPut(&zephyrv1.PutRequest{Key: "large", UserMetadata: metadata})))
	for name, request := range map[string]*wire.Message{
		"get":             newGet("large"),
		"put":             newPut(&zephyrv1.PutRequest{Key: "other", UserMetadata: metadata}),
		"return_previous": newPut(&zephyrv1.PutRequest{Key: "other", ReturnPrevious: true}),
		"list":            {Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: testBucket}}},
	} {
		request.CallId = 1
		for freeBytes, expected := range map[int]wire.Code{4 << 10: wire.Code_CODE_RESOURCE_EXHAUSTED, 1 << 20: wire.Code_CODE_UNSPECIFIED} {
			conn := &limitedConn{freeBytes: freeBytes}
			h.deliver(conn, request.CloneVT())
			require.Len(t, conn.sent, 1, name)
			require.Equal(t, expected, conn.sent[0].GetError().GetCode(), name)
			require.Equal(t, freeBytes, conn.freeBytes, name)
		}
	}
}

type clientConn struct{ limitedConn }

func (*clientConn) Role() event.Role { return event.RoleClient }

func TestHopCountOfAClientDoesNotPassTheRequestLimit(t *testing.T) {
	const limit = 8
	h, conn := newHarness(t, Config{MaxInFlightCost: limit}), &clientConn{limitedConn{freeBytes: 1 << 20}}
	w := h.cache.workers[0]
	var runningCost int
	w.loop.Post(func() {
		for range 10 * limit {
			w.HandleMessage(conn, &wire.Message{CallId: 1, Body: newGet("a").Body, HopCount: 2})
		}
		runningCost = w.admitter.runningCost
	})
	h.world.RunFor(time.Second)
	require.Equal(t, limit, runningCost)
}

func TestPoolKeepsTheItemsOfABacklogUntilItEnds(t *testing.T) {
	const backlogCount, shedCount = 1000, 400
	p, items := newPool[get](&Config{PoolBytes: 10 * poolCount * int(unsafe.Sizeof(get{}))}), make([]*get, backlogCount)
	for index := range items {
		items[index] = p.take()
	}
	require.Zero(t, testing.AllocsPerRun(1, func() {
		for _, item := range items[:shedCount] {
			p.put(item, 0)
		}
		for index := range items[:shedCount] {
			items[index] = p.take()
		}
	}))
	for _, item := range items {
		p.put(item, 0)
	}
	require.Len(t, p.items, 10)
}

func TestBurstLeavesNoMoreThanPoolBytesBehind(t *testing.T) {
	const poolBytes, burstSize = 256 << 10, 3000
	h := newHarness(t, Config{PoolBytes: poolBytes})
	h.warmKey("a")
	var calls []*call
	for range burstSize {
		calls = append(calls, h.startGet("a"), h.startPut("b"))
	}
	for _, started := range calls {
		h.requireSuccess(started)
	}
	w := h.cache.workers[0]
	require.NotEmpty(t, w.getPool.items)
	byteCount := len(w.getPool.items)*int(unsafe.Sizeof(get{})) + len(w.writePool.items)*int(unsafe.Sizeof(write{}))
	for _, pooled := range w.checker.pool.items {
		byteCount += getCapacityBytes(pooled.item.waiters)
	}
	for _, pooled := range w.writer.pool.items {
		byteCount += getCapacityBytes(pooled.item.waiters)
	}
	require.Less(t, byteCount, poolBytes*4/poolCount)
}
