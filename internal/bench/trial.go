package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/bench/driver"
	"github.com/zephyrline/zephyr/internal/bench/faults"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// runTrial runs one warm-up and one measured interval of load, with its faults.
func (b *benchmark) runTrial(ctx context.Context, load *workload.Workload) (*report.Measurement, error) {
	var injector *faults.Injector
	if len(load.Faults) > 0 {
		injector = &faults.Injector{Cluster: b.cluster.local, Workload: load, ListRanges: b.cluster.admin.ListRanges, Progress: b.Progress}
		if err := injector.Prepare(); err != nil {
			return nil, fmt.Errorf("prepare faults: %w", err)
		}
	}
	if b.cluster.monitor != nil {
		b.cluster.monitor.OpenConnections(ctx)
	}
	now, startAt := time.Now(), b.StartAt
	if startAt.IsZero() {
		startAt = now
	}
	// Adding to now keeps its monotonic reading.
	origin := now.Add(startAt.Sub(now) + load.Warmup.ToDuration())
	m := &report.Measurement{
		Workload: load, Limits: b.Limits, StartedAt: startAt.UTC(), PreloadSeconds: b.preloadDuration.Seconds(),
		GeneratorIndexes: []int{b.Share.Index}, GeneratorCount: b.Share.Count, Version: b.Version, Interface: b.Interface,
		ConnectedAt: b.connectedAt,
	}
	measureIncrease := func(readCounter func() float64, increase *float64) func() error {
		return func() error {
			if err := driver.SleepUntil(ctx, origin); err != nil {
				return err
			}
			before := readCounter()
			err := driver.SleepUntil(ctx, origin.Add(load.Duration.ToDuration()))
			*increase = readCounter() - before
			return err
		}
	}

	var group errgroup.Group
	var localCPUSeconds float64
	group.Go(measureIncrease(func() float64 { return cpuset.GetOwnCPUTime().Seconds() }, &m.ClientCPUSeconds))
	group.Go(measureIncrease(func() float64 { busy, _ := readMachineCPUSeconds(); return busy }, &m.BusyCPUSeconds))
	group.Go(measureIncrease(func() float64 { _, steal := readMachineCPUSeconds(); return steal }, &m.StealCPUSeconds))
	if b.cluster.getCPUTime != nil {
		group.Go(measureIncrease(func() float64 { return b.cluster.getCPUTime().Seconds() }, &localCPUSeconds))
	}
	if b.cluster.proxy != nil {
		group.Go(measureIncrease(func() float64 { return b.cluster.proxy.GetCPUTime().Seconds() }, &m.ProxyCPUSeconds))
		group.Go(func() error { return b.cluster.saveProxyMetrics(ctx, origin, &m.ProxyMetrics[0]) })
		group.Go(func() error {
			return b.cluster.saveProxyMetrics(ctx, origin.Add(load.Duration.ToDuration()), &m.ProxyMetrics[1])
		})
	}
	if counter, isCounter := b.cluster.target.(target.ByteCounter); isCounter {
		group.Go(measureIncrease(func() float64 { return float64(counter.GetSentBytes()) }, &m.HTTPSentBytes))
	}
	if b.cluster.monitor != nil {
		group.Go(func() (err error) {
			m.Server, err = b.cluster.monitor.Observe(ctx, load, origin)
			return err
		})
	}
	if injector != nil {
		group.Go(func() (err error) {
			if m.Faults, err = injector.Run(ctx, origin); err != nil {
				m.Failures = append(m.Failures, "fault "+err.Error())
			}
			return nil
		})
	}
	group.Go(func() (err error) {
		m.Traffic, err = b.driver.RunTrial(ctx, driver.Trial{Workload: load, Checker: b.checker, Check: &b.check, Origin: origin, RampUp: b.RampUp})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if m.Server != nil && m.Server.RangeCount < b.RangeCount {
		m.Failures = append(m.Failures, fmt.Sprintf(
			"the run ended with %d ranges, expected at least %d; raise the stores' --merge-delay", m.Server.RangeCount, b.RangeCount))
	}
	if m.Server == nil && b.cluster.getCPUTime != nil {
		m.Server = &report.Server{}
	}
	if m.Server != nil {
		// The kernel's figure also covers the last moments of the nodes that were killed.
		m.Server.CoreCount, m.Server.CPUSeconds = b.ServerCoreCount, cmp.Or(localCPUSeconds, m.Server.CPUSeconds)
	}
	return m, nil
}

const (
	// searchStep is the factor between rates until one has met the limits and one has not.
	searchStep = 1.5
	// searchPrecision ends the search when the two rates are this close.
	searchPrecision = 1.05
	maxTrialCount   = 14
)

// findMaxRate scales all rates of load until it has bracketed the highest that meets the limits.
// It returns the measurement at that rate, or at the lowest rate if none met them.
func findMaxRate(
	load *workload.Workload, progress io.Writer, runTrial func(*workload.Workload) (*report.Measurement, error),
) (*report.Measurement, error) {
	var best *report.Measurement
	var trials []report.Trial
	scale, highestMet, lowestMissed := 1.0, 0.0, math.Inf(1)
	for len(trials) < maxTrialCount && lowestMissed > highestMet*searchPrecision {
		measurement, err := runTrial(load.WithScaledRates(scale))
		if err != nil {
			return nil, err
		}
		result := measurement.Summarize()
		trial := report.Trial{OfferedRate: result.OfferedRate, Goodput: result.Goodput, LimitMisses: result.LimitMisses}
		trials = append(trials, trial)
		fmt.Fprintf(progress, "trial %d: %s\n", len(trials), trial)
		if result.MeetsLimits || highestMet == 0 {
			best = measurement
		}
		if result.MeetsLimits {
			highestMet = scale
		} else {
			lowestMissed = scale
		}
		switch {
		case highestMet == 0:
			scale /= searchStep
		case math.IsInf(lowestMissed, 1):
			scale *= searchStep
		default:
			scale = math.Sqrt(highestMet * lowestMissed)
		}
	}
	best.Trials = trials
	return best, nil
}
