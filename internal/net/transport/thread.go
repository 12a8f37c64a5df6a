package transport

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
)

const (
	// loopTimeSlice is the shortest that Linux accepts. A thread that wakes preempts one with a longer slice.
	loopTimeSlice = 100 * time.Microsecond
	// backgroundTimeSlice bounds the wait of a short job, such as an fsync or the holder of a lock, behind a merge.
	backgroundTimeSlice = 200 * time.Microsecond
	// backgroundNiceness leaves another thread 30% of a CPU that a loop would use fully. With less,
	// a flood of writes starves the workers that apply them.
	backgroundNiceness = 4
)

// Pin restricts a loop to some CPUs.
type Pin struct {
	Loop *Loop
	CPUs []int
	// MayReserve lets the loop keep the process's other threads off its CPUs while it is loaded. It then polls
	// instead of sleeping. Some CPU must remain for those threads.
	MayReserve bool
}

// PinLoops gives each loop a thread of its own on its CPUs, and lowers the priority of the process's other
// threads. It must not be called on a loop. After an error the loops still work, with a longer tail latency.
//
// On a busy machine the kernel often queues one loop behind another while some CPU is idle, for a
// whole iteration. Loops on different CPUs meet only workers and the garbage collector, which they
// preempt by their priority and short time slice. journal/scheduling.md has the measurements.
func PinLoops(pins []Pin) error {
	cpus, err := cpuset.GetAllowed()
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(pins)) // A pinned loop keeps its processor.
	threads := &backgroundThreads{cpus: cpus}
	threads.mutex.Lock()
	defer threads.mutex.Unlock()
	for _, pin := range pins {
		pin.Loop.Run(func() {
			runtime.LockOSThread() // never unlocked, so the thread ends with the loop
			pin.Loop.poller.hasOwnThread, threads.loopThreadIDs = true, append(threads.loopThreadIDs, unix.Gettid())
			err = cmp.Or(err, cpuset.PinThread(pin.CPUs...), cpuset.SetTimeSlice(loopTimeSlice))
			if pin.MayReserve {
				pin.Loop.reservation = &reservation{threads: threads, cpus: pin.CPUs}
				threads.reservations = append(threads.reservations, pin.Loop.reservation)
			}
		})
	}
	return cmp.Or(err, cpuset.LowerPriority(backgroundNiceness, backgroundTimeSlice, threads.loopThreadIDs))
}

// backgroundThreads are those of the process that run no pinned loop.
type backgroundThreads struct {
	mutex         sync.Mutex
	cpus          []int
	loopThreadIDs []int
	reservations  []*reservation
}

// updateAffinity restricts the threads to the CPUs that no loop has reserved.
func (b *backgroundThreads) updateAffinity() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	freeCPUs := slices.DeleteFunc(slices.Clone(b.cpus), func(cpu int) bool {
		return slices.ContainsFunc(b.reservations, func(r *reservation) bool { return r.isHeld.Load() && slices.Contains(r.cpus, cpu) })
	})
	return cpuset.PinOtherThreads(freeCPUs, b.loopThreadIDs)
}

const (
	// A loop reserves its CPUs when its iterations take reserveUtilization of a utilizationWindow, and returns them
	// below releaseUtilization. So polling uses less CPU than 2.4 times the loop's own work, and none when idle.
	reserveUtilization, releaseUtilization = 0.5, 0.3
	utilizationWindow                      = 200 * time.Millisecond
)

// reservation is a loop's claim to its CPUs. Only that loop changes it.
type reservation struct {
	threads *backgroundThreads
	cpus    []int
	isHeld  atomic.Bool
	// busyTime is that of the iterations since windowStart.
	windowStart, busyTime time.Duration
}

// isActive accepts nil.
func (r *reservation) isActive() bool { return r != nil && r.isHeld.Load() }

// recordIteration reports whether the reservation has begun or ended.
func (r *reservation) recordIteration(start, end time.Duration) (hasChanged bool) {
	r.busyTime += end - start
	if end-r.windowStart < utilizationWindow {
		return false
	}
	utilization, wasHeld := float64(r.busyTime)/float64(end-r.windowStart), r.isHeld.Load()
	r.windowStart, r.busyTime = end, 0
	r.isHeld.Store(utilization >= reserveUtilization || wasHeld && utilization >= releaseUtilization)
	return r.isHeld.Load() != wasHeld
}

func (l *Loop) updateReservation() {
	if r := l.reservation; r != nil && r.recordIteration(l.now, time.Since(clockOrigin)) {
		l.Go(func() {
			if err := r.threads.updateAffinity(); err != nil {
				l.config.Logger.Warn("cannot move threads between CPUs, which raises the tail latency", "error", err)
			}
		}, nil)
	}
}
