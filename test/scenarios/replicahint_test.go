package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestBusyClientsLeaveACacheWhoseStoreLacksTheRange(t *testing.T) {
	const clientCount, gap, window = 40, 200 * time.Microsecond, 100 * time.Millisecond
	s := newScenario(t, simulation.Options{StoreCount: 4, CacheCount: 4, ColocatesCaches: true, LoopsPerCache: 1})
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	isRunning, successCount := true, 0
	for index := range clientCount {
		process := s.StartProcess(fmt.Sprint("busy-client-", index))
		client := clientcore.New(process, clientcore.Config{CacheAddresses: []string{s.readerCache.Address}})
		event.Every(process, gap+time.Duration(index)*time.Microsecond/8, func() bool {
			client.Get(&zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: fmt.Sprint(leftKey, process.Rand().Uint64())}, 0,
				func(_ *wire.GetReply, failure *wire.Error) {
					require.Nil(t, failure)
					successCount++
				})
			return isRunning
		})
	}
	fetches := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetReadRequest() != nil })
	s.RunFor(4 * window)
	require.NotEmpty(t, fetches.packets)

	fetches.packets, successCount = nil, 0
	s.RunFor(window)
	isRunning = false
	require.Empty(t, fetches.packets)
	require.Greater(t, successCount, clientCount*int(window/gap)/2)
}

// The loops are far from crowded, but their checks wait as they would behind the packets of many clients.
func TestClientsLeaveACacheWhoseStoreLacksTheRangeIfPacketsQueue(t *testing.T) {
	const clientCount, gap, checkDelay = 20, 2 * time.Millisecond, 20 * time.Millisecond
	s := newScenario(t, simulation.Options{StoreCount: 4, CacheCount: 4, ColocatesCaches: true, LoopsPerCache: 1})
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	isRunning, checks := true, s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetCheckRequest() != nil })
	event.Every(s.process, checkDelay, func() bool {
		checks.deliverHeld()
		checks.packets = nil
		return isRunning
	})
	for index := range clientCount {
		process := s.StartProcess(fmt.Sprint("client-of-a-fleet-", index))
		client := clientcore.New(process, clientcore.Config{CacheAddresses: []string{s.readerCache.Address}})
		event.Every(process, gap+time.Duration(index)*time.Microsecond, func() bool {
			client.Get(&zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: fmt.Sprint(leftKey, process.Rand().Uint64())}, 0,
				func(_ *wire.GetReply, failure *wire.Error) { require.Nil(t, failure) })
			return isRunning
		})
	}
	fetches := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetReadRequest() != nil })
	s.RunFor(time.Second)
	require.NotEmpty(t, fetches.packets)

	fetches.packets = nil
	s.RunFor(200 * time.Millisecond)
	isRunning = false
	checks.release()
	require.Empty(t, fetches.packets)
}
