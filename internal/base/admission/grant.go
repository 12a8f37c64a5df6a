package admission

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Grant is the part of a reply that decides how much credit returns to the Sender.
type Grant struct {
	// heldTime is 0 if the receiver is of a release without credit.
	heldTime, queueWait time.Duration
	sendInterval        time.Duration
	// isDelivered is false after a timeout, when the request may still be on its way.
	isDelivered bool
	isSuccess   bool
	// replyBytes is the size of the data in the reply, per request that it answers.
	replyBytes int
}

// WriteGrant sets the grant of reply. The receiver has had the request for heldTime, of which it has waited for
// queueWait in a Queue. sendInterval is the least time between two packets of the sender.
func WriteGrant(reply *wire.Message, heldTime, queueWait, sendInterval time.Duration) {
	reply.HeldMilliseconds = uint32(heldTime/time.Millisecond) + 1
	reply.QueueWaitMilliseconds, reply.SendIntervalMilliseconds = uint32(queueWait/time.Millisecond), uint32(sendInterval/time.Millisecond)
}

// ReadGrant returns the grant of reply. A refusal by a release without credit counts as the longest wait.
func ReadGrant(reply *wire.Message) Grant {
	grant := Grant{
		heldTime:     time.Duration(reply.HeldMilliseconds) * time.Millisecond,
		queueWait:    time.Duration(reply.QueueWaitMilliseconds) * time.Millisecond,
		sendInterval: time.Duration(reply.SendIntervalMilliseconds) * time.Millisecond,
		isDelivered:  true,
		replyBytes:   countReplyBytes(reply),
		isSuccess:    reply.GetError() == nil,
	}
	if grant.heldTime == 0 {
		code := reply.GetError().GetCode()
		grant.isDelivered = code != wire.Code_CODE_DEADLINE_EXCEEDED
		if code == wire.Code_CODE_RESOURCE_EXHAUSTED {
			grant.queueWait = MaxStandingWait
		}
	}
	return grant
}

func countReplyBytes(reply *wire.Message) (byteCount int) {
	switch body := reply.Body.(type) {
	case *wire.Message_GetReply:
		return len(body.GetReply.GetValue())
	case *wire.Message_ListReply:
		return len(body.ListReply.GetItems())
	case *wire.Message_WriteReply:
		return len(body.WriteReply.GetPrevious())
	case *wire.Message_ReadResponse:
		values := body.ReadResponse.GetValues()
		for _, value := range values {
			byteCount += len(value)
		}
		return byteCount/max(1, len(values)) + len(body.ReadResponse.GetPage().GetItems())
	case *wire.Message_WriteResponse:
		results := body.WriteResponse.GetResults()
		for _, result := range results {
			byteCount += len(result.GetPrevious())
		}
		return byteCount / max(1, len(results))
	default:
		return 0
	}
}
