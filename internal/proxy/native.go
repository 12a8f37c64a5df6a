package proxy

import (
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
}

// HandleMessage implements event.Handler.
func (h nativeHandler) HandleMessage(conn event.Conn, request *wire.Message) {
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
func (nativeHandler) HandleClose(event.Conn, error) {}

func (h nativeHandler) handleCall(conn event.Conn, m *method.Method, request *wire.Message) {
	p, loop := h.proxy, h.proxy.loops[h.index]
	callID, arrivedAt, reservedBytes := request.CallId, loop.Now(), callBytes+request.SizeVT()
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
	if !conn.TryReserve(reservedBytes) {
		refusal := rpc.WrapError(rpc.NewShedError("the proxy has no memory for further calls of this connection"))
		p.countReply(m, refusal)
		sendReply(refusal)
		return
	}
	finishCall := func(reply *wire.Message) {
		conn.Release(reservedBytes)
		sendReply(reply)
	}
	if p.group.PickMember(m.GetTarget(request)) == h.index {
		p.startCall(h.index, m, request, true, finishCall)
	} else {
		p.submit(request, true, func(reply *wire.Message) { loop.Post(func() { finishCall(reply) }) })
	}
}
