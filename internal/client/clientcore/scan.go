package clientcore

import (
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// Scan reads one page of filtered objects or of their totals. The Items of the reply are a zephyr.v1.ScanResponse.
func (c *Client) Scan(request *zephyrv1.ScanRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error)) *Operation {
	return startCall(c, method.Scan, request.CloneVT(), timeout, listReceiver(done))
}
