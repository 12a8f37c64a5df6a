package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/bench"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// localBenchFlags are the flags that need --local.
var localBenchFlags = []string{
	"cells", "stores", "witnesses", "caches", "server-cpus", "server-memory", "no-load-splits",
	"cache-entries", "dir", "from-dir", "server-binary", "node-flag",
}

// benchFlags holds the flags that need parsing or override the workload file.
type benchFlags struct {
	options bench.Options
	local   localcluster.Options
	output  benchOutput

	workloadPath, faultsPath, profilePath string
	limitsName, startAt                   string
	rate, rateScale, keyScale             float64
	seed                                  uint64
	warmup, duration                      time.Duration
	clientCount                           int
	isLocal                               bool
	nodeFlags                             []string
}

func newBenchCommand() *cobra.Command {
	f := &benchFlags{}
	command := &cobra.Command{
		Use:   "bench --workload FILE (--local | --endpoint HOST:PORT)",
		Short: "Run a workload and check every answer",
		Long: `Preload a cluster, offer it a workload in an open loop, and check every answer.

Progress goes to standard error. The exit code is 1 if an answer was wrong or the run could not
be completed; missing the latency limits is not an error. With --endpoint, the benchmark
overwrites and deletes keys in the workload's buckets, and writes to the bucket zephyr-bench.`,
		Example: `  zephyr bench --local --workload workloads/main.json --key-scale 0.01 --rate 20000 --warmup 5s --duration 20s
  zephyr bench --local --workload workloads/main.json --server-cpus 0-11 --warmup 10s --duration 30s --find-max`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	f.addWorkloadFlags(command)
	f.addClusterFlags(command)
	f.addGeneratorFlags(command)
	f.output.addFlags(command)
	command.AddCommand(newBenchMergeCommand())
	return command
}

func (f *benchFlags) addWorkloadFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.workloadPath, "workload", "", "workload `FILE` (required)")
	flags.StringVar(&f.faultsPath, "faults", "", "override the workload's faults with the JSON array in `FILE`")
	flags.Float64Var(&f.rate, "rate", 0, "override the workload's rate_ops")
	flags.Float64Var(&f.rateScale, "rate-scale", 1, "multiply every rate")
	flags.Float64Var(&f.keyScale, "key-scale", 1, "multiply every count of preloaded keys and accounts")
	flags.Uint64Var(&f.seed, "seed", 0, "override the workload's seed")
	flags.DurationVar(&f.warmup, "warmup", 0, "override the workload's warmup_s")
	flags.DurationVar(&f.options.RampUp, "ramp-up", 0, "raise the rate linearly in this first part of the warm-up")
	flags.DurationVar(&f.duration, "duration", 0, "override the workload's duration_s")
	flags.Var((*positiveCount)(&f.clientCount), "clients", "override the workload's clients, of all generators together")
	flags.BoolVar(&f.options.FindMax, "find-max", false, "search for the highest rate that meets the limits")
	flags.StringVar(&f.limitsName, "limits", "machine", "latency limits: machine, fleet for machines 2 ms apart, or loaded-fleet")
	flags.DurationVar(&f.options.Timeout, "timeout", 5*time.Second, "time limit of one operation, retries included")
	f.options.PreloadStreamCount = 4
	flags.Var((*positiveCount)(&f.options.PreloadStreamCount), "preload-streams",
		"ascending key sequences that each generator preloads at once")
	flags.DurationVar(&f.options.SettleTimeout, "settle-timeout", 2*time.Minute, "longest wait for compactions and moves after the preload")
	flags.BoolVar(&f.options.ImportsPreload, "import", false, "preload by import, with the times and versions of an old store")
	flags.BoolVar(&f.options.PreloadOnly, "preload-only", false, "stop after the preload")
	flags.BoolVar(&f.options.SkipPreload, "skip-preload", false, "use the keys of an earlier --preload-only")
	flags.BoolVar(&f.options.SkipReadBack, "skip-read-back", false, "do not read the written keys back at the end")
	command.MarkFlagsOneRequired("workload")
	command.MarkFlagsMutuallyExclusive("preload-only", "skip-preload")
}

