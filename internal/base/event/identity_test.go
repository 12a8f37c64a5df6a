package event_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
)

func TestClusterIDRoundTrips(t *testing.T) {
	clusterID, err := event.ParseClusterID(event.FormatClusterID(0xa1))
	require.NoError(t, err)
	require.EqualValues(t, 0xa1, clusterID)
	for _, text := range []string{"a1", "0000000000000000", "0x000000000000a1", "000000000000000a1"} {
		_, err := event.ParseClusterID(text)
		require.ErrorContains(t, err, text)
	}
}
