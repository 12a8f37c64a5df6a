package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// See journal/bugs/get-is-shed-with-joined-fetch.md.
func TestGetIsNotShedWithTheFetchOfAnotherAccountOrClass(t *testing.T) {
	for name, test := range map[string]struct {
		account                string
		isBackground, isJoined bool
	}{
		"another account": {account: "flood"},
		"background":      {account: "quiet", isBackground: true},
		"the same flow":   {account: "quiet", isJoined: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.warmKey("a")
			loop := h.cache.workers[0].loop
			identity := loop.GetIdentity()
			identity.ClusterVersion = clusterversion.V5 // It has background work.
			loop.SetIdentity(identity)
			readCount := 0
			for _, store := range h.stores {
				store.intercept = func(request *wire.Message) *wire.Message {
					if request.GetReadRequest() != nil {
						if readCount++; readCount == 1 {
							return rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "the first read is shed")
						}
					}
					return nil
				}
			}
			release := h.holdMessages(func(message *wire.Message) bool { return message.GetReadRequest() != nil })
			request := newGet("cold")
			request.GetGet().Account, request.GetGet().IsBackground = test.account, test.isBackground
			first := h.submitTo(h.cache, request)
			h.world.RunFor(time.Millisecond)
			second := h.startGetAs("quiet", "cold")
			h.world.RunFor(time.Millisecond)
			release()
			h.requireCode(first, wire.Code_CODE_RESOURCE_EXHAUSTED)
			require.Equal(t, test.isJoined, h.waitFor(second).getCode() == wire.Code_CODE_RESOURCE_EXHAUSTED)
			require.Equal(t, test.isJoined, h.getStats().joinedFills.Load() == 1)
		})
	}
}
