package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

// Nothing is proposed behind an admin entry, and a busy store pauses between its rounds of writes. The
// next admin request must not take the turn of the writes that have waited.
func TestQueuedAdminRequestsDoNotStarveWrites(t *testing.T) {
	const splitCount = 30
	s := newScenario(t, simulation.Options{Store: store.Config{DisableLoadSplits: true}})
	leader, rangeID := rpc.NewPeer(s.process, s.getLeader(leftKey).Address), s.getRangeID(leftKey)
	finishedCount, maxOvertakingCount, pendingWriteCount := 0, 0, 0
	event.Every(s.process, 100*time.Microsecond, func() bool {
		initialCount := finishedCount
		pendingWriteCount++
		request := &wire.WriteRequest{RangeId: rangeID, Writes: []*wire.Write{{Key: encodeKey(leftKey), IsDelete: true}}}
		leader.Call(&wire.Message{Body: &wire.Message_WriteRequest{WriteRequest: request}}, callTimeout, func(reply *wire.Message) {
			require.Nil(t, reply.GetError())
			pendingWriteCount--
			maxOvertakingCount = max(maxOvertakingCount, finishedCount-initialCount)
		})
		return finishedCount < splitCount
	})
	s.RunFor(500 * time.Millisecond)

	for index := range splitCount {
		split := &wire.Split{Keys: [][]byte{encodeKey(fmt.Sprint(rightKey, 99-index))}}
		request := &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_Split{Split: split}}
		leader.Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}, callTimeout, func(reply *wire.Message) {
			require.Nil(t, reply.GetError())
			finishedCount++
		})
	}
	s.waitUntil("all requests have ended", func() bool { return finishedCount == splitCount && pendingWriteCount == 0 })
	// One split may be in flight when a write is sent, and another when it arrives.
	require.LessOrEqual(t, maxOvertakingCount, 2)
}
