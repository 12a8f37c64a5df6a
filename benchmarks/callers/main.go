// Command callers measures the CPU of each operation through each public interface, in a closed
// loop: each caller sends its next request when the previous one is answered, and checks the answer.
// With --overload it measures how floods are shed. docs/performance.md has the results.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/target"
)

const typicalFloodRate, maxWarmupCount = 200_000, 3

type options struct {
	binaryPath, serverCPUs                string
	interfaces, floodOperations           []string
	metadataSizes                         []int
	callerCount, clientCount              int
	listCallerCount                       int
	duration, floodDuration               time.Duration
	isGetOnly, isOverload, printsTimeline bool
}

func main() {
	var o options
	pflag.StringVar(&o.binaryPath, "zephyr-binary", "bin/zephyr", "the server executable `FILE`")
	pflag.StringSliceVar(&o.interfaces, "interface", []string{"client", "grpc", "json"}, "any of native, client, grpc, json and json-h2, as for zephyr bench, and grpc-frames, which needs less CPU")
	pflag.IntSliceVar(&o.metadataSizes, "metadata-bytes", []int{64, keys.MaxUserMetadataBytes}, "sizes of each object's user metadata")
	pflag.IntVar(&o.callerCount, "callers", 1024, "requests in flight")
	pflag.IntVar(&o.listCallerCount, "list-callers", 64, "requests in flight for a Batch of 100 gets, and for List, whose pages have up to 100 objects or 256 KiB")
	pflag.IntVar(&o.clientCount, "clients", 32, "clients that the callers share; no two clients share a connection")
	pflag.StringVar(&o.serverCPUs, "server-cpus", "", "pin all nodes to the CPUs in `LIST`, and the callers to the rest")
	pflag.DurationVar(&o.duration, "duration", 3*time.Second, "measured interval of each operation")
	pflag.BoolVar(&o.isGetOnly, "get-only", false, "measure only Get, alone and in a Batch")
	pflag.BoolVar(&o.isOverload, "overload", false, "instead offer four times the capacity for each of --flood, beside a quiet tenant")
	pflag.StringSliceVar(&o.floodOperations, "flood", []string{"get", "put", "list"}, "the operations of --overload")
	pflag.DurationVar(&o.floodDuration, "flood-duration", time.Minute, "the length of each flood of --overload")
	pflag.BoolVar(&o.printsTimeline, "timeline", false, "also print the successes and failures of each second of a flood")
	pflag.Parse()
	if o.isOverload { // Collections and page faults would limit the offered load.
		if err := bench.TuneHeap(typicalFloodRate, true); err != nil {
			fmt.Fprintln(os.Stderr, "tune the heap:", err)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, o, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "callers benchmark:", err)
		os.Exit(1)
	}
}

func (o options) validate() error {
	for _, name := range o.interfaces {
		if target.Interfaces[name] == nil {
			return fmt.Errorf("--interface has %q, expected native, client, grpc, json, json-h2 or grpc-frames", name)
		}
	}
	for _, name := range o.floodOperations {
		if name != "get" && name != "put" && name != "list" {
			return fmt.Errorf("--flood has %q, expected get, put or list", name)
		}
	}
	if o.isOverload && o.floodDuration <= 0 {
		return fmt.Errorf("--flood-duration is %v, expected a positive duration", o.floodDuration)
	}
	for _, size := range o.metadataSizes {
		if size < len(metadataName) || size > keys.MaxUserMetadataBytes {
			return fmt.Errorf("--metadata-bytes has %d, expected %d to %d", size, len(metadataName), keys.MaxUserMetadataBytes)
		}
	}
	if o.clientCount < 1 || o.listCallerCount < 1 || o.callerCount < o.clientCount || o.duration <= 0 {
		return errors.New("--clients, --list-callers and --duration must be positive, and --callers at least --clients")
	}
	return nil
}

// runBenchmark writes a line to output for each interface, object size and operation.
func runBenchmark(ctx context.Context, o options, output io.Writer) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	var cpus []int
	if o.serverCPUs != "" {
		if cpus, err = cpuset.Parse(o.serverCPUs); err != nil {
			return fmt.Errorf("--server-cpus: %w", err)
		}
	}
	directory, err := os.MkdirTemp("", "zephyr-callers-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: o.binaryPath, Directory: directory, TLS: true, ServerCPUs: cpus})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	if err := cpuset.Exclude(cpus); err != nil {
		return err
	}
	// A new process pays for the first touch of each page of its heap. Large gRPC replies touch them quickly.
	for attemptCount := 1; ; attemptCount++ { // In a new virtual machine, that can stall a read for over 1 s.
		warmup := &series{options: o, cluster: cluster, interfaceName: "grpc", metadataBytes: keys.MaxUserMetadataBytes}
		warmup.isGetOnly = true
		if err := warmup.measureOperations(ctx, io.Discard); err == nil {
			break
		} else if attemptCount == maxWarmupCount || !strings.Contains(err.Error(), wire.Code_CODE_UNAVAILABLE.String()) {
			return fmt.Errorf("warm up the heaps: %w", err)
		}
	}
	header, measure := "interface  bytes  operation  per second  server µs  caller µs  retried %", (*series).measureOperations
	if o.isOverload {
		header, measure = "interface  bytes  operation  capacity  offered  served %  quiet failures  if it shares  quiet p50 (ms)  errors end (s)  server CPUs  caller CPUs", (*series).measureOverload
	}
	fmt.Fprintln(output, header)
	for _, size := range o.metadataSizes {
		for _, name := range o.interfaces {
			s := &series{options: o, cluster: cluster, interfaceName: name, metadataBytes: size}
			if seriesErr := measure(s, ctx, output); seriesErr != nil {
				if err = errors.Join(err, fmt.Errorf("%s with %d bytes of metadata: %w", name, size, seriesErr)); !errors.Is(seriesErr, errOverloadRule) {
					return err
				}
			}
		}
	}
	return err
}
