package cache

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// The caller of SubmitAll returns the memory of a page that stalls.
func TestPageWithItemsEndsInsteadOfStalling(t *testing.T) {
	for name, secondCell := range map[string]uint32{"a silent range": 1, "a silent cell": 2} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			second := h.splitAt("m", secondCell)
			if secondCell == 2 {
				h.startCache("cache2", 2, Config{})
				h.assignSpan(h.cache, second, 2)
			}
			h.commitPut("a")
			h.commitPut("x")
			release := h.holdMessages(func(message *wire.Message) bool { return message.GetReadRequest().GetRangeId() == second.RangeId })
			var page *wire.ListReply
			request := &wire.Message{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: testBucket}}}
			var sentPage weak.Pointer[wire.ListReply]
			copyPage := func(_ int, reply *wire.Message) {
				page, sentPage = reply.GetListReply().CloneVT(), weak.Make(reply.GetListReply())
			}
			h.cache.SubmitAll([]*wire.Message{request}, copyPage, func(int, uint32) bool {
				t.Error("the page has stalled with its items")
				return true
			})
			h.world.RunFor(stallAge + 100*time.Millisecond)
			require.NotEmpty(t, page.GetItems())
			runtime.GC()
			require.Nil(t, sentPage.Value(), "the abandoned attempt keeps the items")

			release()
			items, token := h.listPage(&zephyrv1.ListRequest{PageToken: page.NextPageToken})
			require.Equal(t, []string{"x"}, items)
			require.Empty(t, token)
		})
	}
}

func TestStalledPageEndsWithItsFirstItems(t *testing.T) {
	h := newHarness(t, Config{})
	h.splitAt("m", 1)
	h.commitPut("a")
	h.commitPut("x")
	h.listPage(&zephyrv1.ListRequest{})
	h.cache.workers[0].router.findRange(keys.Encode(testBucket, "a")).silentSince[method.KindPage] = h.cache.workers[0].loop.Now()
	h.world.RunFor(minSilence)
	release := h.holdMessages(func(message *wire.Message) bool { return message.GetReadRequest().GetScan() != nil })
	page := h.startList(&zephyrv1.ListRequest{})
	h.world.RunFor(maxPageAge / 2)
	release()
	require.NotEmpty(t, h.requireSuccess(page).reply.GetListReply().NextPageToken)
}