func (f *benchFlags) addClusterFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.options.Endpoints, "endpoint", nil, "`HOST:PORT` of a cache's HTTP port; may be repeated")
	flags.StringVar(&f.options.CertificateDirectory, "certs-dir", "", "use TLS with the client and admin certificates in `DIR`")
	flags.Var((*positiveCount)(&f.options.ServerCoreCount), "server-cores", "cores of the cluster at --endpoint, for the figures per core")

	flags.Var((*positiveCount)(&f.options.RangeCount), "ranges", "spread the preloaded keys evenly over this many ranges")

	flags.BoolVar(&f.isLocal, "local", false, "start a cluster on this machine, with TLS")
	addClusterSizeFlags(command, &f.local)
	flags.Var((*cpuList)(&f.local.ServerCPUs), "server-cpus", "pin all nodes to the CPUs in `LIST`, such as 0-11, and the generator to the rest")
	flags.Var((*byteSize)(&f.local.ServerMemoryBytes), "server-memory", "cap all nodes together, page cache included")
	flags.BoolVar(&f.local.DisableLoadSplits, "no-load-splits", false, "split ranges only by size")
	flags.Int64Var(&f.local.CacheEntries, "cache-entries", 0,
		"entries of all caches together; -1 turns caching off (default: half the preloaded keys)")
	flags.StringVar(&f.local.Directory, "dir", "", "keep the cluster's data and logs in `DIR` (default: a temporary directory)")
	flags.StringVar(&f.options.TemplateDirectory, "from-dir", "", "start from a copy of `DIR`, the --dir of a --preload-only run")
	flags.StringVar(&f.local.Binary, "server-binary", "", "run the nodes from this executable `FILE` (default: this one)")
	flags.StringArrayVar(&f.nodeFlags, "node-flag", nil,
		"pass `ROLE:FLAG` to the nodes of a role, such as cache:--threads=4; may be repeated")

	command.MarkFlagsOneRequired("local", "endpoint")
	for _, name := range append([]string{"local"}, localBenchFlags...) {
		command.MarkFlagsMutuallyExclusive("endpoint", name)
	}
	command.MarkFlagsMutuallyExclusive("local", "certs-dir")
	command.MarkFlagsMutuallyExclusive("local", "server-cores")
	command.MarkFlagsMutuallyExclusive("from-dir", "preload-only")
}

func (f *benchFlags) addGeneratorFlags(command *cobra.Command) {
	flags := command.Flags()
	f.options.Share.Count = 1
	flags.StringVar(&f.options.Interface, "interface", "native",
		"send the load through native (the Go client's asynchronous core), client, grpc, json or json-h2")
	flags.BoolVar(&f.options.UsesProxy, "proxy", false, "start a proxy on the generator's CPUs, and send the load through it; TLS needs the proxy certificate")
	flags.Var((*positiveCount)(&f.options.ThreadCount), "threads", "event loops of the generator (default: nine tenths of its CPUs for native, otherwise three quarters)")
	flags.Var((*positiveCount)(&f.options.Share.Count), "generator-count", "number of generator processes that share the run")
	flags.IntVar(&f.options.Share.Index, "generator-index", 0, "index of this generator, from 0")
	flags.Float64Var(&f.options.RateWeight, "generator-weight", 1, "multiply this generator's share of the rate; the weights of a run must average 1")
	flags.StringVar(&f.startAt, "start-at", "", "start the warm-up at `TIME`, in RFC 3339 or Unix seconds")
	flags.StringVar(&f.profilePath, "cpu-profile", "", "write a CPU profile of the generator to `FILE`")
	command.MarkFlagsMutuallyExclusive("local", "generator-count")
	command.MarkFlagsMutuallyExclusive("find-max", "start-at")
}

