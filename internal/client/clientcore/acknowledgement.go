package clientcore

import (
	"cmp"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// divideAcknowledgement returns request in parts that each fit a native frame, or nil if it is no acknowledgement. A cache
// closes the connection of a larger frame. All parts are charged to the account of request.
func divideAcknowledgement(m *method.Method, request *wire.Message) (parts []*wire.Message) {
	if !m.IsQueueCall {
		return nil
	}
	target := m.GetTarget(request)
	account, isBackground := cmp.Or(target.Account, target.Bucket), request.IsBackground || m.IsBackground(request)
	for entries := range keys.BatchAcknowledgements(request.GetAckGarbage().GetEntries()) {
		parts = append(parts, method.AckGarbage.Wrap(&zephyrv1.AckGarbageRequest{Entries: entries, Account: account, IsBackground: isBackground}))
	}
	for entries := range keys.BatchAcknowledgements(request.GetAckChanges().GetEntries()) {
		parts = append(parts, method.AckChanges.Wrap(&zephyrv1.AckChangesRequest{Entries: entries, Account: account, IsBackground: isBackground}))
	}
	return parts
}

// startParts sends parts one after the other, until one fails. The returned operation ends with the last part that is sent.
func (c *Client) startParts(m *method.Method, parts []*wire.Message, timeout time.Duration, receiver receiver) *Operation {
	whole, deadline := &Operation{receiver: receiver}, c.loop.Now()+cmp.Or(timeout, rpc.DefaultTimeout)
	var startPart func(index int)
	startPart = func(index int) {
		part := c.Call(m, parts[index], max(deadline-c.loop.Now(), time.Millisecond), func(reply *wire.Message) {
			switch failure := reply.GetError(); {
			case failure.GetCode() == wire.Code_CODE_RESOURCE_EXHAUSTED && index > 0: // That code promises that nothing changed.
				whole.complete(nil, newPartialShedError("some entries are acknowledged, and the next were shed", failure))
			case failure != nil:
				whole.complete(nil, failure)
			case index == len(parts)-1 || whole.isCanceled:
				whole.complete(reply, nil)
			default:
				startPart(index + 1)
			}
		})
		part.TryStall = func(cell uint32) bool { return whole.TryStall == nil || whole.TryStall(cell) }
	}
	startPart(0)
	return whole
}
