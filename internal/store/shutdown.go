package store

import (
	"errors"
	"fmt"
	"math"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/worker"
)

// ErrRetired means that the store can no longer use its ID. Its data is quarantined and its
// identity is reset, so opening it again joins the cluster as a new store.
var ErrRetired = errors.New("the store's ID is retired")

// ErrCellReplaced means that other cells have taken over the keys of the store's cell. Its data stays as it is.
var ErrCellReplaced = errors.New("the store would serve outdated data")

// replacedCellExitDelay keeps the controller running until it has committed the replacement, and every store has heard of it.
const replacedCellExitDelay = 2 * time.Second

// AnnounceStop makes the controller count the store as stopped when it admits a maintenance. The store serves on.
func (s *Store) AnnounceStop() { s.link.AnnounceStop() }

// Drain transfers leadership and calls done when no range that this store leads has a successor, or after drainStallTicks.
func (s *Store) Drain(done func()) {
	s.reporter.isStopping, s.handOffs.drain = true, &drain{done: done, minRangeCount: math.MaxInt}
	s.peers.AnnounceStop()
	s.link.ScheduleHeartbeat()
}

// Close stops the store, waits for its workers, closes its files and then calls done.
func (s *Store) Close(done func()) {
	isClean := !s.workers.IsHalted()
	s.halt()
	s.isClosed = true
	closeFiles := func() {
		s.sender.Close()
		s.receiver.Close()
		s.exporter.CloseViews()
		s.uploads.Close()
		var err error
		s.loop.Go(func() {
			if isClean {
				err = s.engine.Flush(storage.Urgent) // only shortens the replay at the next start
			}
			err = errors.Join(err, s.engine.Close(), s.log.file.Close())
		}, func() {
			if err != nil {
				s.logger.Error("closing the store's files failed", "error", err)
			}
			done()
		})
	}
	s.reads.reader.Close(func() { s.workers.AwaitIdle(closeFiles) })
}

func (s *Store) halt() {
	if s.workers.IsHalted() {
		return
	}
	s.workers.Halt()
	for _, r := range s.replicas.list() {
		r.stop()
	}
	s.replicas.changed.CancelWaiters()
	s.link.Close()
	s.exporter.Close()
	s.restorer.Close()
	s.announcer.Close()
	s.calls.Close()
	s.recovery.Close()
	s.peers.Close()
}

// fail halts the store after an error that it cannot recover from while it runs.
func (s *Store) fail(err error) {
	if !s.workers.IsHalted() {
		s.halt()
		s.config.OnFatal(err)
	}
}

// handleCellReplaced ends a store that may be serving. After a restart, its replicas wait for the controller and form no quorum.
func (s *Store) handleCellReplaced(failure *wire.Error) {
	if s.controllers.hasHeardController {
		err := fmt.Errorf("%w: %s", ErrCellReplaced, failure.Message)
		s.loop.After(replacedCellExitDelay, func() { s.fail(err) })
	}
}

// handleWorkFailure retires the store if err proves damage, because a restart would replay the same
// work and fail again. Any other error is fatal.
func (s *Store) handleWorkFailure(err error) {
	if datadir.IsDamage(err) {
		s.retire(fmt.Sprintf("the data is damaged: %v", err))
	} else {
		s.fail(err)
	}
}

// retire halts the store and gives up its ID. A new incarnation has a new data directory, so
// resetting the identity abandons the old one atomically.
func (s *Store) retire(reason string) {
	if !s.workers.IsHalted() {
		s.halt()
		s.resetIdentity(reason)
	}
}

func (s *Store) resetIdentity(reason string) {
	switch err := s.config.Identity.Reset(); {
	case err == nil:
		s.config.OnFatal(fmt.Errorf("%w: %s", ErrRetired, reason))
	case diskerror.IsExhaustion(err):
		s.logger.Error("waiting for disk space or file descriptors to reset the identity", "reason", reason, "error", err)
		s.loop.After(worker.ExhaustionRetryDelay, func() {
			if !s.isClosed {
				s.resetIdentity(reason)
			}
		})
	default:
		s.config.OnFatal(fmt.Errorf("reset the identity after %s: %w", reason, err))
	}
}
