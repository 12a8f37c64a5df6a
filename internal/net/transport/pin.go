package transport

import (
	"cmp"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
)

const (
	// pinnedTimeSlice is the shortest that Linux accepts. Kernels before 6.12 ignore it.
	pinnedTimeSlice = 100 * time.Microsecond
	// backgroundNiceness leaves another thread 30% of a CPU that a loop would use fully. With less,
	// a flood of writes starves the workers that apply them.
	backgroundNiceness = 4
)

// PinLoops gives each loop a thread of its own on one of cpus, in turn, and lowers the priority of
// the process's other threads. A process calls it at most once, and not on a loop.
//
// On a busy machine the kernel often queues one loop behind another while some CPU is idle, for a
// whole iteration. Loops on different CPUs meet only workers, compactions and the garbage collector,
// which they preempt by their priority and short time slice. journal/scheduling.md has the
// measurements.
func PinLoops(loops []*Loop, cpus []int) (err error) {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(loops)) // A pinned loop keeps its processor.
	threadIDs := make([]int, len(loops))
	for index, loop := range loops {
		loop.Run(func() {
			runtime.LockOSThread() // never unlocked, so the thread ends with the loop
			loop.poller.isPinned, threadIDs[index] = true, unix.Gettid()
			err = cmp.Or(cpuset.PinThread(cpus[index%len(cpus)]), requestShortTimeSlice())
		})
		if err != nil {
			return err
		}
	}
	return cpuset.LowerPriority(backgroundNiceness, threadIDs)
}

func requestShortTimeSlice() error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	attributes.Runtime = uint64(pinnedTimeSlice)
	return os.NewSyscallError("sched_setattr", unix.SchedSetAttr(0, attributes, 0))
}
