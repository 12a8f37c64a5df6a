// Command changes measures the change queue: what a label adds to a put, how fast each interface consumes a
// backlog, the lag of a consumer under a steady load, and the cost of polling an empty queue. Each part starts
// a cluster, and checks that every change arrives. docs/performance.md has the results.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

type options struct {
	// cpus is the parsed serverCPUs.
	cpus                                    []int
	binaryPath, serverCPUs                  string
	parts, interfaces                       []string
	metadataSizes                           []int
	keyCount, callerCount, rangeCount, rate int
	roundCount, steadyRangeCount            int
	duration, steadyDuration                time.Duration
	hasAscendingKeys                        bool
}

var parts = map[string]func(context.Context, options, io.Writer) error{
	"cost": measureCosts, "steady": withFixture((*fixture).measureLag), "poll": withFixture((*fixture).measurePolls),
}

func withFixture(measure func(*fixture, context.Context, io.Writer) error) func(context.Context, options, io.Writer) error {
	return func(ctx context.Context, o options, output io.Writer) error {
		return runWithFixture(ctx, o, func(f *fixture) error { return measure(f, ctx, output) })
	}
}

func main() {
	var o options
	pflag.StringVar(&o.binaryPath, "zephyr-binary", "bin/zephyr", "the server executable `FILE`")
	pflag.StringVar(&o.serverCPUs, "server-cpus", "", "pin all nodes to the CPUs in `LIST`, and the callers to the rest")
	pflag.StringSliceVar(&o.parts, "part", []string{"cost", "steady", "poll"}, "any of cost, steady and poll")
	pflag.StringSliceVar(&o.interfaces, "interface", interfaceNames, "for cost: any of client, grpc and json")
	pflag.IntSliceVar(&o.metadataSizes, "metadata-bytes", []int{64, keys.MaxUserMetadataBytes}, "sizes of each object's user metadata; steady uses the first")
	pflag.IntVar(&o.callerCount, "callers", 1024, "for cost: puts in flight")
	pflag.IntVar(&o.roundCount, "rounds", 3, "for cost: how often the kinds of puts alternate, each on a new cluster")
	pflag.DurationVar(&o.duration, "duration", 3*time.Second, "for cost and poll: each measured interval")
	pflag.IntVar(&o.rate, "rate", 100_000, "for steady: labelled puts per second")
	pflag.IntVar(&o.keyCount, "keys", 2_000_000, "for steady: the keys among which each put chooses at random")
	pflag.IntVar(&o.steadyRangeCount, "steady-ranges", 0, "for steady: divide the keys into this many ranges first (default: only splits by load)")
	pflag.BoolVar(&o.hasAscendingKeys, "ascending", false, "for steady: write new keys in ascending order instead")
	pflag.DurationVar(&o.steadyDuration, "steady-duration", 5*time.Minute, "for steady: the duration of the load")
	pflag.IntVar(&o.rangeCount, "ranges", 4000, "for poll: the number of ranges")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, o, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "changes benchmark:", err)
		os.Exit(1)
	}
}

func (o options) validate() error {
	switch {
	case slices.ContainsFunc(o.parts, func(name string) bool { return parts[name] == nil }):
		return fmt.Errorf("--part is %q, expected cost, steady or poll", o.parts)
	case slices.ContainsFunc(o.interfaces, func(name string) bool { return !slices.Contains(interfaceNames, name) }):
		return fmt.Errorf("--interface is %q, expected client, grpc or json", o.interfaces)
	case len(o.metadataSizes) == 0 || slices.Min(o.metadataSizes) < len(metadataName) || slices.Max(o.metadataSizes) > keys.MaxUserMetadataBytes:
		return fmt.Errorf("--metadata-bytes is %v, expected sizes from %d to %d", o.metadataSizes, len(metadataName), keys.MaxUserMetadataBytes)
	case min(o.callerCount, o.roundCount, o.rate, o.keyCount, o.rangeCount) < 1 || min(o.duration, o.steadyDuration) <= 0:
		return errors.New("--callers, --rounds, --rate, --keys, --ranges, --duration and --steady-duration must be positive")
	}
	return nil
}

func runBenchmark(ctx context.Context, o options, output io.Writer) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	if o.serverCPUs != "" {
		if o.cpus, err = cpuset.Parse(o.serverCPUs); err != nil {
			return fmt.Errorf("--server-cpus: %w", err)
		}
	}
	for _, name := range o.parts {
		if err := parts[name](ctx, o, output); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}
