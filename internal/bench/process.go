package bench

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/cgroup"
)

// maxCPUCount is the size of unix.CPUSet.
const maxCPUCount = 1024

// ParseCPUList parses a list such as "0-7,16,18".
func ParseCPUList(text string) ([]int, error) {
	var cpus []int
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isInterval := strings.Cut(part, "-")
		if !isInterval {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUCount {
			return nil, fmt.Errorf("%q is not a CPU number or an interval such as 0-11", part)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	slices.Sort(cpus)
	return slices.Compact(cpus), nil
}

// AvoidCPUs restricts every thread of this process to the CPUs that it may use, except excluded.
func AvoidCPUs(excluded []int) error {
	var remaining unix.CPUSet
	if err := unix.SchedGetaffinity(0, &remaining); err != nil {
		return err
	}
	for _, cpu := range excluded {
		remaining.Clear(cpu)
	}
	if remaining.Count() == 0 {
		return errors.New("the server CPUs leave no CPU for the load generator")
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), remaining.Count()))
	// A thread inherits the affinity of its creator, so repeat until a pass finds no new thread.
	isPinned := map[string]bool{}
	for previousCount := -1; len(isPinned) != previousCount; {
		previousCount = len(isPinned)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.SchedSetaffinity(id, &remaining)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin thread %s: %w", thread.Name(), err)
			}
			isPinned[thread.Name()] = true
		}
	}
	return nil
}

// getOwnCPUTime returns the CPU time that this process has used.
func getOwnCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Cannot fail for this clock.
	return time.Duration(used.Nano())
}

const (
	// ballastBytesPerOperation spaces collections about 8 seconds apart. A mark phase takes tens of
	// milliseconds at high rates, and must stay well under 1% of the time to stay out of the p99.
	ballastBytesPerOperation = 6 << 10
	// The ballast is at most the usable memory divided by ballastMemoryDivisor.
	ballastMemoryDivisor = 32
)

// newBallast returns an allocation that is never touched, so it takes no physical memory. While
// it is reachable the collector waits for that much garbage. Without it the live heap is a few
// megabytes at first, and a collection would delay the workers every few milliseconds.
func newBallast(operationsPerSecond float64) ([]byte, error) {
	usableBytes, err := cgroup.GetUsableMemory()
	if err != nil {
		return nil, err
	}
	return make([]byte, min(int64(operationsPerSecond*ballastBytesPerOperation), usableBytes/ballastMemoryDivisor)), nil
}
