package cache

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// leasedConn is a client's connection that has its share of a real budget.
type leasedConn struct {
	clientConn
	lease      *budget.Lease
	lastCallID uint64
}

func (c *leasedConn) TryReserve(byteCount int) bool { return c.lease.TryReserve(byteCount) }

func (c *leasedConn) TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool) {
	return c.lease.TryReserveUncontended(byteCount)
}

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

var largeMetadata = map[string]string{"m": strings.Repeat("v", 7500)}

// memoryRequests has a request for each way in which an operation holds memory.
var memoryRequests = map[string]func(account, key string) *wire.Message{
	"get": func(account, key string) *wire.Message {
		return method.Get.Wrap(&zephyrv1.GetRequest{Bucket: testBucket, Key: key, Account: account})
	},
	"put": func(account, key string) *wire.Message {
		return newPut(&zephyrv1.PutRequest{Account: account, Key: key, UserMetadata: largeMetadata})
	},
	"return_previous": func(account, key string) *wire.Message {
		return newPut(&zephyrv1.PutRequest{Account: account, Key: key, UserMetadata: largeMetadata, ReturnPrevious: true})
	},
	"list": func(account, key string) *wire.Message {
		// Such a page has the memory of a full one, and a tenth of its cost.
		return method.List.Wrap(&zephyrv1.ListRequest{Bucket: testBucket, Prefix: key, Account: account, MaxKeys: 32})
	},
}

// The requests for both ranges have one connection and one account, or each waiting one has an account of its own.
func TestRequestsForAnUnavailableRangeFailNoneForAHealthyOne(t *testing.T) {
	const stepCount, onsetStepCount = 400, 100
	for name, newRequest := range memoryRequests {
		for _, accountCount := range []int{1, 1 << 20} {
			t.Run(fmt.Sprint(name, " of ", accountCount), func(t *testing.T) {
				h := newHarness(t, Config{})
				unavailable := h.splitAt("m", 1)
				for _, key := range []string{"a", "z"} {
					h.requireSuccess(h.submitTo(h.cache, memoryRequests["put"]("", key)))
				}
				h.world.SetFilter(func(packet *simloop.Packet) bool {
					rangeID := packet.Message.GetReadRequest().GetRangeId() + packet.Message.GetWriteRequest().GetRangeId()
					return rangeID != unavailable.RangeId
				})
				conn := &leasedConn{lease: budget.New(budget.Config{CapacityBytes: 16 << 20}).NewPeerLease()}
				var healthyIDs []uint64
				for step := range stepCount {
					for index := range 2 {
						h.sendOn(conn, newRequest(fmt.Sprint((2*step+index)%accountCount), fmt.Sprint("z", step)))
					}
					if step >= onsetStepCount && step%10 == 0 {
						for _, name := range slices.Sorted(maps.Keys(memoryRequests)) {
							healthyIDs = append(healthyIDs, h.sendOn(conn, memoryRequests[name]("0", "a")))
						}
					}
					h.world.RunFor(5 * time.Millisecond)
				}
				require.Empty(t, h.collectErrors(conn, healthyIDs...))
			})
		}
	}
}

// The pages wait for their memory, and so take all that their share has.
func TestWaitingPagesLeaveMemoryToTheGetsAndPutsOfTheirAccount(t *testing.T) {
	for pageCount := 20; pageCount < 60; pageCount += 13 {
		h := newHarness(t, Config{})
		h.warmKey("a")
		release := h.holdMessages(func(message *wire.Message) bool { return message.GetReadRequest().GetScan() != nil })
		conn := &leasedConn{lease: budget.New(budget.Config{CapacityBytes: pageCount << 20}).NewPeerLease()}
		for range pageCount {
			h.sendOn(conn, memoryRequests["list"]("tenant", "a"))
		}
		h.world.RunFor(10 * time.Millisecond)
		var callIDs []uint64
		for range 20 {
			callIDs = append(callIDs, h.sendOn(conn, memoryRequests["get"]("tenant", "a")), h.sendOn(conn, memoryRequests["put"]("tenant", "b")))
		}
		h.world.RunFor(10 * time.Millisecond)
		release()
		require.Empty(t, h.collectErrors(conn, callIDs...), "%d pages", pageCount)
	}
}

func TestFloodLeavesMemoryToAQuietAccountOnItsConnection(t *testing.T) {
	const floodPerMillisecond, durationMilliseconds = 12, 600
	for name, newRequest := range memoryRequests {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.requireSuccess(h.submitTo(h.cache, memoryRequests["put"]("", "large")))
			for _, store := range h.stores {
				store.serviceTime = time.Millisecond
			}
			h.world.SetLatency(simloop.Interval{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond})
			conn := &leasedConn{lease: budget.New(budget.Config{CapacityBytes: 16 << 20}).NewPeerLease()}
			var floodIDs, quietIDs []uint64
			for step := range durationMilliseconds {
				for range floodPerMillisecond {
					floodIDs = append(floodIDs, h.sendOn(conn, newRequest("flood", "large")))
				}
				if step%50 == 0 {
					quietIDs = append(quietIDs, h.sendOn(conn, newRequest("quiet", "large")))
				}
				h.world.RunFor(time.Millisecond)
			}
			require.Empty(t, h.collectErrors(conn, quietIDs...))
			require.NotEmpty(t, h.collectErrors(conn, floodIDs...))
		})
	}
}

