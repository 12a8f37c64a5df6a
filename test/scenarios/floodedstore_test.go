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
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestFloodOfOneRangeEntersThroughTheMachinesWithoutAReplica(t *testing.T) {
	const putsPerMillisecond, window = 50, 100 * time.Millisecond
	s := newScenario(t, simulation.Options{
		StoreCount: 6, CacheCount: 6, ColocatesCaches: true, LoopsPerCache: 1, Store: store.Config{MemoryBytes: 1 << 30, DisableLoadSplits: true},
	})
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	process := s.StartProcess("flood-client")
	client := clientcore.New(process, clientcore.Config{CacheAddresses: []string{s.readerCache.Address}})
	require.True(t, s.RunUntil(client.IsReady, time.Second))
	isRunning, putCount := true, 0
	event.Every(process, time.Millisecond, func() bool {
		for range putsPerMillisecond {
			putCount++
			client.Put(&zephyrv1.PutRequest{Bucket: largeBucket, Key: fmt.Sprintf("%09d", putCount)}, 0,
				func(_ *wire.WriteReply, failure *wire.Error) { require.Nil(t, failure) })
		}
		return isRunning
	})
	// isFloodedByCache has the flag of each cache's latest reply.
	isFloodedByCache := map[string]bool{}
	s.observeMessages(func(p *simloop.Packet) bool {
		if p.Message.GetWriteReply() != nil {
			isFloodedByCache[p.From] = p.Message.IsStoreFlooded
		}
		return false
	})
	s.RunFor(7 * window)
	floodedCount := 0
	for _, isFlooded := range isFloodedByCache {
		if isFlooded {
			floodedCount++
		}
	}
	require.Equal(t, 3, floodedCount)

	clear(isFloodedByCache)
	s.RunFor(window)
	isRunning = false
	require.Len(t, isFloodedByCache, 3)
	for address, isFlooded := range isFloodedByCache {
		require.False(t, isFlooded, address)
	}
}
