package client_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestThreadsSendEachKeyToItsCell(t *testing.T) {
	const callerCount, putsPerCaller = 8, 50
	low, lowCount := startCountingCache(t, 0xa1)
	high, highCount := startCountingCache(t, 0xa1)
	routing := &wire.RoutingUpdate{
		Spans: []*wire.Span{
			{StartKey: []byte(keys.UserStart), EndKey: []byte("m"), Cell: 1, Generation: 1},
			{StartKey: []byte("m"), EndKey: []byte(keys.UserEnd), Cell: 2, Generation: 1},
		},
		Cells: []*wire.Cell{
			{Id: 1, Version: 1, CacheAddresses: []string{low.listener.Addr().String()}},
			{Id: 2, Version: 1, CacheAddresses: []string{high.listener.Addr().String()}},
		},
		IsComplete: true,
	}
	low.routing.Store(routing)
	high.routing.Store(routing)
	c, err := client.Dial(t.Context(), client.Config{Endpoints: []string{low.endpoint}, ThreadCount: 3})
	require.NoError(t, err)
	defer c.Close()

	runPuts := func(bucket string) error {
		var callers errgroup.Group
		for caller := range callerCount {
			callers.Go(func() (err error) {
				for index := 0; index < putsPerCaller && err == nil; index++ {
					_, err = c.Put(t.Context(), client.PutRequest{Bucket: bucket, Key: strconv.Itoa(caller)})
				}
				return err
			})
		}
		return callers.Wait()
	}
	require.NoError(t, runPuts("videos"))
	require.Zero(t, lowCount.Load(), "the thread of cell 2 has the first thread's routing")
	require.GreaterOrEqual(t, int(highCount.Load()), callerCount*putsPerCaller)
	require.NoError(t, runPuts("clips"))
	require.GreaterOrEqual(t, int(lowCount.Load()), callerCount*putsPerCaller)

	require.NoError(t, c.Close())
	require.ErrorIs(t, runPuts("videos"), client.ErrClosed)
}

func TestDialRefusesAnInvalidThreadCountOrProxy(t *testing.T) {
	_, err := client.Dial(t.Context(), client.Config{ThreadCount: -1})
	require.ErrorContains(t, err, "ThreadCount is -1")
	_, err = client.Dial(t.Context(), client.Config{Proxy: "7431"})
	require.ErrorContains(t, err, `Proxy is "7431"`)
}
