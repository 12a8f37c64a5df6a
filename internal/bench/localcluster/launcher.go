package localcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/cgroup"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
)

// launcher starts all processes from one dedicated thread, for two reasons. A child inherits the
// CPU affinity of the thread that forks it, so it is pinned before its runtime counts the CPUs.
// And the kernel sends the parent-death signal when that thread ends, so no node outlives the
// program, however it ends.
type launcher struct {
	cpus []int
	// group is nil without a memory limit.
	group *cgroup.Group
	tasks chan func()
}

func newLauncher(cpus []int, memoryLimitBytes int64) (*launcher, error) {
	l := &launcher{cpus: cpus, tasks: make(chan func())}
	if memoryLimitBytes > 0 {
		var err error
		if l.group, err = cgroup.Create(memoryLimitBytes); err != nil {
			return nil, fmt.Errorf("limit the servers' memory to %d bytes: %w", memoryLimitBytes, err)
		}
	}
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		for task := range l.tasks {
			task()
		}
	}()
	return l, nil
}

// startCommand starts command on cpus, or on all of the launcher's if cpus is nil.
func (l *launcher) startCommand(command *exec.Cmd, cpus []int) error {
	if cpus == nil {
		cpus = l.cpus
	}
	// In its own process group a node does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	result := make(chan error)
	l.tasks <- func() { result <- runPinned(cpus, command.Start) }
	err := <-result
	if err == nil && l.group != nil {
		err = l.group.AddProcess(command.Process.Pid)
	}
	if err != nil && command.Process != nil {
		return errors.Join(err, command.Process.Kill(), command.Wait())
	}
	return err
}

// close requires that all processes have exited.
func (l *launcher) close() error {
	close(l.tasks)
	if l.group == nil {
		return nil
	}
	return l.group.Remove()
}

// runPinned calls run while the calling thread is pinned to cpus, unless cpus is empty.
func runPinned(cpus []int, run func() error) (err error) {
	if len(cpus) == 0 {
		return run()
	}
	var original unix.CPUSet
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unix.SchedSetaffinity(0, &original)) }()
	if err := cpuset.PinThread(cpus...); err != nil {
		return err
	}
	return run()
}
