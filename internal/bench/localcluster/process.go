package localcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// process is one run of a node.
type process struct {
	name    string
	logPath string
	command *exec.Cmd
	// exited is closed once the process has been reaped and command.ProcessState is set.
	exited chan struct{}
	// isExitExpected is set before the cluster sends a signal that ends the process.
	isExitExpected atomic.Bool
}

// startProcess runs node.Command with its output appended to logPath.
func startProcess(launcher *launcher, node Node, cpus []int, environment []string, logPath string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr, command.Env = log, log, environment
	if err := launcher.startCommand(command, cpus); err != nil {
		return nil, fmt.Errorf("start %s: %w", node.Name, err)
	}
	p := &process{name: node.Name, logPath: logPath, command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // ProcessState has the outcome.
		close(p.exited)
	}()
	return p, nil
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// sendSignal does nothing if the process has exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// stop sends signals, and SIGKILL if the process still runs after stopTimeout. It returns once
// the process has exited.
func (p *process) stop(signals ...syscall.Signal) {
	p.isExitExpected.Store(true)
	for _, signal := range signals {
		p.sendSignal(signal)
	}
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.sendSignal(syscall.SIGKILL)
		<-p.exited
	}
}

// getExitError describes an exited process, with the last line of its log.
func (p *process) getExitError() error {
	log, _ := os.ReadFile(p.logPath)
	log = bytes.TrimSpace(log)
	lastLine := log[bytes.LastIndexByte(log, '\n')+1:]
	return fmt.Errorf("%s ended (%s); the last line of %s is: %s", p.name, p.command.ProcessState, p.logPath, lastLine)
}

func (p *process) getCPUTime() time.Duration {
	// This is the ID that clock_getcpuclockid(3) computes.
	clockID := int32(^p.command.Process.Pid<<3 | 2)
	var elapsed unix.Timespec
	if p.isRunning() && unix.ClockGettime(clockID, &elapsed) == nil {
		return time.Duration(elapsed.Nano())
	}
	<-p.exited
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
}
