package cache

import (
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/net/rpc"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// worker is the part of a cache that belongs to one loop. It handles inbound connections, and
// holds the components that the loop's operations share.
type worker struct {
	// clusterVersion copies that of the loop's identity, for other goroutines.
	clusterVersion atomic.Uint32

	loop     event.Loop
	handlers handlerTable

	entries *entryBatcher
	router  *router
	relay   *relay
	poller  *poller
	checker *checker
	fetcher *fetcher
	writer  *writer
	stats   stats
	slowLog slowLog
	load    loadMeter

	admitter *admitter
	// memory divides the memory of the clients' connections.
	memory      admission.FairBudget
	limiter     *limiter // of all workers
	isStopping  bool
	spanQueries spanQueryTable

	getPool   pool[get]
	writePool pool[write]
	pagePool  pool[pagedRead]
	replies   replyMessages
	// members is from the cell's controller, and shared with the other workers.
	members []*wire.Node
	node    *wire.Node
	// valueBuffer is scratch space of write.fillEntry.
	valueBuffer []byte
}

func newWorker(loop event.Loop, config *Config, entries *entrytable.Table, spans *sharedSpans, limits *limiter, register func(cell uint32)) *worker {
	grants := newGrantTable(register)
	w := &worker{
		loop:        loop,
		node:        config.Node,
		limiter:     limits,
		spanQueries: spanQueryTable{},
		entries:     newEntryBatcher(loop, entries),
		router:      newRouter(loop, config.Node, spans, grants),
	}
	w.load.assumesDenseLoad = config.AssumesDenseLoad
	w.checker = newChecker(loop, grants, &w.load, config)
	w.slowLog = slowLog{logger: config.Logger, threshold: settings.SlowRequestTime.Default}
	w.poller = newPoller(loop)
	w.router.onStoreWait = w.load.packets.RecordWait
	w.checker.onWait = func(wait time.Duration) {
		w.load.packets.RecordWait(wait)
		w.router.witnessWait, w.router.witnessWaitAt = wait, loop.Now()
	}
	w.fetcher = newFetcher(w, config)
	w.admitter = newAdmitter(loop, config, &w.fetcher.local)
	w.writer = newWriter(loop, w.router, &w.load, config)
	w.getPool, w.writePool, w.pagePool = newPool[get](config), newPool[write](config), newPool[pagedRead](config)
	w.replies.initialize()
	w.registerHandlers()
	return w
}

// HandleMessage implements event.Handler.
func (w *worker) HandleMessage(conn event.Conn, message *wire.Message) {
	switch {
	case message.GetWatchRouting() != nil:
		w.router.feed.addWatcher(conn, message.GetWatchRouting())
	case message.GetRequestRegistration() != nil:
		w.router.requestRegistration(message.GetRequestRegistration().Cell)
	case message.GetControl().GetListMembers() != nil:
		list := &wire.ControlResponse_ListMembers{ListMembers: &wire.MemberList{Nodes: append([]*wire.Node{w.node}, w.members...)}}
		rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: &wire.ControlResponse{Body: list}}})
	case message.CallId != 0:
		if conn.Role()&event.RoleNode == 0 {
			message.HopCount = 0 // A forwarded request can pass the admission queue.
		}
		w.load.recordSender(w.loop, conn)
		w.load.recordRequest(w.loop.Now(), w.loop.GetPacingInterval())
		w.handleRequest(conn, message)
		w.loop.RecycleMessage(message)
	}
}

// HandleClose implements event.Handler. The connection's operations run to their end.
func (w *worker) HandleClose(conn event.Conn, _ error) { w.router.feed.removeWatcher(conn) }

