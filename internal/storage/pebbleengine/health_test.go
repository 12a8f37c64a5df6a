package pebbleengine

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestCancelledCompactionIsNoFailure(t *testing.T) {
	health := &healthMonitor{logger: slog.New(slog.DiscardHandler)}
	listener := health.newEventListener()
	listener.BackgroundError(pebble.ErrCancelledCompaction)
	require.Nil(t, health.lastFailure.Load())
	listener.BackgroundError(syscall.EIO)
	require.NotNil(t, health.lastFailure.Load())
}
