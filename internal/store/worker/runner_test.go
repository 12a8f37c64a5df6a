package worker

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func newTestRunner() (world *simloop.World, runner *Runner, failures *[]error) {
	world, failures = simloop.NewWorld(1), &[]error{}
	runner = NewRunner(world.StartProcess("store"), slog.New(slog.DiscardHandler), func(err error) { *failures = append(*failures, err) })
	return world, runner, failures
}

func TestMustRunRepeatsWorkOnlyWhileAResourceIsExhausted(t *testing.T) {
	for _, test := range []struct {
		firstErr   error
		isRepeated bool
	}{{syscall.ENOSPC, true}, {syscall.EMFILE, true}, {syscall.EIO, false}, {errors.Join(raftlog.ErrFailed, syscall.ENOSPC), false}} {
		world, runner, failures := newTestRunner()
		nextErr, isDone := test.firstErr, false
		runner.MustRun("write", func() (err error) {
			err, nextErr = nextErr, nil
			return err
		}, func() { isDone = true })
		world.RunFor(2 * ExhaustionRetryDelay)
		require.Equal(t, test.isRepeated, isDone, test.firstErr)
		require.Equal(t, !test.isRepeated, errors.Is(errors.Join(*failures...), test.firstErr), test.firstErr)
	}
}

func TestHaltedRunnerFinishesOnlyItsRunningWork(t *testing.T) {
	world, runner, _ := newTestRunner()
	var events []string
	run := func(name string) {
		runner.Run(func() error { events = append(events, name); return nil }, func(error) { events = append(events, name+" done") })
	}
	run("first")
	runner.Halt()
	run("second")
	runner.AwaitIdle(func() { events = append(events, "idle") })
	world.RunFor(time.Second)
	require.Equal(t, []string{"first", "idle"}, events)
}
