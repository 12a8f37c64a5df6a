package clientcore

import (
	"encoding/base64"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// typicalItemBytes converts the largest size of a page to its cost.
const typicalItemBytes = 1 << 10

// Operation is a request with all its attempts.
type Operation struct {
	// TryStall may be set once the operation has started, by a caller that holds memory for it. It is called whenever the operation
	// would go on waiting for cell, which does not answer it. If it returns false, the operation fails instead.
	TryStall func(cell uint32) bool

	// client is set while the operation is outstanding.
	client   *Client
	method   *method.Method
	message  wire.Message
	receiver receiver
	deadline time.Duration
	// minVersion is the lowest version of a cache that may get message.
	minVersion clusterversion.Version
	// account is the hash of the account of the request.
	account uint32
	class   admission.Class
	// slot is held in Group.accounts while the operation is outstanding and not canceled.
	slot admission.Holding
	// firstAttemptAt and sentAt are the starts of the first and the latest attempt, or 0.
	startedAt, firstAttemptAt, sentAt time.Duration

	cacheOrder

	// requestBytes is the size of a write, and cost that of an attempt in units of credit.
	requestBytes, cost int
	// latestStart ends the next attempt's wait for credit.
	latestStart time.Duration

	// firstSentAt is nil unless method has a write identity.
	firstSentAt  *timestamppb.Timestamp
	failureCount int
	// isOutcomeUnknown is set once an attempt of a write may have been applied.
	isOutcomeUnknown bool
	// hasLongAttempts is set once an attempt has timed out without retry budget.
	hasLongAttempts bool
	isCanceled      bool

	// allocation contains the operation, or is nil if that is not reused.
	allocation interface{ recycle() }
}

// Cancel prevents further attempts and the callback. The client no longer reads the request.
// A write that was already sent may still be applied. Cancel must not be called once the callback
// has started, or twice, because the client reuses a finished operation.
func (o *Operation) Cancel() {
	if o.isCanceled = true; o.client != nil {
		o.client.group.releaseSlot(o)
	}
}

// GetCell returns the cell to which the operation is sent.
func (o *Operation) GetCell() uint32 { return o.cell }

func (o *Operation) isWrite() bool { return o.method.Kind == method.KindWrite }

// getWork describes the next attempt to a sender.
func (o *Operation) getWork() admission.Work {
	return admission.Work{Account: o.account, Lane: uint32(o.method.Kind), Class: o.class, Cost: o.cost, Deadline: o.latestStart}
}

func (o *Operation) complete(reply *wire.Message, failure *wire.Error) {
	if !o.isCanceled {
		o.receiver.receive(reply, failure)
	}
}

// receiver is the typed callback of an operation.
type receiver interface {
	isExpectedReply(reply *wire.Message) bool
	receive(reply *wire.Message, failure *wire.Error)
}

type (
	getReceiver   func(*wire.GetReply, *wire.Error)
	writeReceiver func(*wire.WriteReply, *wire.Error)
	listReceiver  func(*wire.ListReply, *wire.Error)
	// messageReceiver takes the reply of any method, or an error as a message.
	messageReceiver func(*wire.Message)
)

func (getReceiver) isExpectedReply(reply *wire.Message) bool   { return reply.GetGetReply() != nil }
func (writeReceiver) isExpectedReply(reply *wire.Message) bool { return reply.GetWriteReply() != nil }
func (listReceiver) isExpectedReply(reply *wire.Message) bool  { return reply.GetListReply() != nil }

func (messageReceiver) isExpectedReply(reply *wire.Message) bool { return reply.Body != nil }

func (r messageReceiver) receive(reply *wire.Message, failure *wire.Error) {
	if failure != nil {
		reply = rpc.WrapError(failure)
	}
	r(reply)
}

func (r getReceiver) receive(reply *wire.Message, failure *wire.Error) {
	r(reply.GetGetReply(), failure)
}

func (r writeReceiver) receive(reply *wire.Message, failure *wire.Error) {
	r(reply.GetWriteReply(), failure)
}

func (r listReceiver) receive(reply *wire.Message, failure *wire.Error) {
	r(reply.GetListReply(), failure)
}

// Get reads a key. A missing key is a reply with an empty value, not an error. The reply and its value
// are valid only until done returns.
func (c *Client) Get(
	request *zephyrv1.GetRequest, timeout time.Duration, done func(*wire.GetReply, *wire.Error),
) *Operation {
	if err := keys.ValidateGet(request); err != nil {
		return c.rejectInvalidRequest(getReceiver(done), err)
	}
	a := c.freeGets.take()
	a.request.Bucket, a.request.Key, a.request.Account, a.request.IsBackground = request.Bucket, request.Key, request.Account, request.IsBackground
	o := &a.operation
	a.body.Get, o.message.Body, o.receiver = &a.request, &a.body, getReceiver(done)
	c.routeOperation(o, method.Get.Method)
	return c.startOperation(o, timeout)
}

// Put writes a key. It sets request_id and first_sent_at unless request has them.
func (c *Client) Put(
	request *zephyrv1.PutRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	if err := keys.ValidatePut(request); err != nil {
		return c.rejectInvalidRequest(writeReceiver(done), err)
	}
	a := c.freePuts.take()
	a.request = zephyrv1.PutRequest{
		Bucket: request.Bucket, Key: request.Key, Account: request.Account, IsBackground: request.IsBackground,
		Size: request.Size, Checksum: request.Checksum, Location: request.Location, UserMetadata: request.UserMetadata,
		Attributes: request.Attributes, ModifiedAt: request.ModifiedAt, Versioning: request.Versioning, SourceVersion: request.SourceVersion,
		IfExists: request.IfExists, IfRevision: request.IfRevision, IfChecksum: request.IfChecksum, IfLocation: request.IfLocation,
		ChangeLabel: request.ChangeLabel, Attachments: request.Attachments, IfLatestVersion: request.IfLatestVersion,
		IfVersion: request.IfVersion, IfAbsent: request.IfAbsent, ReturnPrevious: request.ReturnPrevious, EnqueuePrevious: request.EnqueuePrevious,
		RequestId: c.chooseRequestID(request.RequestId),
	}
	o := &a.operation
	a.body.Put, o.message.Body, o.receiver = &a.request, &a.body, writeReceiver(done)
	o.firstSentAt = c.chooseFirstSentAt(request.FirstSentAt, &a.firstSentAt)
	a.request.FirstSentAt = o.firstSentAt
	c.routeOperation(o, method.Put.Method)
	return c.startOperation(o, timeout)
}

// Delete removes a key. It sets request_id and first_sent_at unless request has them.
func (c *Client) Delete(
	request *zephyrv1.DeleteRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	if err := keys.ValidateDelete(request); err != nil {
		return c.rejectInvalidRequest(writeReceiver(done), err)
	}
	a := c.freeDeletes.take()
	a.request = zephyrv1.DeleteRequest{
		Bucket: request.Bucket, Key: request.Key, Account: request.Account, IsBackground: request.IsBackground,
		IfExists: request.IfExists, IfRevision: request.IfRevision, IfChecksum: request.IfChecksum, IfLocation: request.IfLocation,
		ChangeLabel: request.ChangeLabel, ModifiedAt: request.ModifiedAt, Versioning: request.Versioning, SourceVersion: request.SourceVersion,
		IfVersion: request.IfVersion, IfLatestVersion: request.IfLatestVersion, ReturnPrevious: request.ReturnPrevious, EnqueuePrevious: request.EnqueuePrevious,
		RequestId: c.chooseRequestID(request.RequestId), Attachments: request.Attachments,
	}
	o := &a.operation
	a.body.Delete, o.message.Body, o.receiver = &a.request, &a.body, writeReceiver(done)
	o.firstSentAt = c.chooseFirstSentAt(request.FirstSentAt, &a.firstSentAt)
	a.request.FirstSentAt = o.firstSentAt
	c.routeOperation(o, method.Delete.Method)
	return c.startOperation(o, timeout)
}

// List reads one page.
func (c *Client) List(
	request *zephyrv1.ListRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error),
) *Operation {
	return startCall(c, method.List, request.CloneVT(), timeout, listReceiver(done))
}

