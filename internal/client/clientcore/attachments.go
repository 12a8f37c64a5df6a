package clientcore

import (
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// WriteAttachments changes or checks attachments of one key. The Version of the reply is the revision of those that it has put.
func (c *Client) WriteAttachments(
	request *zephyrv1.WriteAttachmentsRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	return startCall(c, method.WriteAttachments, request.CloneVT(), timeout, writeReceiver(done))
}

// ListAttachments reads one page of attachments. The Items of the reply are a zephyr.v1.ListAttachmentsResponse.
func (c *Client) ListAttachments(
	request *zephyrv1.ListAttachmentsRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error),
) *Operation {
	return startCall(c, method.ListAttachments, request.CloneVT(), timeout, listReceiver(done))
}
