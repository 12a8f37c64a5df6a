package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// retryAfterMilliseconds is the delay that a refusal suggests. Clients add jitter and backoff.
const retryAfterMilliseconds = 20

// replier is where a reply goes, as in event.Conn. It must be comparable, and must not keep the
// message.
type replier interface {
	SendWithin(reply *wire.Message, delay time.Duration)
	admission.Memory
}

// request is the envelope of a client's message and the way back to the client.
type request struct {
	method              *method.Method
	client              replier
	callID              uint64
	arrivedAt, deadline time.Duration
	// queueWait is how long the request has waited for admission and for credit.
	queueWait time.Duration
	// gateWait is how long it has waited in the HTTP server before it arrived.
	gateWait   time.Duration
	hopCount   uint32
	mayBeLost  bool
	isIndirect bool
	class      admission.Class
	// limit is nil unless the account has one, and this is the first cache of the request.
	limit *accountLimit
	// memory is held of client until the reply. replyBytes is added to it at admission.
	memory     admission.Reservation
	replyBytes int32
}

// replyMessages builds replies without allocating. Each is valid until the next of its type.
type replyMessages struct {
	get, write, failure wire.Message
}

func (m *replyMessages) initialize() {
	m.get.Body = &wire.Message_GetReply{GetReply: &wire.GetReply{}}
	m.write.Body = &wire.Message_WriteReply{WriteReply: &wire.WriteReply{}}
	m.failure.Body = &wire.Message_Error{Error: &wire.Error{}}
}

func (m *replyMessages) buildGetReply(value []byte, isCacheHit bool) *wire.Message {
	reply := m.get.GetGetReply()
	reply.Value, reply.IsCacheHit = value, isCacheHit
	return &m.get
}

func (m *replyMessages) buildWriteReply(result *wire.WriteResult) *wire.Message {
	reply := m.write.GetWriteReply()
	reply.Version, reply.ModifiedUnixNanoseconds, reply.Previous = result.Version, result.ModifiedUnixNanoseconds, result.Previous
	return &m.write
}

func (m *replyMessages) buildError(code wire.Code, text string) *wire.Message {
	failure := m.failure.GetError()
	failure.Code, failure.Message, failure.RetryAfterMilliseconds = code, text, 0
	failure.IsCacheSaturated, failure.Reason = false, wire.Reason_REASON_UNSPECIFIED
	if code == wire.Code_CODE_RESOURCE_EXHAUSTED {
		failure.RetryAfterMilliseconds = retryAfterMilliseconds
	}
	return &m.failure
}
