package transport

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// HasPriority lowers the priority of the process's other threads. A thread cannot raise its priority again, so
	// the loop then stays on its first thread, where the Go runtime preempts it.
	HasPriority bool
}

// PinLoops gives each loop a thread of its own on its CPUs. It must not be called on a loop.
// After an error the loops still work, with a longer tail latency.
//
// On a busy machine the kernel often queues one loop behind another while some CPU is idle, for a
// whole iteration. Loops on different CPUs meet only workers and the garbage collector, which they
// preempt by their short time slice. journal/scheduling.md has the measurements.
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
			runtime.LockOSThread() // The thread ends with the loop.
			thread := &pinnedThread{others: threads, pin: pin}
			err = cmp.Or(err, thread.adopt())
			threads.loopThreads = append(threads.loopThreads, thread)
			pin.Loop.thread, pin.Loop.poller.hasOwnThread = thread, true
			if pin.MayReserve {
				pin.Loop.reservation = &reservation{cpus: pin.CPUs}
				threads.reservations = append(threads.reservations, pin.Loop.reservation)
			}
		})
		if pin.HasPriority {
			threads.niceness = backgroundNiceness
		}
	}
	return cmp.Or(err, cpuset.LowerPriority(threads.niceness, backgroundTimeSlice, threads.listLoopThreadIDs()))
}

// backgroundThreads are those of the process that run no pinned loop.
type backgroundThreads struct {
	mutex        sync.Mutex
	cpus         []int
	niceness     int
	loopThreads  []*pinnedThread
	reservations []*reservation
	steal        cpuset.StealMeter
	// ignoresReservations is set during a garbage collection.
	ignoresReservations atomic.Bool
}

func (b *backgroundThreads) listLoopThreadIDs() (ids []int) {
	for _, thread := range b.loopThreads {
		ids = append(ids, int(thread.id.Load()))
	}
	return ids
}

// listFreeCPUs returns the CPUs that the threads may use.
func (b *backgroundThreads) listFreeCPUs() []int {
	if b.ignoresReservations.Load() {
		return b.cpus
	}
	return slices.DeleteFunc(slices.Clone(b.cpus), func(cpu int) bool {
		return slices.ContainsFunc(b.reservations, func(r *reservation) bool { return r.isHeld.Load() && slices.Contains(r.cpus, cpu) })
	})
}

// addThread gives the former thread of a loop the settings of the current thread, which is a background thread.
func (b *backgroundThreads) addThread(threadID int) error {
	return cpuset.CopyThreadSettings(threadID, b.listFreeCPUs())
}

// updateAffinity restricts the threads to the free CPUs. A loop may wait for the mutex, so it covers one thread at a time.
func (b *backgroundThreads) updateAffinity() error {
	return cpuset.ForEachThread(nil, func(threadID int) error {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if slices.Contains(b.listLoopThreadIDs(), threadID) {
			return nil
		}
		return cpuset.SetThreadCPUs(threadID, b.listFreeCPUs())
	})
}

const (
	// A loop reserves its CPUs when its iterations take reserveUtilization of a utilizationWindow, and returns them
	// below releaseUtilization. So polling uses less CPU than 2.4 times the loop's own work, and none when idle.
	reserveUtilization, releaseUtilization = 0.5, 0.3
	utilizationWindow                      = 200 * time.Millisecond
	// Where CPU is scarce, packets and other threads need the time that polling would take. Only a loop that has little
	// time left to poll reserves its CPUs then.
	scarceReserveUtilization, scarceReleaseUtilization = 0.85, 0.7
	scarceStealPercent                                 = 12
	// Polling saves about 0.1 ms, which is not worth a CPU if a call to a peer takes distantRoundTrip.
	distantRoundTrip = 500 * time.Microsecond
)

// peerDistances counts a loop's outbound connections, closed ones included.
type peerDistances struct{ nearCount, distantCount int }

func (p *peerDistances) recordPath(roundTrip time.Duration) {
	if roundTrip >= distantRoundTrip {
		p.distantCount++
	} else {
		p.nearCount++
	}
}

func (p *peerDistances) areMostlyDistant() bool { return p.distantCount > p.nearCount }

// reservation is a loop's claim to its CPUs. Only that loop changes it.
type reservation struct {
	cpus   []int
	isHeld atomic.Bool
	// busyTime is that of the iterations since windowStart.
	windowStart, busyTime time.Duration
	// isCPUScarce is set if the packet budget paces the intake, the host takes scarceStealPercent, or most peers are distant.
	isCPUScarce bool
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
	reserveAt, releaseAt := reserveUtilization, releaseUtilization
	if r.isCPUScarce {
		reserveAt, releaseAt = scarceReserveUtilization, scarceReleaseUtilization
	}
	r.isHeld.Store(utilization >= reserveAt || wasHeld && utilization >= releaseAt)
	return r.isHeld.Load() != wasHeld
}

func (l *Loop) updateReservation() {
	r := l.reservation
	if r == nil {
		return
	}
	end := time.Since(clockOrigin)
	if end-r.windowStart >= utilizationWindow {
		isPaced := l.intake.FixedInterval > l.intake.Stage.MaxInterval
		r.isCPUScarce = isPaced || l.peers.areMostlyDistant() || l.thread.others.steal.GetPercent() >= scarceStealPercent
	}
	if r.recordIteration(l.now, end) {
		l.updateBackgroundAffinity()
	}
}

func (l *Loop) updateBackgroundAffinity() {
	others := l.thread.others
	l.Go(func() { l.logThreadError(others.updateAffinity()) }, nil)
}

func (l *Loop) logThreadError(err error) {
	if err != nil {
		l.config.Logger.Warn("cannot move threads between CPUs, which raises the tail latency", "error", err)
	}
}

// PinnedLoad is the goheap.Load of the process of a loop that PinLoops has pinned. It is safe for concurrent use.
type PinnedLoad struct{ Loop *Loop }

// IsLoaded reports whether some loop of the process has reserved its CPUs.
func (p PinnedLoad) IsLoaded() bool {
	return slices.ContainsFunc(p.Loop.thread.others.reservations, (*reservation).isActive)
}

// RunCollection lets collect use the reserved CPUs too. On the others alone it takes twice as long, in which the write
// barriers slow every loop, and a loop that the runtime has stopped waits for a thread that has no CPU.
func (p PinnedLoad) RunCollection(collect func()) {
	setSharing := func(isShared bool) {
		others := p.Loop.thread.others
		others.ignoresReservations.Store(isShared)
		p.Loop.logThreadError(others.updateAffinity())
	}
	setSharing(true)
	defer setSharing(false)
	collect()
}
