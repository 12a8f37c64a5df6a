package transport

import (
	"cmp"
	"context"
	"math"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestIterationOrder(t *testing.T) {
	loop := startLoop(t, LoopConfig{})
	events := make(chan string, 8)
	record := func(name string) func() { return func() { events <- name } }
	loop.Run(func() {
		loop.After(math.MaxInt64, record("never"))
		loop.After(300*time.Microsecond, record("delayed"))
		loop.Post(record("posted"))
		loop.Defer(func() { loop.Defer(record("deferred")) })
		loop.After(0, record("immediate"))
	})
	for _, expected := range []string{"immediate", "deferred", "posted", "delayed"} {
		require.Equal(t, expected, receiveValue(t, events))
	}
}

func TestTimerNeverFiresEarly(t *testing.T) {
	loop := startLoop(t, LoopConfig{})
	elapsed := make(chan time.Duration, 1)
	loop.Run(func() {
		start := loop.Now()
		loop.After(2500*time.Microsecond, func() { elapsed <- loop.Now() - start })
	})
	require.GreaterOrEqual(t, receiveValue(t, elapsed), 2500*time.Microsecond)
}

func TestTimersRunInStableDeadlineOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		deadlines := rapid.SliceOf(rapid.IntRange(0, 20)).Draw(t, "deadlines")
		var heap timerHeap
		var expected, actual []int
		for index, deadline := range deadlines {
			expected = append(expected, index)
			heap.push(time.Duration(deadline), func() { actual = append(actual, index) })
		}
		slices.SortStableFunc(expected, func(a, b int) int { return cmp.Compare(deadlines[a], deadlines[b]) })
		heap.runExpired(20)
		require.Equal(t, expected, actual)
	})
}

func TestRepeatingTimerDoesNotBlockIteration(t *testing.T) {
	var heap timerHeap
	runCount := 0
	var repeat func()
	repeat = func() { runCount++; heap.push(0, repeat) }
	heap.push(0, repeat)
	heap.runExpired(0)
	require.Equal(t, 1, runCount)
}

func TestNoWakeUpIsLost(t *testing.T) {
	loop := startLoop(t, LoopConfig{})
	runCount := 0
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 2000 {
				loop.Run(func() { runCount++ })
			}
		})
	}
	callers.Wait()
	require.Equal(t, 8000, runCount)
}

func TestParkedPollerMissesNoEvent(t *testing.T) {
	p, err := newPoller()
	require.NoError(t, err)
	defer p.close()
	park := func(timeout time.Duration) (events []unix.EpollEvent) {
		p.parker.park(timeout, func() bool {
			events = p.outbound.poll()
			return len(events) > 0
		})
		return events
	}
	require.Empty(t, park(time.Millisecond))
	for index := range 5000 {
		if index%3 == 0 {
			p.wake()
		} else {
			go p.wake()
		}
		require.Len(t, park(testTimeout), 1)
	}
}

func TestWorkRunsConcurrently(t *testing.T) {
	const jobCount = 2 * maxIdleWorkers
	loop := startLoop(t, LoopConfig{})
	for range 2 {
		var started sync.WaitGroup
		started.Add(jobCount)
		finished := make(chan struct{}, jobCount)
		loop.Run(func() {
			for range jobCount {
				loop.Go(func() { started.Done(); started.Wait() }, func() { finished <- struct{}{} })
			}
		})
		for range jobCount {
			receiveValue(t, finished)
		}
	}
	var workerCount int
	loop.Run(func() { workerCount = len(loop.workers.workers) })
	require.Equal(t, maxIdleWorkers, workerCount)
}

func TestCloseWaitsForWorkAndRefusesCallbacks(t *testing.T) {
	loop := startLoop(t, LoopConfig{})
	hasWorked := false
	loop.Post(func() { loop.Go(func() { time.Sleep(10 * time.Millisecond); hasWorked = true }, nil) })
	loop.Close()
	require.True(t, hasWorked)
	loop.Run(func() { t.Error("a callback ran after Close") })
	_, err := Call(context.Background(), loop, "127.0.0.1:0", newMessage(0, 0))
	require.ErrorIs(t, err, ErrLoopClosed)
}

func requireNoLeakedDescriptors(t *testing.T, runSession func(t *testing.T)) {
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(entries)
	}
	t.Run("initialize the Go runtime", runSession)
	expected := countDescriptors()
	t.Run("measure", runSession)
	require.LessOrEqual(t, countDescriptors(), expected)
}

func TestCloseReleasesFileDescriptors(t *testing.T) {
	requireNoLeakedDescriptors(t, func(t *testing.T) {
		_, address := startServer(t, LoopConfig{}, newRecorder(echoMessage))
		client, replies := startLoop(t, LoopConfig{}), newRecorder(nil)
		dialAndSend(client, address, replies, newMessage(1, 1))
		receiveValue(t, replies.messages)
		for range 20 {
			dialAndSend(client, address, replies) // Most are still connecting when the loop closes.
		}
	})
}
