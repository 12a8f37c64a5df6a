package clientcore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWatcherLeavesBusyCachesOnlyOnce(t *testing.T) {
	f := newFixture(t, Config{})
	// pauseCaches reports whether the watcher has dialed again.
	pauseCaches := func() bool {
		conn := f.client.watcher.conn
		for _, address := range []string{"a", "b", "c", "d"} {
			f.caches[address].Pause()
		}
		f.world.RunFor(9 * watchCheckInterval / 2)
		for _, address := range []string{"a", "b", "c", "d"} {
			f.caches[address].Resume()
		}
		f.world.RunFor(watchCheckInterval)
		return f.client.watcher.conn != conn
	}
	require.True(t, pauseCaches())
	for range 3 {
		require.False(t, pauseCaches())
	}
}
