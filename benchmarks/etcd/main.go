// Command etcd runs a workload of zephyr bench, with the same generator, checker and limits,
// against a local 3-member etcd with mutual TLS. docs/performance.md has the results.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/bench"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

var (
	binaryPath   = pflag.String("etcd-binary", "etcd", "the server executable `FILE`, of version 3.6 or later")
	etcdFlags    = pflag.StringArray("etcd-flag", nil, "pass `FLAG` to every member; may be repeated")
	serverCPUs   = pflag.String("server-cpus", "", "pin all members to the CPUs in `LIST`, and the generator to the rest")
	workloadPath = pflag.String("workload", "", "workload `FILE` (required)")
	keyScale     = pflag.Float64("key-scale", 1, "multiply every count of preloaded keys and accounts")
	rates        = pflag.Float64Slice("rates", []float64{10000}, "run once with each of these values of rate_ops, after one preload")
	findsMax     = pflag.Bool("find-max", false, "search from each rate for the highest one that meets the limits")
	clientCount  = pflag.Int("clients", 0, "override the workload's clients")
	warmup       = pflag.Duration("warmup", 10*time.Second, "warm-up of each run")
	duration     = pflag.Duration("duration", 30*time.Second, "measured interval of each run")
	timeout      = pflag.Duration("timeout", 5*time.Second, "time limit of one operation")
)

func main() {
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := runBenchmarks(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "etcd benchmark:", err)
		os.Exit(1)
	}
}

func runBenchmarks(ctx context.Context) (err error) {
	loads, err := loadWorkloads()
	if err != nil {
		return err
	}
	var cpus []int
	if *serverCPUs != "" {
		if cpus, err = cpuset.Parse(*serverCPUs); err != nil {
			return fmt.Errorf("--server-cpus: %w", err)
		}
	}
	members := &cluster{}
	defer func() { err = errors.Join(err, members.stop()) }()
	if err := members.start(*binaryPath, *etcdFlags, cpus); err != nil {
		return err
	}
	if err := cpuset.Exclude(cpus); err != nil {
		return err
	}
	for index, load := range loads {
		measurement, err := bench.Run(ctx, bench.Options{
			Workload: load, Limits: report.NamedLimits["machine"], FindMax: *findsMax, SkipPreload: index > 0,
			Target: target.Blocking(members.dial), GetTargetCPUTime: members.processes.GetCPUTime, ServerCoreCount: len(cpus),
			Share: keyspace.Share{Count: 1}, PreloadStreamCount: 4, Timeout: *timeout, Progress: os.Stderr,
		})
		if err := errors.Join(err, members.processes.GetExitError()); err != nil {
			return err
		}
		result := measurement.Summarize()
		if err := result.WriteText(os.Stdout); err != nil {
			return err
		}
		if result.ViolationCount > 0 || len(result.Failures) > 0 {
			return fmt.Errorf("the run at %v ops/s has %d violations and %d failures",
				load.Rate, result.ViolationCount, len(result.Failures))
		}
	}
	return nil
}

// loadWorkloads returns the workload of each rate, with the flags applied.
func loadWorkloads() (loads []*workload.Workload, err error) {
	if *workloadPath == "" {
		return nil, errors.New("--workload is required")
	}
	if !(*keyScale > 0) || *timeout <= 0 {
		return nil, fmt.Errorf("--key-scale is %v and --timeout is %v, expected positive values", *keyScale, *timeout)
	}
	for _, rate := range *rates {
		load, err := workload.Load(*workloadPath)
		if err != nil {
			return nil, err
		}
		if len(load.Faults) > 0 {
			return nil, fmt.Errorf("%s has faults, which need a Zephyr cluster", *workloadPath)
		}
		load.Rate, load.Warmup, load.Duration = rate, workload.Seconds(warmup.Seconds()), workload.Seconds(duration.Seconds())
		if *clientCount != 0 {
			load.ClientCount = *clientCount
		}
		load.ScaleKeys(*keyScale)
		if err := load.Validate(); err != nil {
			return nil, fmt.Errorf("workload with the flags applied: %w", err)
		}
		loads = append(loads, load)
	}
	return loads, nil
}
