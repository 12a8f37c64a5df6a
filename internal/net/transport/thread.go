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
	// loopTimeSlice is the shortest that Linux accepts. Kernels before 6.12 ignore it.
	loopTimeSlice = 100 * time.Microsecond
	// backgroundNiceness leaves another thread 30% of a CPU that a loop would use fully. With less,
	// a flood of writes starves the workers that apply them.
	backgroundNiceness = 4
)

// Pin restricts a loop to some CPUs.
type Pin struct {
	Loop *Loop
	CPUs []int
}

// PinLoops gives each loop a thread of its own on its CPUs, and lowers the priority of the process's other
// threads. It must not be called on a loop. After an error the loops still work, with a longer tail latency.
//
// On a busy machine the kernel often queues one loop behind another while some CPU is idle, for a
// whole iteration. Loops on different CPUs meet only workers and the garbage collector, which they
// preempt by their priority and short time slice. journal/scheduling.md has the measurements.
func PinLoops(pins []Pin) (err error) {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(pins)) // A pinned loop keeps its processor.
	threadIDs := make([]int, len(pins))
	for index, pin := range pins {
		pin.Loop.Run(func() {
			runtime.LockOSThread() // never unlocked, so the thread ends with the loop
			pin.Loop.poller.hasOwnThread, threadIDs[index] = true, unix.Gettid()
			err = cmp.Or(err, cpuset.PinThread(pin.CPUs...), requestShortTimeSlice())
		})
	}
	return cmp.Or(err, cpuset.LowerPriority(backgroundNiceness, threadIDs))
}

func requestShortTimeSlice() error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	attributes.Runtime = uint64(loopTimeSlice)
	return os.NewSyscallError("sched_setattr", unix.SchedSetAttr(0, attributes, 0))
}
