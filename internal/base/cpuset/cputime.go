package cpuset

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetOwnCPUTime returns the CPU time that this process has used.
func GetOwnCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // It fails only for an unknown clock.
	return time.Duration(used.Nano())
}
