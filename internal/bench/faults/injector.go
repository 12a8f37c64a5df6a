// Package faults carries out the fault schedule of a workload.
package faults

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/driver"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// slowSyncDelay is what the action slow_disk adds to each fsync.
const slowSyncDelay = 500 * time.Millisecond

// Cluster is the part of localcluster.Cluster that faults need.
type Cluster interface {
	Nodes() []localcluster.Node
	Kill(name string) error
	Restart(ctx context.Context, name string) error
	Pause(name string) error
	Resume(name string) error
	SlowDown(ctx context.Context, name string, stoppedShare float64, duration time.Duration) error
	SetSyncDelay(ctx context.Context, name string, delay time.Duration) error
	Isolate(name string) error
	Heal(name string) error
	Wipe(name string) error
	SaveDisk(name string) error
	RestoreDisk(name string) error
}

// Injector applies the faults of Workload to Cluster.
type Injector struct {
	Cluster  Cluster
	Workload *workload.Workload
	// ListRanges returns the cluster's user ranges.
	ListRanges func(context.Context) ([]*zephyrv1.RangeStatus, error)
	Progress   io.Writer

	nodes map[string]*nodeState
}

// nodeState counts the faults that are in effect on a node. Faults may overlap, so a node
// restarts, resumes or reconnects when the last fault of that sort ends.
type nodeState struct {
	sync.Mutex
	killCount, pauseCount, isolationCount int
}

// Prepare must be called before the load starts. It copies the disks that may be rolled back.
func (i *Injector) Prepare() error {
	i.nodes = make(map[string]*nodeState)
	for _, node := range i.Cluster.Nodes() {
		i.nodes[node.Name] = &nodeState{}
		if slices.ContainsFunc(i.Workload.Faults, func(fault workload.Fault) bool {
			return fault.Action == workload.ActionRollback && getTargetRole(&fault) == node.Role
		}) {
			if err := i.Cluster.SaveDisk(node.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// Run injects the faults that fall in the measured interval, which starts at origin. It returns
// once all have ended. A fault that would outlast the interval ends with it, so that the written
// keys can be read back.
func (i *Injector) Run(ctx context.Context, origin time.Time) ([]report.FaultEvent, error) {
	var events []report.FaultEvent
	for _, fault := range i.Workload.Faults {
		if fault.At < i.Workload.Duration {
			events = append(events, report.FaultEvent{Fault: fault})
		}
	}
	slices.SortStableFunc(events, func(a, b report.FaultEvent) int { return cmp.Compare(a.At, b.At) })
	group, ctx := errgroup.WithContext(ctx)
	for index := range events {
		event, random := &events[index], rand.New(rand.NewPCG(i.Workload.Seed, uint64(index)))
		group.Go(func() error {
			if err := i.runFault(ctx, event, origin, random); err != nil {
				return fmt.Errorf("%s %s at %v s: %w", event.Action, event.Target, event.At, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(events, func(event report.FaultEvent) bool { return event.Nodes == nil }), err
}

func (i *Injector) runFault(ctx context.Context, event *report.FaultEvent, origin time.Time, random *rand.Rand) (err error) {
	if err := driver.SleepUntil(ctx, origin.Add(event.At.ToDuration())); err != nil {
		return err
	}
	if event.Nodes, err = i.resolveTarget(ctx, &event.Fault, random); err != nil {
		return err
	}
	for _, node := range i.Cluster.Nodes() {
		if event.Action == workload.ActionIsolate && slices.Contains(event.Nodes, node.Host) {
			event.Nodes = append(event.Nodes, node.Name) // A cache is cut off with the store whose process it shares.
		}
	}
	event.InjectedAt = workload.Seconds(time.Since(origin).Round(time.Millisecond).Seconds())
	end := i.Workload.Duration
	if event.For != nil {
		end = min(end, event.InjectedAt+*event.For)
	}
	names := strings.Join(event.Nodes, ", ")
	fmt.Fprintf(i.Progress, "fault: %s %s (%s)\n", event.Action, event.Target, names)
	var group errgroup.Group
	for _, name := range event.Nodes {
		group.Go(func() error {
			if event.Action == workload.ActionSlow {
				return i.Cluster.SlowDown(ctx, name, event.GetStoppedShare(), time.Until(origin.Add(end.ToDuration())))
			}
			if err := i.beginAction(ctx, event.Action, name); err != nil {
				return err
			}
			if err := driver.SleepUntil(ctx, origin.Add(end.ToDuration())); err != nil {
				return err
			}
			return i.endAction(ctx, event.Action, name)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(i.Progress, "fault ended: %s %s\n", event.Action, names)
	return nil
}

func (i *Injector) beginAction(ctx context.Context, action, name string) error {
	state := i.nodes[name]
	state.Lock()
	defer state.Unlock()
	switch action {
	case workload.ActionPause:
		if state.pauseCount++; state.killCount > 0 {
			return nil
		}
		return i.Cluster.Pause(name)
	case workload.ActionIsolate:
		state.isolationCount++
		return i.Cluster.Isolate(name)
	case workload.ActionSlowDisk:
		return i.Cluster.SetSyncDelay(ctx, name, slowSyncDelay)
	}
	state.killCount++
	switch action {
	case workload.ActionWipe:
		return i.Cluster.Wipe(name)
	case workload.ActionRollback:
		return i.Cluster.RestoreDisk(name)
	default:
		return i.Cluster.Kill(name)
	}
}

func (i *Injector) endAction(ctx context.Context, action, name string) error {
	state := i.nodes[name]
	state.Lock()
	defer state.Unlock()
	switch action {
	case workload.ActionPause:
		if state.pauseCount--; state.pauseCount > 0 || state.killCount > 0 {
			return nil
		}
		return i.Cluster.Resume(name)
	case workload.ActionIsolate:
		if state.isolationCount--; state.isolationCount > 0 {
			return nil
		}
		return i.Cluster.Heal(name)
	case workload.ActionSlowDisk:
		return i.Cluster.SetSyncDelay(ctx, name, 0)
	}
	if state.killCount--; state.killCount > 0 {
		return nil
	}
	if err := i.Cluster.Restart(ctx, name); err != nil || state.pauseCount == 0 {
		return err
	}
	return i.Cluster.Pause(name)
}