func (f *benchFlags) run(command *cobra.Command) (err error) {
	if f.options.Workload, err = f.loadWorkload(command); err != nil {
		return usageError{err}
	}
	if err := errors.Join(f.parseRunFlags(), f.parseLocalFlags(), f.output.checkPaths()); err != nil {
		return usageError{err}
	}
	if f.profilePath != "" {
		file, err := os.Create(f.profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	f.options.Progress, f.options.Version = command.ErrOrStderr(), getVersion().Version
	measurement, err := bench.Run(command.Context(), f.options)
	if measurement != nil {
		err = errors.Join(err, f.output.write(command, measurement))
	}
	return err
}

// loadWorkload reads the workload file and applies the flags that override it.
func (f *benchFlags) loadWorkload(command *cobra.Command) (*workload.Workload, error) {
	load, err := workload.Load(f.workloadPath)
	if err != nil {
		return nil, err
	}
	isSet := command.Flags().Changed
	isPositive := func(value float64) bool { return value > 0 && !math.IsInf(value, 1) }
	if !isPositive(f.rateScale) || !isPositive(f.keyScale) {
		return nil, fmt.Errorf("--rate-scale is %v and --key-scale is %v, expected positive numbers", f.rateScale, f.keyScale)
	}
	if isSet("faults") {
		if load.Faults, err = workload.LoadFaults(f.faultsPath); err != nil {
			return nil, err
		}
	}
	if isSet("rate") {
		load.Rate = f.rate
	}
	if isSet("seed") {
		load.Seed = f.seed
	}
	if isSet("warmup") {
		load.Warmup = workload.Seconds(f.warmup.Seconds())
	}
	if isSet("duration") {
		load.Duration = workload.Seconds(f.duration.Seconds())
	}
	if isSet("clients") {
		load.ClientCount = f.clientCount
	}
	load.ScaleKeys(f.keyScale)
	load = load.WithScaledRates(f.rateScale)
	if err := load.Validate(); err != nil {
		return nil, fmt.Errorf("workload with the flags applied: %w", err)
	}
	return load, nil
}

func (f *benchFlags) parseRunFlags() (err error) {
	options := &f.options
	if seconds, parseErr := strconv.ParseInt(f.startAt, 10, 64); parseErr == nil {
		options.StartAt = time.Unix(seconds, 0)
	} else if f.startAt != "" {
		if options.StartAt, err = time.Parse(time.RFC3339, f.startAt); err != nil {
			return fmt.Errorf("--start-at is %q, expected RFC 3339 or Unix seconds", f.startAt)
		}
	}
	var hasLimits bool
	options.Limits, hasLimits = report.NamedLimits[f.limitsName]
	hasFaults := len(options.Workload.Faults) > 0 && !options.PreloadOnly
	switch share := options.Share; {
	case !hasLimits:
		return fmt.Errorf("--limits is %q, expected machine, fleet or loaded-fleet", f.limitsName)
	case target.Interfaces[options.Interface] == nil:
		return fmt.Errorf("--interface is %q, expected native, client, grpc, json or json-h2", options.Interface)
	case options.Timeout <= 0:
		return fmt.Errorf("--timeout is %v, expected a positive duration", options.Timeout)
	case options.RampUp < 0 || options.RampUp > options.Workload.Warmup.ToDuration():
		return fmt.Errorf("--ramp-up is %v, expected 0 to the warm-up of %v", options.RampUp, options.Workload.Warmup.ToDuration())
	case int64(options.RangeCount) > options.Workload.CountPreloadedKeys():
		return fmt.Errorf("--ranges is %d, but the run has only %d preloaded keys", options.RangeCount, options.Workload.CountPreloadedKeys())
	case share.Index < 0 || share.Index >= share.Count:
		return fmt.Errorf("--generator-index is %d, expected 0 to %d", share.Index, share.Count-1)
	case !(options.RateWeight > 0 && options.RateWeight <= float64(share.Count)) || share.Count == 1 && options.RateWeight != 1:
		return fmt.Errorf("--generator-weight is %v, expected a positive weight with which %d generators can average 1", options.RateWeight, share.Count)
	case share.Count > options.Workload.ClientCount:
		return fmt.Errorf("--generator-count is %d, but the run has only %d clients", share.Count, options.Workload.ClientCount)
	case share.Count > 1 && options.StartAt.IsZero() && !options.PreloadOnly:
		return errors.New("several generators need a common --start-at")
	case hasFaults && !f.isLocal:
		return errors.New("a workload with faults needs --local")
	case hasFaults && options.FindMax:
		return errors.New("--find-max needs a workload without faults")
	}
	return nil
}

func (f *benchFlags) parseLocalFlags() (err error) {
	if !f.isLocal {
		return nil
	}
	if f.options.PreloadOnly && f.local.Directory == "" {
		return errors.New("--local --preload-only needs --dir")
	}
	f.local.ExtraArguments = make(map[string][]string)
	for _, nodeFlag := range f.nodeFlags {
		role, argument, _ := strings.Cut(nodeFlag, ":")
		if argument == "" || role != localcluster.RoleStore && role != localcluster.RoleWitness && role != localcluster.RoleCache {
			return fmt.Errorf("--node-flag is %q, expected store:FLAG, witness:FLAG or cache:FLAG", nodeFlag)
		}
		f.local.ExtraArguments[role] = append(f.local.ExtraArguments[role], argument)
	}
	f.options.Local, f.options.ServerCoreCount = &f.local, len(f.local.ServerCPUs)
	f.options.SkipPreload = f.options.SkipPreload || f.options.TemplateDirectory != ""
	return nil
}

func newBenchMergeCommand() *cobra.Command {
	var output benchOutput
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Merge the result files of the generators of one run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if err := output.checkPaths(); err != nil {
				return usageError{err}
			}
			measurement, err := report.MergeFiles(paths)
			if err != nil {
				return err
			}
			return output.write(command, measurement)
		},
	}
	output.addFlags(command)
	return command
}

