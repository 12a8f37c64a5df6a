package clientcore

import (
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// GetVersion reads one version. The Items of the reply are a zephyr.v1.GetVersionResponse, or empty if there is none.
func (c *Client) GetVersion(
	request *zephyrv1.GetVersionRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error),
) *Operation {
	return startCall(c, method.GetVersion, request.CloneVT(), timeout, listReceiver(done))
}

// DeleteVersion removes one version. The Previous of the reply is its stored value.
func (c *Client) DeleteVersion(
	request *zephyrv1.DeleteVersionRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error),
) *Operation {
	return startCall(c, method.DeleteVersion, request.CloneVT(), timeout, writeReceiver(done))
}

// ListVersions reads one page of versions.
func (c *Client) ListVersions(
	request *zephyrv1.ListVersionsRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error),
) *Operation {
	return startCall(c, method.ListVersions, request.CloneVT(), timeout, listReceiver(done))
}
