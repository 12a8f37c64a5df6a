package admission_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const quietAccount, heavyAccount = 1, 2

// senderFixture is a Sender and a scripted receiver. A request has its account as its hop_count.
type senderFixture struct {
	world           *simloop.World
	sender          *admission.Sender[uint32]
	receiver        *simloop.Process
	peer            *rpc.Peer
	heavyReplyBytes int
	sendInterval    time.Duration
	// serve calls reply, or does not.
	serve func(account uint32, reply func(heldTime, queueWait time.Duration))

	sentCounts, successCounts, shedCounts map[uint32]int
	longestWaits                          map[uint32]time.Duration
	packetTimes                           map[time.Duration]bool
}

func newSenderFixture() *senderFixture {
	f := &senderFixture{world: simloop.NewWorld(1)}
	f.resetCounts()
	f.receiver = f.world.StartProcess("receiver")
	f.receiver.Listen(rpc.Serve(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
		f.serve(request.HopCount, func(heldTime, queueWait time.Duration) {
			reply := &wire.Message{}
			if request.HopCount == heavyAccount && f.heavyReplyBytes > 0 {
				reply.Body = &wire.Message_GetReply{GetReply: &wire.GetReply{Value: make([]byte, f.heavyReplyBytes)}}
			}
			admission.WriteGrant(reply, heldTime, queueWait, f.sendInterval)
			rpc.Reply(conn, request, reply)
		})
	})))
	loop := f.world.StartProcess("sender")
	f.peer = rpc.NewPeer(loop, "receiver")
	f.sender = admission.NewSender(admission.SenderConfig[uint32]{
		Loop: loop, Peer: f.peer, MaxCost: math.MaxInt, MaxWait: admission.MaxStandingWait, Send: f.send,
		Shed: func(account uint32, _ time.Duration) { f.shedCounts[account]++ },
	})
	return f
}

func (f *senderFixture) resetCounts() {
	f.packetTimes = map[time.Duration]bool{}
	f.sentCounts, f.successCounts, f.shedCounts, f.longestWaits = map[uint32]int{}, map[uint32]int{}, map[uint32]int{}, map[uint32]time.Duration{}
}

func (f *senderFixture) send(account uint32, ticket admission.Ticket, wait time.Duration) {
	f.sentCounts[account]++
	f.packetTimes[f.world.Now()] = true
	f.longestWaits[account] = max(f.longestWaits[account], wait)
	f.peer.Call(&wire.Message{HopCount: account}, time.Second, func(reply *wire.Message) {
		f.sender.Settle(&ticket, admission.ReadGrant(reply))
		if reply.GetError() == nil {
			f.successCounts[account]++
		}
	})
}

// runLoad resets the counts, and offers one quiet and heavyCount heavy requests per millisecond.
func (f *senderFixture) runLoad(duration time.Duration, heavyCount int) {
	f.resetCounts()
	for range duration / time.Millisecond {
		for index := range 1 + heavyCount {
			work := admission.Work{Account: quietAccount + uint32(min(index, 1)), Cost: 1, Deadline: f.world.Now() + time.Second}
			if ticket, isSpent := f.sender.TrySpend(work); isSpent {
				f.send(work.Account, ticket, 0)
			} else {
				f.sender.Enqueue(work, work.Account)
			}
		}
		f.world.RunFor(time.Millisecond)
	}
}

