package goheap

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A cycle starts once the garbage has triggerPercent of the space up to the heap's goal. The runtime starts its own
	// at 95%, or earlier if the process allocates quickly.
	triggerPercent = 90
	// The heap is measured about twice in the time that it takes to reach the trigger.
	minCheckInterval, maxCheckInterval = 20 * time.Millisecond, time.Second
	// stealInterval is how long a goroutine may wait in the queue of a busy processor during a cycle.
	stealInterval = 250 * time.Microsecond
)

// RunCollector starts the garbage collections of a process whose loops keep their processors, until ctx ends. GOMAXPROCS is
// processorCount during each. That must leave one processor beyond those of the loops and the collector's quarter.
//
// A cycle otherwise stalls the loops in two ways. The runtime starts a mark worker on every idle processor, and the
// kernel queues the loops behind them. And with no processor idle, nothing takes a goroutine from the queue of a loop or
// of a dedicated worker, which is where a loop waits after the scan of its stack. journal/garbage.md has the measurements.
func RunCollector(ctx context.Context, processorCount int) error {
	stealer, err := newStealer()
	if err != nil {
		return err
	}
	defer stealer.close()
	var previous heapState
	for interval := minCheckInterval; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
		current := readHeapState()
		if current.getBytesToTrigger() <= 0 {
			if err := stealer.collectGarbage(processorCount); err != nil {
				return err
			}
		}
		previous, interval = current, computeCheckInterval(previous, current, interval)
	}
}

type heapState struct{ liveBytes, objectBytes, goalBytes, allocatedBytes int64 }

func readHeapState() heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(min(samples[index].Value.Uint64(), 1<<50)) } // GOGC=off has no goal.
	return heapState{getBytes(0), getBytes(1), getBytes(2), getBytes(3)}
}

func (s heapState) getBytesToTrigger() int64 {
	return s.liveBytes + (s.goalBytes-s.liveBytes)*triggerPercent/100 - s.objectBytes
}

// computeCheckInterval takes two states that are elapsed apart.
func computeCheckInterval(previous, current heapState, elapsed time.Duration) time.Duration {
	interval := float64(elapsed) * float64(current.getBytesToTrigger()) / float64(current.allocatedBytes-previous.allocatedBytes+1) / 2
	return time.Duration(min(max(interval, float64(minCheckInterval)), float64(maxCheckInterval)))
}

// stealer has a goroutine that waits for a timerfd. An idle mark worker ignores Go's timers and the queues of other
// processors, but yields to network input. When that goroutine blocks again, its processor steals from those queues.
type stealer struct {
	descriptor int
	timer      *os.File
}

func newStealer() (*stealer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	s := &stealer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}
	go func() {
		var expirationCount [8]byte
		for err := error(nil); err == nil; {
			_, err = s.timer.Read(expirationCount[:])
		}
	}()
	return s, nil
}

// setInterval stops the timer if interval is 0.
func (s *stealer) setInterval(interval time.Duration) error {
	period := unix.NsecToTimespec(int64(interval))
	return os.NewSyscallError("timerfd_settime", unix.TimerfdSettime(s.descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil))
}

func (s *stealer) collectGarbage(processorCount int) error {
	if err := s.setInterval(stealInterval); err != nil {
		return err
	}
	previousCount := runtime.GOMAXPROCS(min(processorCount, runtime.GOMAXPROCS(0)))
	runtime.GC()
	runtime.GOMAXPROCS(previousCount)
	return s.setInterval(0)
}

func (s *stealer) close() { _ = s.timer.Close() } // nothing was written
