package clientcore

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// Update changes some fields of an object. It sets request_id and first_sent_at unless request has them.
// The Previous of the reply is the new stored value.
func (c *Client) Update(
	request *zephyrv1.UpdateRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	if err := keys.ValidateUpdate(request); err != nil {
		return c.rejectInvalidRequest(writeReceiver(done), err)
	}
	request = request.CloneVT()
	request.RequestId, request.FirstSentAt = c.chooseRequestID(request.RequestId), c.chooseFirstSentAt(request.FirstSentAt, &timestamppb.Timestamp{})
	o := &Operation{receiver: writeReceiver(done), firstSentAt: request.FirstSentAt}
	o.message.Body = method.Update.Wrap(request).Body
	c.routeOperation(o, method.Update.Method)
	return c.startOperation(o, timeout)
}