// acceptRequest reserves memory for r in the share of account, or answers r with a refusal. dataBytes is what the request
// needs beyond operationBytes. It needs replyBytes only once it has been admitted, and waits for them.
func (w *worker) acceptRequest(r *request, account uint32, dataBytes, replyBytes int) bool {
	r.memory.Holder, r.replyBytes = admission.Holder{Account: account, Class: r.class}, int32(replyBytes)
	switch needsHeadroom := replyBytes > 0 && w.admitter.queue.Len() >= minBacklogCount; {
	case w.isStopping:
		w.sendReply(*r, w.replies.buildError(wire.Code_CODE_UNAVAILABLE, "the cache is stopping"), 0)
	case w.getClusterID() == 0:
		// The request would wait for routes, and then run in whichever cluster the cache has joined.
		w.sendReply(*r, w.replies.buildError(wire.Code_CODE_UNAVAILABLE, "the cache has not found its cluster yet"), 0)
	case !needsHeadroom && w.memory.TryReserve(r.client, &r.memory, operationBytes+dataBytes),
		needsHeadroom && w.tryReserveWithHeadroom(r.client, &r.memory, operationBytes+dataBytes, acceptanceHeadroomBytes):
		return true
	default:
		w.sendReply(*r, w.refuse(shedByMemory), 0)
	}
	return false
}

// tryReserveWithHeadroom reserves byteCount only if headroomBytes more would fit.
func (w *worker) tryReserveWithHeadroom(client replier, reservation *admission.Reservation, byteCount, headroomBytes int) bool {
	if !w.memory.TryReserve(client, reservation, byteCount+headroomBytes) {
		return false
	}
	w.memory.ReleaseReservation(client, reservation.Split(headroomBytes))
	return true
}

func (w *worker) getClusterID() uint64 { return w.loop.GetIdentity().ClusterID }

func (w *worker) rejectInvalid(r request, err error) {
	w.sendReply(r, w.replies.buildError(wire.Code_CODE_INVALID_ARGUMENT, err.Error()), 0)
}

// refuse counts a shed request and returns its reply.
func (w *worker) refuse(reason shedReason) *wire.Message {
	w.stats.shed[reason].Add(1)
	reply := w.replies.buildError(wire.Code_CODE_RESOURCE_EXHAUSTED, shedReasons[reason].message)
	reply.GetError().IsCacheSaturated = reason == shedByCache
	return reply
}

func (w *worker) sendReply(r request, reply *wire.Message, delay time.Duration) {
	w.stats.countReply(&r, reply.GetError().GetCode())
	reply.CallId, reply.MayBeLost = r.callID, r.mayBeLost
	if page := reply.GetListReply(); page != nil {
		w.admitter.recordPage(page)
	}
	admission.WriteGrant(reply, w.loop.Now()-r.arrivedAt, r.queueWait, w.load.packets.GetSendInterval())
	reply.AffinityRequestRate, reply.IsStoreFlooded = w.load.affinityRate, w.fetcher.local.isStoreFlooded()
	r.client.SendWithin(reply, max(delay, w.load.packets.GetReplyDelay()))
}

// drain refuses new requests, and calls done once none is in flight.
func (w *worker) drain(done func()) {
	w.isStopping = true
	w.admitter.failWaiting("the cache is stopping")
	w.poller.awaitEmpty(done)
}

func (w *worker) close() {
	w.isStopping = true
	w.admitter.failWaiting("the cache has stopped")
	for len(w.poller.entries) > 0 {
		w.poller.entries[0].operation.fail(wire.Code_CODE_UNAVAILABLE, "the cache has stopped")
	}
	// Batches of this iteration are flushed first; they would dial again.
	w.loop.Defer(w.router.close)
}

// runOnWorkers runs task on the loop of each worker, and calls done on the first worker's loop once
// each task has called finish.
func runOnWorkers(workers []*worker, task func(w *worker, finish func()), done func()) {
	remainingCount := len(workers)
	countWorker := func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for _, w := range workers {
		w.loop.Post(func() { task(w, func() { workers[0].loop.Post(countWorker) }) })
	}
}

func (w *worker) hashAccount(account, bucket string) uint32 {
	return keys.HashAccount(w.loop.GetIdentity().ClusterID, account, bucket)
}
