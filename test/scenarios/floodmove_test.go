package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestFloodWaitsForItsMoveOnlyFromASaturatedStoreAndNotForLong(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		t.Run(fmt.Sprint("isSaturated=", isSaturated), func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 4, Store: store.Config{MemoryBytes: 1 << 30, DisableLoadSplits: true}})
			s.putValue(leftKey)
			flood := &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), rate: 7000, newRequest: func(index int) *wire.Message {
				return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: largeBucket, Key: fmt.Sprint(index)}}}
			}}
			if isSaturated {
				s.setWorkDelayOfStores(10 * time.Millisecond)
			}
			s.runTenants(1600*time.Millisecond, flood)
			leader, follower, _ := s.getReplicas(leftKey)
			receiver := s.getSpareStores(leftKey)[0]
			chunks := s.holdSnapshotChunks(receiver)
			s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{Stores: getMembers([]*node{leader, follower, receiver}), IsForLoad: true}, callTimeout)
			s.runTenants(200*time.Millisecond, flood)

			flood.rate = 1500
			s.runTenants(time.Second, flood)
			require.Equal(t, isSaturated, flood.successCount == 0)
			s.runTenants(time.Second, flood)
			require.Positive(t, flood.successCount)
			chunks.release()
			s.setWorkDelayOfStores(0)
		})
	}
}

func TestMoveForLoadEndsWithItsLoadAndNotWhileItsWritesWait(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		t.Run(fmt.Sprint("hasEnded=", hasEnded), func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 4, Store: store.Config{MemoryBytes: 1 << 30, DisableLoadSplits: true}})
			s.putValue(leftKey)
			flood := s.newPutTenant(s.writerCache, largeBucket, false, 2000)
			s.runTenants(1600*time.Millisecond, flood)
			leader, follower, _ := s.getReplicas(leftKey)
			receiver := s.getSpareStores(leftKey)[0]
			chunks := s.holdSnapshotChunks(receiver)
			move := s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{Stores: getMembers([]*node{leader, follower, receiver}), IsForLoad: true}, callTimeout)
			s.runTenants(200*time.Millisecond, flood)

			if hasEnded {
				flood.rate = 0
			}
			// The leader can propose only a few more entries, as on a store whose followers lack CPU time.
			appends := s.holdRaftMessages(func(m raftMessage) bool { return !hasEnded && len(m.Entries) > 0 })
			s.runTenants(1500*time.Millisecond, flood)
			appends.release()
			chunks.release()
			s.runTenants(time.Second, flood)
			failure := s.waitForReply(move).GetError()
			require.Equal(t, hasEnded, failure != nil, "%v", failure)
		})
	}
}
