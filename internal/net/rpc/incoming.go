package rpc

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// shedRetryMilliseconds is the delay that [NewShedError] asks of the caller.
const shedRetryMilliseconds = 20

// IncomingCall is the return address of a request, which outlives the request's message. The zero
// value discards its reply.
type IncomingCall struct {
	Conn event.Conn
	ID   uint64
	// Deadline is the loop time at which the caller stops waiting.
	Deadline time.Duration
	// QueueWait is how long the call has waited in an admission.Queue.
	QueueWait time.Duration
	// IsBackground is that of the request's message.
	IsBackground bool

	// loop is nil unless the reply has a grant.
	loop       event.Loop
	receivedAt time.Duration
}

// NewIncomingCall returns the return address of request, which arrived on conn at the loop time now.
func NewIncomingCall(conn event.Conn, request *wire.Message, now time.Duration) IncomingCall {
	return IncomingCall{Conn: conn, ID: request.CallId, Deadline: now + GetTimeout(request), IsBackground: request.IsBackground}
}

// GetClass returns the class of a call that serves a client.
func (c IncomingCall) GetClass() admission.Class {
	if c.IsBackground {
		return admission.ClassBackground
	}
	return admission.ClassForeground
}

// WithGrant returns c, which has arrived in this iteration of loop, for a caller that is an admission.Sender.
func (c IncomingCall) WithGrant(loop event.Loop) IncomingCall {
	c.loop, c.receivedAt = loop, loop.Now()
	return c
}

// Reply sends message as the answer, unless the caller expects none.
func (c IncomingCall) Reply(message *wire.Message) {
	if c.ID == 0 {
		return
	}
	if c.loop != nil {
		admission.WriteGrant(message, c.loop.Now()-c.receivedAt, c.QueueWait, 0)
	}
	message.CallId = c.ID
	c.Conn.Send(message)
}

// Fail replies with an error.
func (c IncomingCall) Fail(code wire.Code, format string, arguments ...any) {
	c.Reply(NewError(code, format, arguments...))
}

// Shed refuses the call because of load.
func (c IncomingCall) Shed(message string) {
	c.Reply(WrapError(NewShedError(message)))
}

// NewShedError returns a RESOURCE_EXHAUSTED error that suggests a delay before the retry.
func NewShedError(message string) *wire.Error {
	return &wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, Message: message, RetryAfterMilliseconds: shedRetryMilliseconds}
}
