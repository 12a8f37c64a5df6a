package cache

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// maxKeysPerRead keeps a response of the largest values within a frame.
	maxKeysPerRead = 64
	readTimeout    = 500 * time.Millisecond
	// barrierTimeout is how long a replica may take to reach a barrier. It never does if the entry
	// was announced by a leader that could not commit it, and no other leader follows.
	barrierTimeout = 250 * time.Millisecond
	// readGracePeriod lets a read that has started within its timeout finish and its reply arrive, instead of being
	// repeated beside itself. The store ends one that has not, and says whether it was lagging or overloaded.
	readGracePeriod = 500 * time.Millisecond
)

var (
	errShedKey           = &wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED}
	errNoCredit          = &wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED}
	errMalformedResponse = &wire.Error{Code: wire.Code_CODE_UNAVAILABLE, Message: "a store's response does not match the request"}
)

// readBatch is one ReadRequest: a scan, or the keys that one iteration fetches in the same way from
// one replica.
type readBatch struct {
	target  *rangeState
	store   *storeClient
	fetches []*fetch           // one per key, or one for the scan
	tickets []admission.Ticket // one per fetch
	owner   batchOwner
	sentAt  time.Duration

	request wire.ReadRequest
	message wire.Message
	onReply func(reply *wire.Message)
	// These back fetches and the lists of request, if they are large enough.
	fetchStorage   [2]*fetch
	keyStorage     [2][]byte
	accountStorage [2]uint32
}

func (b *readBatch) canJoin(pending *fetch, store *storeClient, owner batchOwner) bool {
	return b.store == store && b.owner == owner && b.request.MinPosition == uint64(pending.minPosition) && b.request.UseReadIndex == pending.isFallback &&
		b.request.Scan == nil && pending.scan == nil && len(b.fetches) < maxKeysPerRead
}

// isImmediate reports whether the store needs no other node to answer, so that the latency is a
// measure of its load.
func (b *readBatch) isImmediate() bool { return b.request.MinPosition == 0 && !b.request.UseReadIndex }

func (b *readBatch) prefetchFetches() {
	prefetch.ForWrite(b)
	prefetch.ForWrite(b.target)
	for _, pending := range b.fetches {
		prefetch.ForWrite(pending)
	}
	for _, pending := range b.fetches {
		if len(pending.waiters) > 0 {
			pending.waiters[0].prefetch()
		}
	}
}

func (f *fetcher) enqueueFetch(pending *fetch, store *storeClient, ticket admission.Ticket) {
	batch := f.findBatch(pending, store, f.worker.getBatchOwner(pending.work, &ticket))
	batch.fetches, batch.tickets = append(batch.fetches, pending), append(batch.tickets, ticket)
	batch.request.Accounts = append(batch.request.Accounts, pending.work.Account)
	if pending.scan == nil {
		batch.request.Keys = append(batch.request.Keys, pending.key)
	}
	pending.callCount++
}

func (f *fetcher) findBatch(pending *fetch, store *storeClient, owner batchOwner) *readBatch {
	target := pending.target
	for _, batch := range slices.Backward(target.openReads) {
		if batch.canJoin(pending, store, owner) {
			return batch
		}
	}
	batch := f.batchPool.take()
	if batch.onReply == nil {
		batch.fetches, batch.request.Keys, batch.request.Accounts = batch.fetchStorage[:0], batch.keyStorage[:0], batch.accountStorage[:0]
		batch.message.Body = &wire.Message_ReadRequest{ReadRequest: &batch.request}
		batch.onReply = func(reply *wire.Message) { f.handleReply(batch, reply) }
	}
	batch.target, batch.store, batch.owner, batch.message.IsBackground = target, store, owner, owner.isBackground
	request := &batch.request
	request.RangeId, request.WitnessEpoch = target.tag.RangeID, target.tag.WitnessEpoch
	request.MinPosition, request.UseReadIndex, request.Scan = uint64(pending.minPosition), pending.isFallback, pending.scan
	target.openReads = append(target.openReads, batch)
	f.open = append(f.open, batch)
	f.flusher.Schedule()
	return batch
}

func (f *fetcher) flushBatches() {
	now := f.worker.loop.Now()
	for _, batch := range f.open {
		batch.target.openReads, batch.sentAt = batch.target.openReads[:0], now
		timeout := readTimeout
		if batch.request.MinPosition != 0 {
			timeout = barrierTimeout
		}
		gracePeriod := batch.store.getRoundTripAllowance()
		if batch.request.Scan != nil || batch.isImmediate() {
			gracePeriod += readGracePeriod
		}
		batch.store.peer.CallWithGracePeriod(&batch.message, 0, timeout, gracePeriod, batch.onReply)
	}
	f.open = resetSlice(f.open)
}

func (f *fetcher) handleReply(batch *readBatch, reply *wire.Message) {
	batch.prefetchFetches()
	response, failure := reply.GetReadResponse(), reply.GetError()
	if failure == nil && !isValidResponse(&batch.request, response) {
		failure = errMalformedResponse
	}
	if batch.isImmediate() {
		batch.store.health.RecordReply(batch.sentAt, f.worker.loop.Now())
	}
	grant := admission.ReadGrant(reply)
	for i := range batch.tickets {
		batch.store.sender.Settle(&batch.tickets[i], grant)
	}
	position := routing.Position(response.GetPosition())
	if failure != nil {
		f.worker.router.recordFailure(batch.target, batch.store, failure)
	} else {
		kind := method.KindLookup
		if response.Page != nil {
			kind = method.KindPage
		}
		batch.target.recordAnswer(kind, f.worker.loop)
		batch.target.recordPosition(position)
	}
	for i, pending := range batch.fetches {
		switch {
		case failure != nil:
			f.finishCall(pending, batch.store, candidate{}, failure)
		case pending.scan != nil:
			f.finishCall(pending, batch.store, candidate{position: position, page: response.Page}, nil)
		case slices.Contains(response.ShedIndexes, uint32(i)):
			f.finishCall(pending, batch.store, candidate{}, errShedKey)
		default:
			f.finishCall(pending, batch.store, candidate{position: position, value: response.Values[i]}, nil)
		}
	}
	if batch.request.Scan == nil {
		f.worker.loop.RecycleMessage(reply)
	}
	batch.fetches, batch.request.Keys = resetSlice(batch.fetches), resetSlice(batch.request.Keys)
	batch.request.Accounts, batch.tickets = batch.request.Accounts[:0], resetSlice(batch.tickets)
	f.batchPool.put(batch, getCapacityBytes(batch.fetches)+getCapacityBytes(batch.tickets)+getCapacityBytes(batch.request.Keys)+getCapacityBytes(batch.request.Accounts))
}

func isValidResponse(request *wire.ReadRequest, response *wire.ReadResponse) bool {
	return response != nil && response.Position >= max(1, request.MinPosition) &&
		len(response.Values) == len(request.Keys) && (request.Scan == nil || response.Page != nil)
}