// The burst is that of TestBurstOnSlowStoresIsServedWhole. See journal/bugs/later-request-sheds-batch.md.
func TestLaterRequestsOfItsAccountFailNoBatchOnSlowStores(t *testing.T) {
	const batchSize = 1000
	for name, test := range map[string]struct {
		start                      func(*harness, string) *call
		serviceTime, laterInterval time.Duration
		laterCount                 int
	}{
		"gets":                 {(*harness).startGet, 2500 * time.Microsecond, 400 * time.Millisecond, 1},
		"puts":                 {(*harness).startPut, time.Millisecond, 100 * time.Millisecond, 10},
		"gets before a stream": {(*harness).startGet, 2500 * time.Microsecond, 10 * time.Millisecond, 200},
		"puts before a stream": {(*harness).startPut, 2 * time.Millisecond, 10 * time.Millisecond, 200},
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
			require.Zero(t, countFailures(test.laterCount))
		})
	}
}

func TestWriteFloodOfManyAccountsLeavesMemoryToGets(t *testing.T) {
	const accountCount, floodPerMillisecond, durationMilliseconds = 300, 8, 2000
	h := newHarness(t, Config{})
	for _, store := range h.stores {
		store.serviceTime = time.Millisecond
	}
	h.splitAt("m", 1)
	h.warmKey("a")
	conn := &leasedConn{lease: budget.New(budget.Config{CapacityBytes: 16 << 20}).NewPeerLease()}
	var floodIDs, quietIDs []uint64
	for step := range durationMilliseconds {
		for range floodPerMillisecond {
			account := fmt.Sprint(h.world.Rand().IntN(accountCount))
			floodIDs = append(floodIDs, h.sendOn(conn, newPut(&zephyrv1.PutRequest{Account: account, Key: "z", ReturnPrevious: true})))
		}
		if step%10 == 0 {
			quietIDs = append(quietIDs, h.sendOn(conn, memoryRequests["get"](fmt.Sprint("quiet", step), "a")))
		}
		h.world.RunFor(time.Millisecond)
	}
	require.NotEmpty(t, h.collectErrors(conn, floodIDs...))
	require.Zero(t, len(h.collectErrors(conn, quietIDs...)))
}

// fullConn has the memory for every request, but none for a stall.
type fullConn struct{ leasedConn }

func (*fullConn) TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool) {
	return -1 << 30, byteCount > 0
}

func TestRangeThatAnswersIsNotSilentAlthoughNoWriteCanStall(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	release := h.holdMessages(func(message *wire.Message) bool {
		return slices.ContainsFunc(message.GetWriteRequest().GetWrites(), func(w *wire.Write) bool { return strings.HasSuffix(string(w.Key), "slow") })
	})
	conn, w, request := &fullConn{}, h.cache.workers[0], newPut(&zephyrv1.PutRequest{Key: "slow"})
	request.CallId = 1
	w.loop.Post(func() { w.HandleMessage(conn, request) })
	for end := h.world.Now() + stallAge + 2*minSilence; h.world.Now() < end; {
		h.world.RunFor(minSilence / 10)
		h.requireSuccess(h.startPut("a"))
	}
	release()
	require.Empty(t, h.collectErrors(&conn.leasedConn, request.CallId))
}

func TestRangeThatAnswersWithLongGapsIsNotSilent(t *testing.T) {
	const gap, gapCount, writesPerGap = 2 * stallAge, 4, 10
	h := newHarness(t, Config{})
	h.warmKey("a")
	conn, w := &fullConn{}, h.cache.workers[0]
	var callIDs []uint64
	for range gapCount {
		release := h.holdMessages(func(message *wire.Message) bool { return message.GetWriteResponse() != nil })
		for range writesPerGap {
			request := newPut(&zephyrv1.PutRequest{Key: "a"})
			request.CallId = uint64(len(callIDs) + 1)
			callIDs = append(callIDs, request.CallId)
			w.loop.Post(func() { w.HandleMessage(conn, request) })
			h.world.RunFor(gap / writesPerGap)
		}
		release()
		h.world.RunFor(minSilence / 10)
	}
	require.Empty(t, h.collectErrors(&conn.leasedConn, callIDs[writesPerGap:]...))
}

func TestPagesBeyondTheCostOfStalledWorkReturnTheirMemory(t *testing.T) {
	h := newHarness(t, Config{})
	unavailable := h.splitAt("m", 1)
	h.warmKey("a")
	h.world.SetFilter(func(packet *simloop.Packet) bool {
		return packet.Message.GetReadRequest().GetRangeId() != unavailable.RangeId
	})
	h.cache.workers[0].admitter.stalled = admission.NewFairBudget(0)
	clients := budget.New(budget.Config{CapacityBytes: 16 << 20})
	conn := &leasedConn{lease: clients.NewPeerLease()}
	h.sendOn(conn, memoryRequests["list"]("tenant", "z"))
	h.world.RunFor(2 * stallAge)
	require.Empty(t, conn.sent)
	require.Less(t, clients.GetUsage().UsedBytes, keys.MaxObjectBytes)
}

func TestPageWaitsForMemoryThatAnotherConnectionHolds(t *testing.T) {
	const capacityBytes, heldBytes = 16 << 20, 16<<20 - 100<<10
	h := newHarness(t, Config{})
	h.warmKey("a")
	clients := budget.New(budget.Config{CapacityBytes: capacityBytes})
	conn, other := &leasedConn{lease: clients.NewPeerLease()}, clients.NewPeerLease()
	other.Reserve(heldBytes)
	callID := h.sendOn(conn, memoryRequests["list"]("quiet", "a"))
	h.world.RunFor(maxQueueTime / 2)
	other.Release(heldBytes)
	require.Empty(t, h.collectErrors(conn, callID))
}
