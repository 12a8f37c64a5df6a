package bench

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/cgroup"
)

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
