package controller

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// service is a cell controller or the root controller.
type service interface {
	handleRequest(r request, control *wire.Control)
	handleClose(conn event.Conn)
	stop()
}

// host gives a service its life cycle: it decodes the records off the loop, since a directory can
// have a million spans, and ends all activity with the term.
type host struct {
	*environment
	// service is nil until the records have been decoded, and the leases of an earlier epoch have run out. A cell's
	// controller does not wait for the spans.
	service   service
	loadError error
	// conns holds the inbound connections that have addressed this controller.
	conns []event.Conn
}

func startHost(env *environment, records []systemrange.Record) *host {
	h := &host{environment: env}
	var state *persistentState
	var err error
	env.loop.Go(func() { state, err = decodeRecords(records) }, func() {
		if err != nil {
			h.failLoad(err)
			return
		}
		env.applySettings(state.settings)
		if env.term.Cell == rootCell {
			h.loadSpans(state.directory, func() { h.service = newRootController(env, state) })
			return
		}
		env.awaitEarlierEpoch(state.membership, func() {
			c := newCellController(env, state)
			h.service = c
			h.loadSpans(state.directory, c.handleLoadedSpans)
		})
	})
	env.logger.Info("starting the controller")
	return h
}

// loadSpans gives target its spans, of which it must have none, and then calls done.
func (h *host) loadSpans(target *directory, done func()) {
	h.term.ReadSpans(func(records []systemrange.Record) {
		var state *persistentState
		var err error
		h.loop.Go(func() { state, err = decodeRecords(records) }, func() {
			if err != nil {
				h.failLoad(err)
				return
			}
			state.directory.CellTable = target.CellTable
			target.SpanMap = state.directory.SpanMap
			done()
		})
	})
}

func (h *host) failLoad(err error) {
	h.loadError = err
	h.logger.Error("the controller cannot start", "error", err)
}

func (h *host) HandleMessage(conn event.Conn, message *wire.Message) {
	r := request{conn: conn, callID: message.CallId, deadline: h.loop.Now() + rpc.GetTimeout(message)}
	control := message.GetControl()
	switch {
	case h.loadError != nil:
		r.fail(wire.Code_CODE_UNAVAILABLE, "the controller cannot start: %v", h.loadError)
	case h.service == nil:
		r.fail(wire.Code_CODE_UNAVAILABLE, "the controller is starting")
	case control.GetBody() == nil:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "the Control message has no known body")
	default:
		if control.Cell == h.term.Cell && !slices.Contains(h.conns, conn) {
			h.conns = append(h.conns, conn)
		}
		h.service.handleRequest(r, control)
	}
}

func (h *host) HandleClose(conn event.Conn, _ error) {
	if index := slices.Index(h.conns, conn); index >= 0 {
		h.conns = slices.Delete(h.conns, index, index+1)
		h.service.handleClose(conn)
	}
}

// Stop closes the inbound connections, so that nodes look for the next controller at once.
func (h *host) Stop() {
	if h.service != nil {
		h.service.stop()
	}
	h.loop.isStopped = true
	for _, conn := range h.conns {
		conn.Close()
	}
	h.conns = nil
}

// termLoop drops the callbacks that come due after the term has ended.
type termLoop struct {
	event.Loop
	isStopped bool
}

func (l *termLoop) guardCallback(callback func()) func() {
	return func() {
		if !l.isStopped {
			callback()
		}
	}
}

func (l *termLoop) Post(callback func())  { l.Loop.Post(l.guardCallback(callback)) }
func (l *termLoop) Defer(callback func()) { l.Loop.Defer(l.guardCallback(callback)) }
func (l *termLoop) Go(work, done func())  { l.Loop.Go(work, l.guardCallback(done)) }

func (l *termLoop) After(delay time.Duration, callback func()) {
	l.Loop.After(delay, l.guardCallback(callback))
}

// request is the return path of one Control message.
type request struct {
	conn     event.Conn
	callID   uint64
	deadline time.Duration
	// settingsRevision is that of a heartbeat.
	settingsRevision uint64
}

func (r request) send(reply *wire.Message) { rpc.Reply(r.conn, &wire.Message{CallId: r.callID}, reply) }

func (r request) reply(response *wire.ControlResponse) {
	r.send(&wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: response}})
}

func (r request) fail(code wire.Code, format string, arguments ...any) {
	r.send(rpc.NewError(code, format, arguments...))
}
