package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// handlerTable has, by method.Method.Index, the function that starts a valid request.
type handlerTable [method.MaxCount]func(request, *wire.Message)

func (w *worker) registerHandlers() {
	registerHandler(&w.handlers, method.Get, w.startGet)
	registerHandler(&w.handlers, method.Put, w.startPut)
	registerHandler(&w.handlers, method.Delete, w.startDelete)
	registerHandler(&w.handlers, method.Update, w.startUpdate)
	registerHandler(&w.handlers, method.List, w.startList)
	registerHandler(&w.handlers, method.GetVersion, w.startGetVersion)
	registerHandler(&w.handlers, method.DeleteVersion, w.startDeleteVersion)
	registerHandler(&w.handlers, method.ListVersions, w.startListVersions)
	registerHandler(&w.handlers, method.ListGarbage, w.startListGarbage)
	registerHandler(&w.handlers, method.AckGarbage, w.startAckGarbage)
	registerHandler(&w.handlers, method.ListChanges, w.startListChanges)
	registerHandler(&w.handlers, method.AckChanges, w.startAckChanges)
	registerHandler(&w.handlers, method.ListSpans, w.startListSpans)
	registerHandler(&w.handlers, method.WriteAttachments, w.startWriteAttachments)
	registerHandler(&w.handlers, method.ListAttachments, w.startListAttachments)
	registerHandler(&w.handlers, method.Scan, w.startScan)
}

func registerHandler[Body any](handlers *handlerTable, m method.Typed[Body], start func(request, *Body)) {
	handlers[m.Index] = func(r request, message *wire.Message) { start(r, m.Unwrap(message)) }
}

// handleRequest validates a call of a client, and passes it to the handler of its method.
func (w *worker) handleRequest(client replier, message *wire.Message) {
	m := method.Find(message)
	if m == nil {
		reply := rpc.NewWrongRoleError("cache", message)
		reply.CallId = message.CallId
		client.SendWithin(reply, 0)
		return
	}
	r := request{
		method: m, client: client, callID: message.CallId, mayBeLost: message.MayBeLost, isIndirect: message.IsIndirect,
		arrivedAt: w.loop.Now(), deadline: w.loop.Now() + rpc.GetTimeout(message), hopCount: message.HopCount,
		gateWait: time.Duration(message.QueueWaitMilliseconds) * time.Millisecond,
	}
	if r.hopCount == 0 && !m.IsQueueCall {
		w.stats.names.observe(m, message)
	}
	if err := m.Validate(message); err != nil {
		w.rejectInvalid(r, err)
		return
	}
	minVersion := m.MinVersion
	if r.class = m.Class; message.IsBackground || m.IsBackground(message) {
		r.class, minVersion = admission.ClassBackground, max(minVersion, clusterversion.V5)
	}
	if minVersion > clusterversion.Oldest {
		if refusal := clusterversion.Require(w.loop.GetIdentity().ClusterVersion, minVersion, "the call "+m.Name+" or one of its fields"); refusal != nil {
			w.sendReply(r, rpc.WrapError(refusal), 0)
			return
		}
	}
	if r.hopCount == 0 {
		r.limit = w.limiter.findLimit(m, message)
	}
	if r.limit != nil && r.limit.isBlocked() {
		reply := w.refuse(shedByAccountLimit)
		reply.GetError().RetryAfterMilliseconds = blockedRetryMilliseconds
		w.sendReply(r, reply, 0)
		return
	}
	w.handlers[m.Index](r, message)
}
