package cache

import (
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
)

// startAckGarbage starts a write for each entry. They are routed and retried like any other, and
// those of one range share a log entry.
func (w *worker) startAckGarbage(r request, body *zephyrv1.AckGarbageRequest) {
	if len(body.Entries) == 0 {
		w.answerEmptyWrite(r)
		return
	}
	// The writes share the capped cost of the request, so that a low limit does not admit them a few at a time.
	account, totalCost, totalBytes := w.hashAccount(body.Account, body.Entries[0].Bucket), 0, 0
	for _, entry := range body.Entries {
		totalCost, totalBytes = totalCost+admission.GetWriteCost(len(entry.Key)), totalBytes+operationBytes+len(entry.Key)
	}
	totalCost = w.admitter.capCost(totalCost)
	if !w.acceptRequest(&r, totalBytes-operationBytes) {
		return
	}
	r.client = &replyCombiner{replier: r.client, pendingCount: len(body.Entries)}
	for index, entry := range body.Entries {
		cost := totalCost*(index+1)/len(body.Entries) - totalCost*index/len(body.Entries)
		r.reservedBytes = operationBytes + len(entry.Key)
		ack := w.newWrite(r, body.Account, entry.Bucket, entry.Key, account, cost)
		e := &ack.encoded
		*e = wire.Write{
			Key: e.Key, Account: w.hashAccount(body.Account, entry.Bucket), IsDelete: true, IfVersion: entry.Version, AcknowledgesGarbage: true,
		}
		ack.start()
	}
}

// answerEmptyWrite succeeds only if the cache would accept any other request.
func (w *worker) answerEmptyWrite(r request) {
	if w.acceptRequest(&r, 0) {
		w.sendReply(r, w.replies.buildWriteReply(&wire.WriteResult{}), 0)
		r.client.Release(r.reservedBytes)
	}
}

// replyCombiner turns the replies to the writes of one request into one: the first error, if there is any.
type replyCombiner struct {
	replier
	pendingCount int
	failure      *wire.Message
	// mayHaveEffect is set once a write has ended without being shed.
	mayHaveEffect bool
}

// SendWithin implements replier.
func (c *replyCombiner) SendWithin(reply *wire.Message, delay time.Duration) {
	if c.failure == nil && reply.GetError() != nil {
		c.failure = reply.CloneVT()
	}
	c.mayHaveEffect = c.mayHaveEffect || reply.GetError().GetCode() != wire.Code_CODE_RESOURCE_EXHAUSTED
	if c.pendingCount--; c.pendingCount > 0 {
		return
	}
	if c.failure != nil {
		reply = c.failure
	}
	// RESOURCE_EXHAUSTED promises that nothing changed.
	if failure := reply.GetError(); c.mayHaveEffect && failure.GetCode() == wire.Code_CODE_RESOURCE_EXHAUSTED {
		failure.Code = wire.Code_CODE_UNAVAILABLE
	}
	c.replier.SendWithin(reply, delay)
}
