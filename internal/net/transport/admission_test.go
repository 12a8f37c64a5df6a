package transport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/net/budget"
)

func TestConnectionCountsAsHandshakeUntilItIsAdmitted(t *testing.T) {
	limits := newLimits(budget.Config{CapacityBytes: 1 << 20, MaxConnectionCount: 1})
	handshakeCounts := make(chan int, 1)
	_, err := limits.Clients.Open(netip.Addr{}, 0, func() { handshakeCounts <- limits.Handshakes.GetUsage().ConnectionCount })
	require.NoError(t, err)
	_, address := startLimitedServer(t, nil, limits, newRecorder(nil))
	dialRaw(t, address)
	require.Equal(t, 1, receiveValue(t, handshakeCounts))
}
