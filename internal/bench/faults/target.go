package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/driver"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/monitor"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

const (
	// An earlier fault can leave a range without a leader, or the controller unreachable.
	resolveTimeout    = 15 * time.Second
	resolveRetryDelay = 100 * time.Millisecond
)

// getTargetRole returns the role of the nodes that fault affects.
func getTargetRole(fault *workload.Fault) string {
	switch selector, argument := fault.ParseTarget(); selector {
	case workload.SelectorAny, workload.SelectorAll:
		return argument
	case workload.SelectorCache:
		return localcluster.RoleCache
	case workload.SelectorWitness:
		return localcluster.RoleWitness
	default:
		return localcluster.RoleStore
	}
}

// resolveTarget returns the names of the nodes that fault affects now.
func (i *Injector) resolveTarget(ctx context.Context, fault *workload.Fault, random *rand.Rand) ([]string, error) {
	deadline := time.Now().Add(resolveTimeout)
	for {
		names, err := i.findCandidates(ctx, fault)
		if err == nil {
			if selector, _ := fault.ParseTarget(); selector == workload.SelectorAll {
				return names, nil
			}
			return []string{names[random.IntN(len(names))]}, nil
		}
		if time.Now().After(deadline) || driver.SleepUntil(ctx, time.Now().Add(resolveRetryDelay)) != nil {
			return nil, fmt.Errorf("find the target: %w", err)
		}
	}
}

// findCandidates returns at least one node that matches the target of fault.
func (i *Injector) findCandidates(ctx context.Context, fault *workload.Fault) ([]string, error) {
	selector, argument := fault.ParseTarget()
	var busiest *zephyrv1.RangeStatus
	if selector != workload.SelectorAny && selector != workload.SelectorAll {
		ranges, err := i.ListRanges(ctx)
		if err != nil {
			return nil, err
		}
		if ranges = monitor.FilterRanges(ranges, i.Workload.FindTenant(argument)); len(ranges) == 0 {
			return nil, fmt.Errorf("no range holds class %s", argument)
		}
		busiest = slices.MaxFunc(ranges, func(a, b *zephyrv1.RangeStatus) int {
			return cmp.Compare(a.ReadsPerSecond+a.WritesPerSecond, b.ReadsPerSecond+b.WritesPerSecond)
		})
	}
	var names []string
	for _, node := range i.Cluster.Nodes() {
		if node.Role == getTargetRole(fault) && isSelected(selector, &node, busiest) {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil, errors.New("no node matches")
	}
	return names, nil
}

func isSelected(selector string, node *localcluster.Node, busiest *zephyrv1.RangeStatus) bool {
	switch selector {
	case workload.SelectorLeader:
		return node.Name == busiest.Leader
	case workload.SelectorFollower:
		return busiest.Leader != "" && node.Name != busiest.Leader && slices.Contains(busiest.Voters, node.Name)
	case workload.SelectorWitness:
		return slices.Contains(busiest.Witnesses, node.Name)
	case workload.SelectorCache:
		return node.Cell == int(busiest.Cell)
	default:
		return true
	}
}
