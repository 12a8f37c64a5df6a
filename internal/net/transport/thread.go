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

// DedicateThreads gives each loop a thread of its own, and lowers the priority of the process's other
// threads. If the process has one CPU for each loop, it also pins the loops. A process calls it at most
// once, and not on a loop. After an error the loops still work, with a longer tail latency.
//
// A loop preempts workers, compactions and the garbage collector by its priority and short time slice.
// That gives it no advantage over another loop, behind which the kernel often queues it for a whole
// iteration while some CPU is idle. Fewer loops than CPUs stay unpinned, because other processes would
// choose the same CPUs. journal/scheduling.md has the measurements.
func DedicateThreads(loops []*Loop) error {
	cpus, err := cpuset.GetAllowed()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(loops)) // Such a loop keeps its processor while it waits.
	threadIDs := make([]int, len(loops))
	for index, loop := range loops {
		loop.Run(func() {
			runtime.LockOSThread() // never unlocked, so the thread ends with the loop
			loop.poller.hasOwnThread, threadIDs[index] = true, unix.Gettid()
			if len(cpus) == len(loops) {
				err = cmp.Or(err, cpuset.PinThread(cpus[index]))
			}
			err = cmp.Or(err, requestShortTimeSlice())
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
