// Package cpuset parses lists of CPUs, and sets the CPUs and the priority of threads.
package cpuset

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
)

// maxCPUCount is the size of unix.CPUSet.
const maxCPUCount = 1024

// Parse parses a list such as "0-7,16,18".
func Parse(text string) ([]int, error) {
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

// GetOnline returns all CPUs of the machine.
func GetOnline() ([]int, error) {
	text, err := os.ReadFile("/sys/devices/system/cpu/online")
	if err != nil {
		return nil, err
	}
	return Parse(strings.TrimSpace(string(text)))
}

// GetAllowed returns the CPUs that the calling thread may use, in ascending order.
func GetAllowed() (cpus []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	for cpu := range maxCPUCount {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// Exclude restricts every thread of this process to the CPUs that it may use, except excluded.
func Exclude(excluded []int) error {
	var remaining unix.CPUSet
	if err := unix.SchedGetaffinity(0, &remaining); err != nil {
		return err
	}
	for _, cpu := range excluded {
		remaining.Clear(cpu)
	}
	if remaining.Count() == 0 {
		return errors.New("no CPU remains for this process")
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), remaining.Count()))
	return ForEachThread(nil, func(threadID int) error { return unix.SchedSetaffinity(threadID, &remaining) })
}

// LowerPriority adds niceness to every thread of this process, except those in excludedIDs, and sets their timeSlice.
func LowerPriority(niceness int, timeSlice time.Duration, excludedIDs []int) error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	attributes.Nice, attributes.Runtime = attributes.Nice+int32(niceness), uint64(timeSlice)
	return ForEachThread(excludedIDs, func(threadID int) error { return unix.SchedSetAttr(threadID, attributes, 0) })
}

// SetTimeSlice sets that of the calling thread. Kernels before 6.12 ignore it.
func SetTimeSlice(timeSlice time.Duration) error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	attributes.Runtime = uint64(timeSlice)
	return os.NewSyscallError("sched_setattr", unix.SchedSetAttr(0, attributes, 0))
}

// SetThreadCPUs restricts a thread of this process to cpus.
func SetThreadCPUs(threadID int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(threadID, &set))
}

// CopyThreadSettings gives a thread of this process the priority and the time slice of the current one, and cpus.
func CopyThreadSettings(threadID int, cpus []int) error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	return errors.Join(SetThreadCPUs(threadID, cpus), os.NewSyscallError("sched_setattr", unix.SchedSetAttr(threadID, attributes, 0)))
}

// ForEachThread changes a setting that a thread inherits from its creator. So it repeats until a
// pass finds no new thread.
func ForEachThread(excludedIDs []int, change func(threadID int) error) error {
	isChanged := map[string]bool{}
	for previousCount := -1; len(isChanged) != previousCount; {
		previousCount = len(isChanged)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			if err == nil && !slices.Contains(excludedIDs, id) {
				err = change(id)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("change thread %s: %w", thread.Name(), err)
			}
			isChanged[thread.Name()] = true
		}
	}
	return nil
}

// Format is the inverse of Parse.
func Format(cpus []int) string {
	texts := make([]string, len(cpus))
	for index, cpu := range cpus {
		texts[index] = strconv.Itoa(cpu)
	}
	return strings.Join(texts, ",")
}

// PinThread restricts the calling thread to cpus. The goroutine must be locked to its thread.
func PinThread(cpus ...int) error {
	var requested, granted unix.CPUSet
	for _, cpu := range cpus {
		requested.Set(cpu)
	}
	if err := errors.Join(unix.SchedSetaffinity(0, &requested), unix.SchedGetaffinity(0, &granted)); err != nil {
		return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
	}
	for _, cpu := range cpus {
		if !granted.IsSet(cpu) {
			return fmt.Errorf("pin to CPUs %v: CPU %d is not available", cpus, cpu)
		}
	}
	return nil
}
