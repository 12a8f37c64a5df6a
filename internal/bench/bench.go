// Package bench runs a workload against a cluster: preload, warm-up, measurement with faults, and
// read-back. benchmarks/README.md describes what it measures and checks.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/checker"
	"github.com/zephyrline/zephyr/internal/bench/driver"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// markerLeadTime is how long before a common start time the generators stop reading the cluster's
// markers and begin to write them.
const markerLeadTime = time.Second

// Options configures a benchmark.
type Options struct {
	Workload *workload.Workload
	Limits   report.Limits
	// FindMax searches for the highest rate that meets Limits.
	FindMax bool

	// Exactly one of Local, Endpoints and Target names the system under test.
	Local *localcluster.Options
	// TemplateDirectory, if set, is copied to the local cluster's directory before it starts.
	TemplateDirectory string
	// Endpoints are the HTTP addresses of caches. An empty CertificateDirectory means plaintext.
	Endpoints            []string
	CertificateDirectory string
	Target               target.Target
	// Interface is a key of target.Interfaces, for Local and Endpoints. The default is native,
	// which the preload always uses.
	Interface string
	// UsesProxy sends the measured load through a "zephyr proxy" that the generator starts beside itself.
	UsesProxy bool
	// GetTargetCPUTime, if set, returns the CPU time that the servers of Target have used.
	GetTargetCPUTime func() time.Duration
	// ServerCoreCount is the number of cores that the servers may use, or 0 if unknown.
	ServerCoreCount int

	// RangeCount, unless 0, is the number of ranges over which the preloaded keys are spread.
	RangeCount int
	// Version names this build in the result.
	Version string

	// PreloadOnly ends the benchmark after the preload, without a measurement.
	PreloadOnly  bool
	SkipPreload  bool
	SkipReadBack bool

	// Share is this generator's part of the run. With several generators, StartAt is the common
	// start of the warm-up. The zero time means as soon as possible.
	Share   keyspace.Share
	StartAt time.Time
	// RateWeight is that of driver.Config.
	RateWeight float64
	// ImportsPreload loads the keys as "zephyr import" does, instead of by puts.
	ImportsPreload bool
	// ThreadCount, PreloadStreamCount and Timeout are those of driver.Config.
	ThreadCount, PreloadStreamCount int
	Timeout                         time.Duration
	// RampUp is that of driver.Trial. It is at most the warm-up.
	RampUp time.Duration
	// SettleTimeout bounds the wait for compactions and moves after the preload.
	SettleTimeout time.Duration
	// Progress must be safe for concurrent use.
	Progress io.Writer
}

// benchmark is the state that the phases and trials of a run share.
type benchmark struct {
	*Options
	cluster cluster
	dataset keyspace.Dataset
	driver  *driver.Driver
	checker *checker.Checker

	preloadDuration time.Duration
	connectedAt     time.Time
	// check counts the checked answers of all trials.
	check report.Check
}

// Run runs the benchmark. Wrong answers and missed limits are part of the measurement, not
// errors. With PreloadOnly the measurement is nil.
func Run(ctx context.Context, options Options) (measurement *report.Measurement, err error) {
	b := &benchmark{Options: &options}
	if b.Target == nil {
		b.Interface = cmp.Or(b.Interface, "native")
	}
	if b.dataset, err = b.Workload.NewDataset(); err != nil {
		return nil, err
	}
	rate := b.Workload.GetTotalRate() / float64(b.Share.Count)
	if b.PreloadOnly {
		rate = 0
	}
	if err := TuneHeap(rate, b.Interface == "native"); err != nil {
		return nil, err
	}
	defer func() {
		b.disconnect()
		err = errors.Join(err, b.cluster.close())
	}()
	if err := b.cluster.open(ctx, b.Options); err != nil {
		return nil, err
	}
	if !b.SkipPreload {
		if err := b.preload(ctx); err != nil || b.PreloadOnly {
			return nil, err
		}
	} else if b.RangeCount > 0 {
		if err := b.splitKeySpace(ctx); err != nil {
			return nil, err
		}
		if err := b.waitUntilSettled(ctx); err != nil {
			return nil, err
		}
	}
	if err := b.connect(ctx, b.cluster.target); err != nil {
		return nil, err
	}
	if b.Local != nil && len(b.Local.ServerCPUs) > 0 && target.IsAsynchronous(b.cluster.target) {
		if err := reserveTrialHeap(b.Workload); err != nil {
			return nil, err
		}
		if err := b.driver.PinWorkers(); err != nil {
			return nil, fmt.Errorf("pin the generator's loops: %w", err)
		}
	}
	if err := b.prepareChecker(ctx); err != nil {
		return nil, err
	}
	if b.FindMax {
		measurement, err = findMaxRate(b.Workload, b.Progress, func(load *workload.Workload) (*report.Measurement, error) {
			return b.runTrial(ctx, load)
		})
	} else {
		measurement, err = b.runTrial(ctx, b.Workload)
	}
	if err != nil {
		return nil, err
	}
	b.finishChecking(ctx, measurement)
	return measurement, context.Cause(ctx)
}

