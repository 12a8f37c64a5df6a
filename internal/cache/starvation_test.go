package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestGarbagePagesLeaveCapacityToOtherRequests(t *testing.T) {
	for _, limit := range []int{4, 64, 100, 1000} {
		for _, collectorCount := range []int{1, 2, 50} {
			t.Run(fmt.Sprintf("limit %d, %d collectors", limit, collectorCount), func(t *testing.T) {
				h := newHarness(t, Config{MaxInFlightCost: limit})
				version := h.warmKey("a")
				h.holdMessages(func(message *wire.Message) bool { return message.GetReadRequest().GetScan().GetQueue() != nil })
				var pages []*call
				for index := range collectorCount {
					request := &zephyrv1.ListGarbageRequest{Bucket: testBucket, Account: fmt.Sprint("collector", index)}
					pages = append(pages, h.submitTo(h.cache, &wire.Message{Body: &wire.Message_ListGarbage{ListGarbage: request}}))
				}
				h.world.RunFor(time.Millisecond)
				h.requireHit("a", version)
				h.requireSuccess(h.startPut("b"))
				h.requireMiss("c", h.commitPut("c"))
				items, _ := h.listPage(&zephyrv1.ListRequest{})
				require.Equal(t, []string{"a", "b", "c"}, items)
				require.Nil(t, pages[0].reply, "the first page must still be in flight")
			})
		}
	}
}

func TestPagesOfManyCollectorsDoNotShedThatOfAQuietAccount(t *testing.T) {
	h := newHarness(t, Config{MaxInFlightCost: 64})
	h.warmKey("a")
	release := h.holdMessages(func(message *wire.Message) bool { return message.GetReadRequest().GetScan().GetQueue() != nil })
	startPage := func(account string) *call {
		request := &zephyrv1.ListGarbageRequest{Bucket: testBucket, Account: account}
		return h.submitTo(h.cache, &wire.Message{Body: &wire.Message_ListGarbage{ListGarbage: request}})
	}
	for index := range 16 {
		startPage(fmt.Sprint("collector", index))
	}
	quiet := startPage("quiet")
	h.world.RunFor(time.Millisecond)
	release()
	h.requireSuccess(quiet)
}

func TestRequestLargerThanTheLimitLeavesCapacityToOthers(t *testing.T) {
	for name, request := range map[string]*wire.Message{
		"list": {Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: testBucket}}},
		"put":  newPut(&zephyrv1.PutRequest{Key: "b", UserMetadata: map[string]string{"name": fmt.Sprintf("%8000d", 1)}}),
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{MaxInFlightCost: 8})
			version := h.warmKey("a")
			release := h.holdMessages(func(message *wire.Message) bool {
				return message.GetReadRequest() != nil || message.GetWriteRequest() != nil
			})
			large := h.submitTo(h.cache, request)
			h.requireHit("a", version)
			release()
			h.requireSuccess(large)
		})
	}
}
