package clientcore

import (
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// ListGarbage reads one page of the garbage queue.
func (c *Client) ListGarbage(
	request *zephyrv1.ListGarbageRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error),
) *Operation {
	if err := keys.ValidateListGarbage(request); err != nil {
		return c.rejectInvalidRequest(listReceiver(done), err)
	}
	o := &Operation{receiver: listReceiver(done)}
	o.message.Body = &wire.Message_ListGarbage{ListGarbage: request.CloneVT()}
	c.router.locateKey(o, request.Bucket, "")
	o.keyHash = c.loop.Rand().Uint64() // Pages are not cached, so any cache of the cell will do.
	return c.startInWindow(o, timeout, &c.getWindows(o.cell).pages, keys.MaxPageBytes)
}

// AckGarbage removes entries from the garbage queue. They must fit one part of keys.BatchAcknowledgements.
func (c *Client) AckGarbage(
	request *zephyrv1.AckGarbageRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	if err := keys.ValidateAckGarbage(request); err != nil {
		return c.rejectInvalidRequest(writeReceiver(done), err)
	}
	o := &Operation{receiver: writeReceiver(done)}
	o.message.Body = &wire.Message_AckGarbage{AckGarbage: request.CloneVT()}
	// The entries of a page are in one cell. Its cache forwards any others.
	var first *zephyrv1.ObjectVersion
	if len(request.Entries) > 0 {
		first = request.Entries[0]
	}
	c.router.locateKey(o, first.GetBucket(), first.GetKey())
	return c.startInWindow(o, timeout, &c.getWindows(o.cell).writes, request.SizeVT())
}
