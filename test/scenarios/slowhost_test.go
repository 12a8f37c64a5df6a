package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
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
