package pebbleengine

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

const (
	// retryDelay is the pause before a file is created while background work is failing.
	retryDelay = 250 * time.Millisecond
	// failureDuration is how long one background error marks the engine as failing. Pebble retries
	// failed work, so a persistent cause renews the mark.
	failureDuration = 4 * retryDelay
)

// healthMonitor tracks the events in which Pebble reports that it cannot make progress.
type healthMonitor struct {
	logger *slog.Logger
	// failEngine ends every wait for a flush, with the given error.
	failEngine func(error)
	isCorrupt  atomic.Bool
	// lastFailure is the time of the newest background error, or nil.
	lastFailure atomic.Pointer[time.Time]
}

func (h *healthMonitor) isFailing() bool {
	lastFailure := h.lastFailure.Load()
	return lastFailure != nil && time.Since(*lastFailure) < failureDuration
}

func (h *healthMonitor) recordFailure(err error) {
	if !h.isFailing() {
		h.logger.Error("storage work failed and will be retried", "error", err)
	}
	h.lastFailure.Store(new(time.Now()))
}

// recordMissingDirectory fails the engine, because Pebble would repeat its flush for ever.
func (h *healthMonitor) recordMissingDirectory(cause error) error {
	err := fmt.Errorf("%w: %w", pebble.ErrCorruption, cause)
	h.isCorrupt.Store(true)
	h.failEngine(err)
	return err
}

func (h *healthMonitor) retryWhileExhausted(attempt func() error) error {
	for {
		err := attempt()
		if !diskerror.IsExhaustion(err) {
			return err
		}
		h.recordFailure(err)
		time.Sleep(retryDelay)
	}
}

func (h *healthMonitor) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) {
			// Installing a snapshot cancels the compactions of its span, which is no failure.
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				h.recordFailure(err)
			}
		},
		// Pebble's default exits the process. The read that found the damage returns an error.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if isCorruptionError(info.Details) && !h.isCorrupt.Swap(true) {
				h.logger.Error("storage file is corrupt", "path", info.Path, "error", info.Details)
			}
		},
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
			h.logger.Warn("storage flushes are stalled", "reason", info.Reason)
		},
	}
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when its manifest is in an unknown state.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic(fmt.Sprintf(format, arguments...))
}