// startCall validates request, takes ownership of it, and starts it. Get, Put and Delete bypass it to allocate less.
func startCall[Request any](c *Client, m method.Typed[Request], request *Request, timeout time.Duration, receiver receiver) *Operation {
	return c.startMessage(m.Method, m.Wrap(request), timeout, receiver)
}

// Call starts request, which is a call of m, and takes ownership of its body. The reply that done gets may hold an
// error. It is valid only until done returns, and done may change its fields other than the body.
func (c *Client) Call(m *method.Method, request *wire.Message, timeout time.Duration, done func(reply *wire.Message)) *Operation {
	return c.startMessage(m, request, timeout, messageReceiver(done))
}

func (c *Client) startMessage(m *method.Method, request *wire.Message, timeout time.Duration, receiver receiver) *Operation {
	if err := m.Validate(request); err != nil {
		return c.rejectInvalidRequest(receiver, err)
	}
	if parts := divideAcknowledgement(m, request); len(parts) > 1 {
		return c.startParts(m, parts, timeout, receiver)
	}
	o := &Operation{receiver: receiver}
	o.message.Body, o.message.IsBackground = request.Body, request.IsBackground
	if m.GetWriteIdentity != nil {
		identity := m.GetWriteIdentity(request)
		o.firstSentAt = c.chooseFirstSentAt(*identity.FirstSentAt, &timestamppb.Timestamp{})
		*identity.RequestID, *identity.FirstSentAt = c.chooseRequestID(*identity.RequestID), o.firstSentAt
	}
	c.routeOperation(o, m)
	return c.startOperation(o, timeout)
}

