package readpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
)

type backloggedConn struct {
	event.Conn
	bufferedBytes int
}

func (c backloggedConn) BufferedBytes() int { return c.bufferedBytes }

func TestScanWaitsForMemoryAndForItsConnection(t *testing.T) {
	gate, drained := newScanGate(nil, 16<<20, nil), backloggedConn{}
	require.False(t, gate.canStart(backloggedConn{bufferedBytes: maxScanBacklogBytes}))
	for range 64 {
		require.True(t, gate.canStart(drained))
		gate.acquire()
	}
	require.False(t, gate.canStart(drained))
	gate.release()
	require.True(t, gate.canStart(drained))
}
