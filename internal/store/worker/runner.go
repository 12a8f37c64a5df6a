// Package worker runs the disk work of a store off its loop, and ends it in order when the store halts.
package worker

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// ExhaustionRetryDelay separates two attempts at work that lacks disk space or file descriptors.
// The operating system has no event for their return.
const ExhaustionRetryDelay = 250 * time.Millisecond

// Runner belongs to one loop. Its callers bound how much work is in flight.
type Runner struct {
	loop      event.Loop
	logger    *slog.Logger
	onFailure func(err error)

	runningCount int
	isHalted     bool
	onIdle       func()
}

// NewRunner returns a runner that passes the errors of MustRun to onFailure.
func NewRunner(loop event.Loop, logger *slog.Logger, onFailure func(err error)) *Runner {
	return &Runner{loop: loop, logger: logger, onFailure: onFailure}
}

// Run runs work off the loop, and then done on it.
func (r *Runner) Run(work func() error, done func(err error)) {
	if r.isHalted {
		return
	}
	r.runningCount++
	var err error
	r.loop.Go(func() { err = work() }, func() {
		r.runningCount--
		switch {
		case !r.isHalted:
			done(err)
		case r.runningCount == 0 && r.onIdle != nil:
			r.onIdle()
		}
	})
}

// MustRun is Run for work that the store cannot continue without. It repeats work while that lacks
// disk space or file descriptors, and calls done only after a success.
func (r *Runner) MustRun(description string, work func() error, done func()) {
	isRepeated := false
	var handleResult func(err error)
	handleResult = func(err error) {
		switch {
		case err == nil:
			done()
		case diskerror.IsExhaustion(err) && !errors.Is(err, raftlog.ErrFailed):
			if !isRepeated {
				r.logger.Warn("waiting for disk space or file descriptors", "work", description, "error", err)
			}
			isRepeated = true
			r.loop.After(ExhaustionRetryDelay, func() { r.Run(work, handleResult) })
		default:
			r.onFailure(fmt.Errorf("%s: %w", description, err))
		}
	}
	r.Run(work, handleResult)
}

// Halt makes the runner ignore new work, and drop the callbacks of running work.
func (r *Runner) Halt() { r.isHalted = true }

// IsHalted reports whether Halt has been called.
func (r *Runner) IsHalted() bool { return r.isHalted }

// AwaitIdle calls done once no work is running. It requires Halt.
func (r *Runner) AwaitIdle(done func()) {
	if r.onIdle = done; r.runningCount == 0 {
		done()
	}
}
