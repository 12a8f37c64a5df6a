package clientcore

import (
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// Update changes some fields of an object. It sets request_id and first_sent_at unless request has them.
// The Previous of the reply is the new stored value.
func (c *Client) Update(
	request *zephyrv1.UpdateRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	return startCall(c, method.Update, request.CloneVT(), timeout, writeReceiver(done))
}
