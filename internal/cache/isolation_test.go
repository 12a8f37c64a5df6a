package cache

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// leasedConn is a client's connection that has its share of a real budget.
type leasedConn struct {
	clientConn
	lease      *budget.Lease
	lastCallID uint64
}

// newClientBudget returns the budget of a cache in a store of 1 GiB.
func newClientBudget() *budget.Budget { return budget.New(budget.Config{CapacityBytes: 64 << 20}) }

func (c *leasedConn) TryReserve(byteCount int) bool { return c.lease.TryReserve(byteCount) }

func (c *leasedConn) Release(byteCount int) { c.lease.Release(byteCount) }

func (h *harness) sendOn(conn *leasedConn, request *wire.Message) (callID uint64) {
	conn.lastCallID++
	request.CallId = conn.lastCallID
	w := h.cache.workers[0]
	w.loop.Post(func() { w.HandleMessage(conn, request) })
	return conn.lastCallID
}

// collectErrors returns the errors of the calls with callIDs, once all have been answered.
func (h *harness) collectErrors(conn *leasedConn, callIDs ...uint64) (failures []*wire.Error) {
	h.world.RunFor(rpc.DefaultTimeout)
	replies := map[uint64]*wire.Message{}
	for _, reply := range conn.sent {
		replies[reply.CallId] = reply
	}
	for _, callID := range callIDs {
		require.NotNil(h.t, replies[callID], "call %d has no reply", callID)
		if failure := replies[callID].GetError(); failure != nil {
			failures = append(failures, failure)
		}
	}
	return failures
}

// See journal/bugs/waiting-pages-hold-memory.md.
func TestKnownBugListingsOfAnUnavailableRangeFailThoseOfAHealthyOne(t *testing.T) {
	const waitingCount = 60
	newList := func(prefix string) *wire.Message {
		return &wire.Message{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: testBucket, Prefix: prefix}}}
	}
	listHealthyRangeBeside := func(newWaitingRequest func(key string) *wire.Message) []*wire.Error {
		h := newHarness(t, Config{})
		unavailable := h.splitAt("m", 1)
		h.warmKey("a")
		h.warmKey("z")
		h.world.SetFilter(func(packet *simloop.Packet) bool {
			return packet.Message.GetReadRequest().GetRangeId() != unavailable.RangeId
		})
		conn := &leasedConn{lease: newClientBudget().NewPeerLease()}
		var waitingIDs []uint64
		for index := range waitingCount {
			waitingIDs = append(waitingIDs, h.sendOn(conn, newWaitingRequest(fmt.Sprint("z", index))))
			h.world.RunFor(5 * time.Millisecond)
		}
		failures := h.collectErrors(conn, h.sendOn(conn, newList("a")))
		require.Len(t, h.collectErrors(conn, waitingIDs...), waitingCount)
		return failures
	}
	require.Empty(t, listHealthyRangeBeside(newGet), "control: gets wait for the unavailable range")
	require.NotEmpty(t, listHealthyRangeBeside(newList))
}

// See journal/bugs/flood-takes-connection-memory.md.
func TestKnownBugFloodTakesTheMemoryOfAQuietAccountOnItsConnection(t *testing.T) {
	const floodPerMillisecond, durationMilliseconds = 12, 600
	metadata := map[string]string{"m": strings.Repeat("v", 7500)}
	countQuietRefusals := func(sharesConnection bool) int {
		h, clients := newHarness(t, Config{}), newClientBudget()
		h.warmKey("a")
		for _, store := range h.stores {
			store.serviceTime = time.Millisecond
		}
		floodConn, quietConn := &leasedConn{lease: clients.NewPeerLease()}, &leasedConn{lease: clients.NewPeerLease()}
		if sharesConnection {
			quietConn = floodConn
		}
		var quietIDs []uint64
		for step := range durationMilliseconds {
			for range floodPerMillisecond {
				h.sendOn(floodConn, newPut(&zephyrv1.PutRequest{Account: "flood", Key: "flood", UserMetadata: metadata, ReturnPrevious: true}))
			}
			if step%10 == 0 {
				quietIDs = append(quietIDs, h.sendOn(quietConn, newPut(&zephyrv1.PutRequest{Account: "quiet", Key: "quiet", UserMetadata: metadata, ReturnPrevious: true})))
			}
			h.world.RunFor(time.Millisecond)
		}
		failures := h.collectErrors(quietConn, quietIDs...)
		for _, failure := range failures {
			require.Contains(t, failure.Message, "share of the cache's memory")
		}
		t.Logf("sharesConnection=%t: %d of %d quiet puts failed", sharesConnection, len(failures), len(quietIDs))
		return len(failures)
	}
	require.Zero(t, countQuietRefusals(false), "control: the quiet account has its own connection")
	require.Positive(t, countQuietRefusals(true))
}

// The burst is that of TestBurstOnSlowStoresIsServedWhole. See journal/bugs/later-request-sheds-batch.md.
func TestKnownBugLaterRequestOfItsAccountFailsABatchOnSlowStores(t *testing.T) {
	const batchSize = 1000
	for name, test := range map[string]struct {
		start                      func(*harness, string) *call
		serviceTime, laterInterval time.Duration
		laterCount                 int
	}{
		"gets": {(*harness).startGet, 2500 * time.Microsecond, 400 * time.Millisecond, 1},
		"puts": {(*harness).startPut, time.Millisecond, 100 * time.Millisecond, 10},
	} {
		t.Run(name, func(t *testing.T) {
			countFailures := func(laterCount int) int {
				h := newHarness(t, Config{})
				h.warmKey("a")
				for _, store := range h.stores {
					store.serviceTime = test.serviceTime
				}
				var batch []*call
				for index := range batchSize {
					batch = append(batch, test.start(h, fmt.Sprint("cold", index)))
				}
				for index := range laterCount {
					h.world.RunFor(test.laterInterval)
					test.start(h, fmt.Sprint("later", index))
				}
				failureCount := batchSize - h.countSuccesses(batch)
				t.Logf("laterCount=%d: %d operations failed", laterCount, failureCount)
				return failureCount
			}
			require.Zero(t, countFailures(0), "control: the batch is alone")
			require.Positive(t, countFailures(test.laterCount))
		})
	}
}
