package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestLossOfAllCachesOfOneCellFailsNoRequest(t *testing.T) {
	for name, stopCache := range map[string]func(*node){"kill": (*node).Kill, "power loss": (*node).CutPower} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{CellCount: 2, StoreCount: 6})
			s.splitRange(splitKey)
			s.putValue(leftKey)
			s.putValue(rightKey)
			client := s.NewClient()
			client.Timeout = rpc.DefaultTimeout
			s.RunFor(time.Second)
			sendRequests := func(duration time.Duration) {
				pendingCount := 0
				finishRequest := func(failure *wire.Error) {
					require.Nil(t, failure)
					pendingCount--
				}
				for end := s.Now() + duration; s.Now() < end; s.RunFor(200 * time.Millisecond) {
					for _, key := range []string{leftKey, rightKey} {
						pendingCount += 2
						client.Get(key, func(_ simulation.Value, failure *wire.Error) { finishRequest(failure) })
						client.AttemptWrite(client.NewWrite(simulation.Operation{Key: key, Value: s.History.NewValue()}), finishRequest)
					}
					pendingCount++
					client.List([]string{leftKey, rightKey}, 10, finishRequest)
				}
				s.waitUntil("all requests end", func() bool { return pendingCount == 0 })
			}

			for _, cache := range s.GetNodes(1, simulation.RoleCache) {
				stopCache(cache)
			}
			sendRequests(6 * time.Second) // The controller unlists the caches after 3 s.

			// No update reaches the other cell's caches, whose route now names only stores that are down.
			oldStores := s.selectStores(func(store *node) bool { return s.isMember(rightKey, store) })
			s.finishChange(s.startMove(rightKey, s.getSpareStores(rightKey)...))
			s.pollUntil("the range has left its stores", func() bool { return len(s.getSpareStores(rightKey)) == len(oldStores) })
			for _, store := range oldStores {
				for _, cache := range s.GetNodes(2, simulation.RoleCache) {
					s.SetPartition(cache.Address, store.Address, true)
				}
			}
			s.reader = client
			_, failure := s.attemptGet(rightKey)
			require.Nil(t, failure)
		})
	}
}
