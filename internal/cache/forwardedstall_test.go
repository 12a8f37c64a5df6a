package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestSlowPageThatIsForwardedBackDoesNotShedItself(t *testing.T) {
	config := Config{MaxInFlightCost: 4}
	h := newHarness(t, config)
	right, middle := h.splitAt("t", 1), h.splitAt("m", 2)
	other := h.startCache("cache2", 2, config)
	other.membership.registrar.register(1) // whose witnesses the moved range keeps
	h.assignSpan(h.cache, middle, 2)
	h.assignSpan(other, right, 1)
	h.commitPut("x")
	release := h.holdMessages(func(message *wire.Message) bool {
		return message.GetReadRequest().GetScan() != nil && message.GetReadRequest().RangeId == right.RangeId
	})
	page := h.submitTo(h.cache, &wire.Message{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: testBucket}}})
	h.world.RunFor(2 * stallAge)
	release()
	require.Nil(t, h.waitFor(page).reply.GetError())
}
