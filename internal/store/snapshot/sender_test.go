package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetainedMemTablesDelayAllTransfersButTheFirst(t *testing.T) {
	require.True(t, canStartTransfer(1, maxRetainedMemTables-1))
	require.False(t, canStartTransfer(1, maxRetainedMemTables))
	require.True(t, canStartTransfer(0, maxRetainedMemTables))
	require.False(t, canStartTransfer(maxOutgoingSnapshots, 0))
}