// routeOperation sets the method, the account, the cost, the cell and the key hash of o, whose message is a request of m.
func (c *Client) routeOperation(o *Operation, m *method.Method) {
	target := m.GetTarget(&o.message)
	o.method, o.account = m, keys.HashAccount(c.group.accountHashKey, target.Account, target.Bucket)
	o.minVersion = m.GetMinVersion(&o.message)
	if o.class = m.Class; o.message.IsBackground || m.IsBackground(&o.message) {
		o.class, o.minVersion = admission.ClassBackground, max(o.minVersion, clusterversion.V5)
	}
	c.router.locateKey(o, target.Bucket, target.Key)
	switch m.Kind {
	case method.KindLookup:
		o.cost, o.rank = 1, c.getRank
		c.router.spreadHotKey(o)
	case method.KindWrite:
		o.requestBytes = o.message.SizeVT()
		o.cost = admission.GetWriteCost(o.requestBytes)
	case method.KindPage:
		o.cost = admission.GetPageCost(m.EstimateReplyBytes(&o.message) / typicalItemBytes)
		c.router.spreadPage(o)
	}
}

func (c *Client) rejectInvalidRequest(receiver receiver, err error) *Operation {
	return c.rejectOperation(&Operation{receiver: receiver}, newError(wire.Code_CODE_INVALID_ARGUMENT, "%v", err))
}

// chooseRequestID returns given, or else 96 random bits as text.
func (c *Client) chooseRequestID(given string) string {
	if given != "" {
		return given
	}
	var random [12]byte
	binary.LittleEndian.PutUint64(random[:], c.loop.Rand().Uint64())
	binary.LittleEndian.PutUint32(random[8:], c.loop.Rand().Uint32())
	var text [16]byte
	base64.RawURLEncoding.Encode(text[:], random[:])
	return string(text[:])
}

// chooseFirstSentAt returns given, or else storage set to the current time.
func (c *Client) chooseFirstSentAt(given, storage *timestamppb.Timestamp) *timestamppb.Timestamp {
	if given != nil {
		return given
	}
	now := c.loop.WallTime()
	storage.Seconds, storage.Nanos = now.Unix(), int32(now.Nanosecond())
	return storage
}
