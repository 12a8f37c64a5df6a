package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// Kill ends the named node with SIGKILL, and returns once it has exited. Like all faults but partitions, it acts
// on every node of the process.
func (c *Cluster) Kill(name string) error {
	m, err := c.copyMember(name)
	if err == nil {
		m.process.stop(syscall.SIGKILL)
	}
	return err
}

// Terminate shuts the named node down gracefully. It returns an error unless the exit status is 0.
func (c *Cluster) Terminate(name string) error {
	m, err := c.copyMember(name)
	if err != nil {
		return err
	}
	if m.process.stop(syscall.SIGTERM, syscall.SIGCONT); !m.process.command.ProcessState.Success() {
		return m.process.getExitError()
	}
	return nil
}

// Restart starts the named node again, after killing it if it runs. It returns once the node
// listens, because readiness can depend on nodes that are still down: see WaitUntilReady. The
// node's partitions take effect again at that point.
func (c *Cluster) Restart(ctx context.Context, name string) error {
	var members []*member
	if err := c.useMember(name, func(m *member) error {
		m.process.stop(syscall.SIGKILL)
		if err := c.launchProcess(m); err != nil {
			return err
		}
		members = c.listProcessMembers(m)
		return c.writeManifest()
	}); err != nil {
		return err
	}
	for _, m := range members {
		if err := c.waitUntilOK(ctx, m.Name, adminclient.HealthPath); err != nil {
			return err
		}
		if err := c.useMember(m.Name, c.sendPartition); err != nil {
			return err
		}
	}
	return nil
}

// Pause stops the named node with SIGSTOP.
func (c *Cluster) Pause(name string) error { return c.setPaused(name, true, syscall.SIGSTOP) }

// Resume undoes Pause.
func (c *Cluster) Resume(name string) error { return c.setPaused(name, false, syscall.SIGCONT) }

func (c *Cluster) setPaused(name string, isPaused bool, signal syscall.Signal) error {
	return c.useMember(name, func(target *member) (err error) {
		target.process.sendSignal(signal)
		for _, m := range c.listProcessMembers(target) {
			// The request holds the mutex until the node has answered, which would prolong the pauses of the others.
			if m.isPaused = isPaused; m.hasUnsentPartition {
				err = errors.Join(err, c.sendPartition(m))
			}
		}
		return err
	})
}

// SlowDown stops the named node for stoppedShare of every 10 ms, and returns after duration or when ctx ends.
func (c *Cluster) SlowDown(ctx context.Context, name string, stoppedShare float64, duration time.Duration) (err error) {
	const period = 10 * time.Millisecond
	stopTime := time.Duration(stoppedShare * float64(period))
	runTime := period - stopTime
	signalAndSleep := func(signal syscall.Signal, delay time.Duration) error {
		m, err := c.copyMember(name)
		if err == nil && !m.isPaused {
			m.process.sendSignal(signal)
		}
		// time.Sleep can take 1 ms longer than delay.
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(delay))), nil)
		return err
	}
	for end := time.Now().Add(duration); err == nil && time.Now().Before(end); {
		err = errors.Join(signalAndSleep(syscall.SIGSTOP, stopTime), signalAndSleep(syscall.SIGCONT, runTime), ctx.Err())
	}
	return err
}

// SetSyncDelay adds delay to each fsync of the named store or witness, until it restarts.
func (c *Cluster) SetSyncDelay(ctx context.Context, name string, delay time.Duration) error {
	m, err := c.copyMember(name)
	if err != nil {
		return err
	}
	return c.sendRequest(ctx, http.MethodPut, m.Node, adminclient.SyncDelayPath+"?delay="+delay.String(), nil)
}

// Isolate drops all native traffic to and from the named node.
func (c *Cluster) Isolate(name string) error {
	return c.changePartition(name, func(partition *transport.Partition) {
		*partition = transport.Partition{DropInbound: []string{transport.AllPeers}, DropOutbound: []string{transport.AllPeers}}
	})
}

// Partition drops what the node named from sends to the node named to. The other direction works.
func (c *Cluster) Partition(from, to string) error {
	receiver, err := c.copyMember(to)
	if err != nil {
		return err
	}
	return c.changePartition(from, func(partition *transport.Partition) {
		partition.DropOutbound = append(partition.DropOutbound, receiver.Address)
	})
}

// Heal undoes every Isolate and Partition that names the node.
func (c *Cluster) Heal(name string) error {
	return c.useMember(name, func(healed *member) error {
		healed.partition = transport.Partition{}
		err := c.sendPartition(healed)
		for _, m := range c.members {
			if slices.Contains(m.partition.DropOutbound, healed.Address) {
				m.partition.DropOutbound = slices.DeleteFunc(m.partition.DropOutbound,
					func(address string) bool { return address == healed.Address })
				err = errors.Join(err, c.sendPartition(m))
			}
		}
		return err
	})
}

func (c *Cluster) changePartition(name string, change func(*transport.Partition)) error {
	if !c.options.EnableFaults {
		return errors.New("a partition needs Options.EnableFaults")
	}
	return c.useMember(name, func(m *member) error {
		change(&m.partition)
		return c.sendPartition(m)
	})
}

// sendPartition gives m its rules. A node that is down or paused gets them when it returns.
func (c *Cluster) sendPartition(m *member) error {
	if m.hasUnsentPartition = m.isPaused; !c.options.EnableFaults || m.isPaused || !m.process.isRunning() {
		return nil
	}
	body, err := json.Marshal(m.partition)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	err = c.sendRequest(ctx, http.MethodPut, m.Node, adminclient.PartitionPath, bytes.NewReader(body))
	// A node that refuses connections is being killed or restarted by a concurrent call.
	if err != nil && !errors.Is(err, syscall.ECONNREFUSED) && !m.process.isExitExpected.Load() {
		return fmt.Errorf("set the partitions of %s: %w", m.Name, err)
	}
	return nil
}