func (b *benchmark) connect(ctx context.Context, system target.Target) (err error) {
	b.driver, err = driver.New(ctx, driver.Config{
		Target: system, Workload: b.Workload, Dataset: b.dataset, Share: b.Share, RateWeight: b.RateWeight,
		ThreadCount: b.ThreadCount, PreloadStreamCount: b.PreloadStreamCount, Timeout: b.Timeout, Progress: b.Progress,
	})
	b.connectedAt = time.Now()
	return err
}

func (b *benchmark) disconnect() {
	if b.driver != nil {
		b.driver.Close()
		b.driver = nil
	}
}

func (b *benchmark) preload(ctx context.Context) error {
	if !b.StartAt.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, b.StartAt.Add(-markerLeadTime), errors.New("not finished by the start time"))
		defer cancel()
	}
	if err := b.connect(ctx, b.cluster.preloadTarget); err != nil {
		return err
	}
	if err := b.splitKeySpace(ctx); err != nil {
		return err
	}
	startedAt := time.Now()
	if err := b.driver.Preload(ctx, b.cluster.importClients); err != nil {
		return err
	}
	b.preloadDuration = time.Since(startedAt)
	b.disconnect()
	if err := b.waitUntilSettled(ctx); err != nil {
		return err
	}
	if b.cluster.local == nil || b.PreloadOnly {
		return nil
	}
	if err := b.cluster.emptyCaches(ctx); err != nil {
		return fmt.Errorf("restart the caches: %w", err)
	}
	return b.waitUntilSettled(ctx)
}

// splitKeySpace acts only in generator 0, which has the admin client. The others wait until it has
// begun its preload.
func (b *benchmark) splitKeySpace(ctx context.Context) (err error) {
	switch admin := b.cluster.admin; {
	case admin == nil:
	case b.RangeCount > 0:
		err = admin.SplitDataset(ctx, b.dataset, b.RangeCount, b.Progress)
	default:
		err = admin.ScatterDataset(ctx, b.dataset, b.Progress)
	}
	if err != nil {
		return fmt.Errorf("split the key space: %w", err)
	}
	return nil
}

func (b *benchmark) waitUntilSettled(ctx context.Context) error {
	if b.cluster.monitor == nil || b.Share.Count > 1 || !b.StartAt.IsZero() {
		return nil
	}
	return b.cluster.monitor.WaitUntilSettled(ctx, b.SettleTimeout, b.Progress)
}

// prepareChecker waits for the whole preload, and finds out what else the cluster may hold.
func (b *benchmark) prepareChecker(ctx context.Context) error {
	for {
		isPreloaded, err := b.driver.IsPreloaded()
		if err != nil {
			return err
		}
		if isPreloaded {
			break
		}
		if time.Until(b.StartAt) < 2*markerLeadTime {
			return errors.New("the cluster does not hold the complete preload of this workload, seed and key scale")
		}
		if err := driver.SleepUntil(ctx, time.Now().Add(markerLeadTime)); err != nil {
			return err
		}
	}
	isDirty, err := b.driver.IsDirty(b.StartAt)
	if err != nil {
		return err
	}
	if isDirty {
		fmt.Fprintln(b.Progress, "an earlier run wrote to this cluster, so some keys are checked only from their first write on")
	}
	// Only puts restore the preloaded values, because an import skips existing keys.
	hasRestoredPreload := !b.SkipPreload && !b.ImportsPreload && b.Share.Count == 1
	b.checker = checker.New(checker.Config{
		Dataset: b.dataset, Share: b.Share,
		HasResidualKeys: isDirty, IsPreloadModified: isDirty && !hasRestoredPreload,
		OnViolation: func(description string) { fmt.Fprintf(b.Progress, "VIOLATION %s\n", description) },
	})
	if !b.StartAt.IsZero() {
		// A late generator catches up in the warm-up.
		if startDelay := time.Since(b.StartAt); startDelay > b.Workload.Warmup.ToDuration()/2 {
			return fmt.Errorf("the generator was ready %v after the start time, which is over half of the warm-up", startDelay.Round(time.Millisecond))
		}
		if err := driver.SleepUntil(ctx, b.StartAt.Add(-markerLeadTime/2)); err != nil {
			return err
		}
	}
	if isDirty {
		b.driver.ReseedWorkers()
		return b.driver.MarkDirty(time.Time{})
	}
	return b.driver.MarkDirty(b.StartAt)
}

// finishChecking reads the keys back, and adds the outcome of all trials' checks to measurement.
func (b *benchmark) finishChecking(ctx context.Context, measurement *report.Measurement) {
	measurement.Check = b.check
	check := &measurement.Check
	if !b.SkipReadBack {
		var err error
		if check.ReadBackKeyCount, err = b.driver.ReadBack(ctx, b.checker); err != nil {
			measurement.Failures = append(measurement.Failures, err.Error())
		}
	}
	check.OperationCount += check.ReadBackKeyCount
	check.AddedKeyCount = b.checker.CountAddedKeys()
	check.ViolationCounts, check.ViolationExamples = b.checker.GetViolations()
	measurement.Failures = append(measurement.Failures, b.cluster.getCrashes()...)
}
