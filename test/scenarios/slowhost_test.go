package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The stores can commit any number of writes in the longer time, so none is in excess.
func TestCommitsThatSlowDownWithoutAQueueShedNoWrite(t *testing.T) {
	for _, delay := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			writer := &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), rate: 8000, newRequest: func(index int) *wire.Message {
				return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: "a", Key: fmt.Sprint(index), Account: fmt.Sprint(index % 100)}}}
			}}
			s.runTenants(1500*time.Millisecond, writer)
			for _, store := range s.GetNodes(1, simulation.RoleStore) {
				setDiskLatency(store, delay)
			}
			s.runTenants(2*time.Second, writer)
			require.Zero(t, writer.failureCount, "%v", writer.lastFailure)
		})
	}
}

// No slice is as long as a tick, and the store answers every heartbeat.
func TestLeaderThatLosesMostOfItsCPUTimeInShortSlicesHandsOff(t *testing.T) {
	for _, stealSlice := range []time.Duration{3 * time.Millisecond, 25 * time.Millisecond} {
		t.Run(stealSlice.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			slow, costs := s.getLeader(leftKey), simloop.Machine{MessageTime: 500 * time.Microsecond, IterationTime: time.Millisecond}
			for _, store := range s.GetNodes(1, simulation.RoleStore) {
				store.Process.SetMachine(costs)
			}
			writer := &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), rate: 1000, newRequest: func(index int) *wire.Message {
				return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: fmt.Sprint(leftKey, index)}}}
			}}
			s.runTenants(2*time.Second, writer)
			require.Same(t, slow, s.getLeader(leftKey))
			costs.StealShare, costs.StealSlice = 0.85, stealSlice
			slow.Process.SetMachine(costs)
			s.runTenants(6*time.Second, writer)
			require.Zero(t, writer.failureCount, "%v", writer.lastFailure)
			require.NotSame(t, slow, s.getLeader(leftKey))
		})
	}
}
