package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParkerWakesAfterItWasDetached(t *testing.T) {
	p, err := newPoller()
	require.NoError(t, err)
	defer p.close()
	p.parker.detach()
	require.NoError(t, p.parker.attach())

	pollCount, hasEvent := 0, false
	p.parker.park(time.Minute, func() bool {
		hasEvent = len(p.outbound.poll()) > 0
		if pollCount++; pollCount == 1 {
			p.wake()
		}
		return hasEvent
	})
	require.True(t, hasEvent)
}