// The receiver serves 10 requests per millisecond, of all accounts in its socket or of the heavy one in a Queue.
func TestExcessWaitsAtTheSender(t *testing.T) {
	for name, isQueue := range map[string]bool{"socket": false, "queue": true} {
		t.Run(name, func(t *testing.T) {
			f := newSenderFixture()
			var busyUntil, longestWait time.Duration
			f.serve = func(account uint32, reply func(heldTime, queueWait time.Duration)) {
				now := f.receiver.Now()
				if isQueue && account == quietAccount {
					reply(0, 0)
					return
				}
				busyUntil = max(busyUntil, now) + 100*time.Microsecond
				wait := busyUntil - now
				longestWait = max(longestWait, wait)
				f.receiver.After(wait, func() {
					if isQueue {
						reply(wait, wait)
					} else {
						reply(0, 0)
					}
				})
			}
			f.runLoad(2*time.Second, 40)
			require.Zero(t, f.shedCounts[quietAccount])
			longestWait = 0
			f.runLoad(5*time.Second, 40)
			require.Zero(t, f.shedCounts[quietAccount])
			require.Greater(t, f.successCounts[heavyAccount], 5000*9*97/100)
			require.Less(t, longestWait, admission.MaxStandingWait)
			f.runLoad(time.Second, 5)
			f.runLoad(time.Second, 5)
			require.Empty(t, f.shedCounts)
		})
	}
}

func TestRequestsThatWaitForALeaderHoldNoCredit(t *testing.T) {
	f := newSenderFixture()
	f.serve = func(account uint32, reply func(heldTime, queueWait time.Duration)) {
		const electionTime = 800 * time.Millisecond
		if account == quietAccount {
			reply(0, 0)
		} else {
			f.receiver.After(electionTime, func() { reply(electionTime, 0) })
		}
	}
	f.runLoad(3*time.Second, 20)
	require.Empty(t, f.shedCounts)
	require.Less(t, f.longestWaits[quietAccount], 5*time.Millisecond)
}

func TestProbeReturnsTheCreditOfLostRequests(t *testing.T) {
	f := newSenderFixture()
	f.serve = func(uint32, func(heldTime, queueWait time.Duration)) {}
	f.runLoad(500*time.Millisecond, 1)
	require.InDelta(t, 500, f.sentCounts[heavyAccount], 20)
}

func TestSilentReceiverGetsOnlyTheInitialCredit(t *testing.T) {
	f := newSenderFixture()
	f.receiver.Pause()
	f.runLoad(1900*time.Millisecond, 10)
	require.LessOrEqual(t, f.sentCounts[quietAccount]+f.sentCounts[heavyAccount], 128)
}

func TestDistanceShedsNothing(t *testing.T) {
	f := newSenderFixture()
	f.world.SetLinkDelay("sender", "receiver", 150*time.Millisecond)
	f.serve = func(_ uint32, reply func(heldTime, queueWait time.Duration)) { reply(0, 0) }
	f.runLoad(2*time.Second, 50)
	f.runLoad(3*time.Second, 50)
	require.Empty(t, f.shedCounts)
	require.Less(t, f.longestWaits[heavyAccount], time.Millisecond)
}

// The receiver answers 40 requests per second. One page takes the credit of three gets, and the turns of 22.
func TestFlowWithLargeRepliesTakesOnlyItsShareOfTheCredit(t *testing.T) {
	const pageCount, pageCost, pageLane = 4, 22, 1
	f := newSenderFixture()
	f.heavyReplyBytes = 8 << 10
	var busyUntil time.Duration
	f.serve = func(_ uint32, reply func(heldTime, queueWait time.Duration)) {
		busyUntil = max(busyUntil, f.receiver.Now()) + 25*time.Millisecond
		f.receiver.After(busyUntil-f.receiver.Now(), func() { reply(0, 0) })
	}
	offerFlood := func(duration time.Duration) {
		for range duration / time.Millisecond {
			f.sender.Enqueue(admission.Work{Account: heavyAccount, Cost: 1, Deadline: f.world.Now() + time.Second}, heavyAccount)
			f.world.RunFor(time.Millisecond)
		}
	}
	offerFlood(8 * time.Second)
	for range pageCount {
		f.sender.Enqueue(admission.Work{Account: quietAccount, Lane: pageLane, Cost: pageCost, Deadline: f.world.Now() + time.Second}, quietAccount)
	}
	offerFlood(time.Second)
	require.Equal(t, pageCount, f.sentCounts[quietAccount])
}
