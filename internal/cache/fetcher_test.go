package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// offerColdGets starts getsPerMillisecond gets of new keys in each millisecond of duration.
func (h *harness) offerColdGets(getsPerMillisecond int, duration time.Duration) (calls []*call) {
	for range duration / time.Millisecond {
		for index := range getsPerMillisecond {
			calls = append(calls, h.startGet(fmt.Sprint("cold", h.world.Now(), index)))
		}
		h.world.RunFor(time.Millisecond)
	}
	return calls
}

func (s *fakeStore) takeReadKeyCount() (keyCount int) {
	for _, read := range s.reads {
		keyCount += len(read.Keys)
	}
	s.reads = nil
	return keyCount
}

func TestRestartedStoreGetsOnlyProbesUntilItHasRecovered(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	restarted := h.stores[0]
	restarted.Crash(true)
	h.offerColdGets(1, 100*time.Millisecond)
	restarted.takeReadKeyCount()

	// It is still the first replica to try, and its first response is late.
	h.cache.workers[0].router.findRange(keys.Encode(testBucket, "a")).leaderIndex = 0
	restarted.isRecovering, restarted.serviceTime = true, 40*time.Millisecond
	restarted.Process = h.startServer(restarted.member.Address, func(conn event.Conn, m *wire.Message) { h.serveStore(restarted, conn, m) })
	restarted.SetIdentity(event.Identity{ClusterID: 1, NodeID: restarted.member.Id})
	calls := h.offerColdGets(10, 4*probeInterval)
	require.Equal(t, len(calls), h.countSuccesses(calls))
	require.InDelta(t, 4, restarted.takeReadKeyCount(), 1)

	restarted.isRecovering, restarted.serviceTime = false, 0
	h.offerColdGets(10, 2*probeInterval)
	restarted.takeReadKeyCount()
	calls = h.offerColdGets(10, probeInterval)
	require.Greater(t, restarted.takeReadKeyCount(), len(calls)*9/10)
}

func TestHedgesAndOverflowAvoidRecoveringStore(t *testing.T) {
	h := newHarness(t, Config{})
	h.stores[0].serviceTime, h.stores[2].serviceTime = 100*time.Microsecond, 100*time.Microsecond
	h.stores[1].isRecovering = true
	h.offerColdGets(40, 4*probeInterval)
	h.stores[1].takeReadKeyCount()
	h.offerColdGets(40, 4*probeInterval)
	require.LessOrEqual(t, h.stores[1].takeReadKeyCount(), 4)
}

func TestRecoveringStoreServesWhenNoOtherCan(t *testing.T) {
	for name, injectFault := range map[string]func(h *harness){
		"others crash":               func(h *harness) { h.stores[0].Crash(true); h.stores[1].Crash(true) },
		"others pause":               func(h *harness) { h.stores[0].Pause(); h.stores[1].Pause() },
		"all recover, leader pauses": func(h *harness) { h.stores[0].Pause(); h.stores[1].isRecovering = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.stores[2].isRecovering = true
			h.warmKey("a")
			h.cache.workers[0].router.stores[3].isRecovering = true
			injectFault(h)
			earlyCalls := h.offerColdGets(2, maxRecoveredSilence+maxHedgeDelay)
			calls := h.offerColdGets(2, time.Second)
			require.Equal(t, len(earlyCalls)+len(calls), h.countSuccesses(earlyCalls)+h.countSuccesses(calls))
			require.Less(t, getMaxLatency(calls), 10*time.Millisecond)
		})
	}
}