// benchOutput says where a measurement goes.
type benchOutput struct {
	isJSON                 bool
	resultPath, reportPath string
}

func (o *benchOutput) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&o.isJSON, "json", false, "print JSON")
	flags.StringVar(&o.resultPath, "result", "", "write the counts and histograms to `FILE` (gzipped JSON), for bench merge")
	flags.StringVar(&o.reportPath, "report", "", "write an HTML page with plots to `FILE`")
}

// checkPaths finds an output file that cannot be written before the run, instead of after it.
func (o *benchOutput) checkPaths() error {
	if o.resultPath != "" && o.reportPath != "" && filepath.Clean(o.resultPath) == filepath.Clean(o.reportPath) {
		return fmt.Errorf("--result and --report are both %s, expected two files", o.resultPath)
	}
	return errors.Join(checkWritable("--result", o.resultPath), checkWritable("--report", o.reportPath))
}

// checkWritable leaves an existing file at path as it is, and no new one.
func checkWritable(flagName, path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err == nil {
		err = errors.Join(file.Close(), os.Remove(path))
	} else if errors.Is(err, fs.ErrExist) {
		// Opening and closing a named pipe would end its reader's input.
		if info, statErr := os.Stat(path); statErr == nil && info.IsDir() {
			err = unix.EISDIR
		} else {
			err = unix.Access(path, unix.W_OK)
		}
	}
	if err != nil {
		return fmt.Errorf("%s %s cannot be written: %w", flagName, path, err)
	}
	return nil
}

// write prints and saves measurement. It returns an error if the run had violations or failures.
func (o *benchOutput) write(command *cobra.Command, measurement *report.Measurement) error {
	result := measurement.Summarize()
	var errs []error
	if o.isJSON {
		errs = append(errs, printJSON(command.OutOrStdout(), result))
	} else {
		errs = append(errs, result.WriteText(command.OutOrStdout()))
	}
	if o.resultPath != "" {
		errs = append(errs, measurement.Save(o.resultPath))
	}
	if o.reportPath != "" {
		var page bytes.Buffer
		errs = append(errs, result.WriteHTML(&page), os.WriteFile(o.reportPath, page.Bytes(), 0o666))
	}
	if result.ViolationCount > 0 {
		errs = append(errs, fmt.Errorf("the checker found %d violations", result.ViolationCount))
	}
	for _, failure := range result.Failures {
		errs = append(errs, errors.New(failure))
	}
	return errors.Join(errs...)
}
