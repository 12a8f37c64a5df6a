package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestFinalPassListsLongGarbageQueueDespiteSlowCalls(t *testing.T) {
	const entryCount = 600
	c := NewCluster(1, Options{})
	defer c.Close()
	c.History.enableGarbage(rand.New(rand.NewPCG(1, 2)))
	require.NoError(t, c.Bootstrap())
	writer := c.NewClient()
	for range entryCount + 1 {
		require.NoError(t, writer.PutAndWait("key0"))
	}
	final := &collector{Client: c.NewClient(), garbage: c.History.garbage, isStopped: true}
	// With one entry per page, the delays would add up to 3 minutes. Hedges could avoid those of datagrams.
	send := final.send
	final.send = func(request *wire.Message, timeout time.Duration, done func(*wire.Message)) {
		final.Process.After(300*time.Millisecond, func() { send(request, timeout, done) })
	}
	require.NoError(t, final.waitForSuccess("a pass over the garbage", func(done func(*wire.Error)) {
		pass := garbagePass{start: final.newInstant().sequence, values: map[Value]bool{}}
		final.listGarbage(&zephyrv1.ListGarbageRequest{MaxEntries: 1}, pass, &zephyrv1.Object{}, done)
	}))
	require.Len(t, final.garbage.passes[0].values, entryCount)
	require.NoError(t, final.garbage.check(c.History))
}
