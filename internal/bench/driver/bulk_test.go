package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchWindowFollowsLatencyWithinBounds(t *testing.T) {
	window := batchWindow{size: 1, maxSize: 8}
	for range 100 {
		window.recordLatency(maxBatchLatency)
	}
	require.EqualValues(t, 8, window.size)
	for range 8 {
		window.recordLatency(2 * maxBatchLatency)
	}
	require.EqualValues(t, 4, window.size)
	for range 100 {
		window.recordLatency(2 * maxBatchLatency)
	}
	require.EqualValues(t, 1, window.size)
}
