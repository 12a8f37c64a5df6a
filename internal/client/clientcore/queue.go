package clientcore

import (
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// ListGarbage reads one page of the garbage queue.
func (c *Client) ListGarbage(
	request *zephyrv1.ListGarbageRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error),
) *Operation {
	return startCall(c, method.ListGarbage, request.CloneVT(), timeout, listReceiver(done))
}

// AckGarbage removes entries from the garbage queue.
func (c *Client) AckGarbage(
	request *zephyrv1.AckGarbageRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	return startCall(c, method.AckGarbage, request.CloneVT(), timeout, writeReceiver(done))
}

// ListChanges reads one page of the change queue.
func (c *Client) ListChanges(
	request *zephyrv1.ListChangesRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error),
) *Operation {
	return startCall(c, method.ListChanges, request.CloneVT(), timeout, listReceiver(done))
}

// AckChanges removes entries from the change queue.
func (c *Client) AckChanges(
	request *zephyrv1.AckChangesRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	return startCall(c, method.AckChanges, request.CloneVT(), timeout, writeReceiver(done))
}

// ListSpans reads one page of spans.
func (c *Client) ListSpans(
	request *zephyrv1.ListSpansRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error),
) *Operation {
	return startCall(c, method.ListSpans, request.CloneVT(), timeout, listReceiver(done))
}
