package localcluster

import (
	"errors"
	"path/filepath"
	"syscall"
	"time"
)

// ProcessGroup runs a proxy, or the servers of another system, the way a Cluster runs its nodes: pinned, on
// reserved loopback ports, and never outliving this program. Its methods must not be called
// concurrently with Start or Stop.
type ProcessGroup struct {
	logDirectory string
	launcher     *launcher
	ports        portAllocator
	processes    []*process
}

// NewProcessGroup returns an empty group that is pinned to cpus, unless cpus is empty.
func NewProcessGroup(logDirectory string, cpus []int) (*ProcessGroup, error) {
	launcher, err := newLauncher(cpus, 0)
	if err != nil {
		return nil, err
	}
	return &ProcessGroup{logDirectory: logDirectory, launcher: launcher}, nil
}

// AllocateAddress returns a loopback address that nothing listens on.
func (g *ProcessGroup) AllocateAddress() (string, error) { return g.ports.allocate() }

// Start runs command with its output appended to NAME.log.
func (g *ProcessGroup) Start(name string, command, environment []string) error {
	started, err := startProcess(g.launcher, Node{Name: name, Command: command}, nil, environment, filepath.Join(g.logDirectory, name+".log"))
	if err == nil {
		g.processes = append(g.processes, started)
	}
	return err
}

// GetExitError describes the processes that have exited. It returns nil if all are running.
func (g *ProcessGroup) GetExitError() (err error) {
	for _, p := range g.processes {
		if !p.isRunning() {
			err = errors.Join(err, p.getExitError())
		}
	}
	return err
}

// GetCPUTime returns the CPU time of all processes together.
func (g *ProcessGroup) GetCPUTime() (total time.Duration) {
	for _, p := range g.processes {
		total += p.getCPUTime()
	}
	return total
}

// Stop kills all processes and waits for them.
func (g *ProcessGroup) Stop() error {
	for _, p := range g.processes {
		p.stop(syscall.SIGKILL)
	}
	g.ports.close()
	return g.launcher.close()
}
