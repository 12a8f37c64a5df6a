package proxy

import (
	"sync"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// nativeHandler serves the connections of the loop with index.
type nativeHandler struct {
	proxy *Proxy
	index int
	// memory divides the memory of those connections. A call stalls on the loop of its cell, so it needs mutex.
	mutex  sync.Mutex
	memory admission.FairBudget
}

// HandleMessage implements event.Handler.
func (h *nativeHandler) HandleMessage(conn event.Conn, request *wire.Message) {
	switch m := method.Find(request); {
	case m != nil && request.CallId != 0:
		h.handleCall(conn, m, request)
	case request.GetWatchRouting() != nil:
		// A client that has the proxy as its endpoint finds no cell, and so sends everything here.
		conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: &wire.RoutingUpdate{IsComplete: true}}})
	default:
		rpc.Reply(conn, request, rpc.NewWrongRoleError("proxy", request))
	}
}

// HandleClose implements event.Handler. The connection's calls run to their end.
func (*nativeHandler) HandleClose(event.Conn, error) {}

func (h *nativeHandler) handleCall(conn event.Conn, m *method.Method, request *wire.Message) {
	p, loop := h.proxy, h.proxy.loops[h.index]
	callID, arrivedAt, target := request.CallId, loop.Now(), m.GetTarget(request)
	sendReply := func(reply *wire.Message) {
		if p.isClosed.Load() {
			return
		}
		// The cache's envelope is not passed on: the shared client has obeyed its grant, and the excess waits in its queues.
		*reply = wire.Message{CallId: callID, Body: reply.Body}
		if reply.GetError().GetMessage() != cutOffMessage { // Without a grant, the caller tries the caches itself.
			admission.WriteGrant(reply, loop.Now()-arrivedAt, 0, 0)
		}
		conn.Send(reply)
	}
	reserved := &admission.Reservation{Holder: p.group.GetHolder(m, target, request)}
	h.mutex.Lock()
	isReserved := h.memory.TryReserve(conn, reserved, callBytes+request.SizeVT())
	h.mutex.Unlock()
	if !isReserved {
		refusal := rpc.WrapError(rpc.NewShedError("the proxy has no memory for further calls of this account on this connection"))
		p.countReply(m, refusal)
		sendReply(refusal)
		return
	}
	finishCall := func(reply *wire.Message) {
		h.mutex.Lock()
		h.memory.ReleaseReservation(conn, *reserved)
		h.mutex.Unlock()
		sendReply(reply)
	}
	tryStall := func(cell uint32) bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return reserved.IsStalled || h.memory.TryStallReservation(conn, reserved, cell)
	}
	if p.group.PickMember(target) == h.index {
		p.startCall(h.index, m, request, true, finishCall, tryStall)
	} else {
		p.submit(request, true, func(reply *wire.Message) { loop.Post(func() { finishCall(reply) }) }, tryStall)
	}
}
