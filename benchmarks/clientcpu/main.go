// Command clientcpu measures the CPU that the Go client takes per call. Its process has nothing but clients and
// goroutines that call them at random times, with the mix of workloads/main.json. It subtracts a run in which the
// goroutines only wake up. docs/performance.md has the results.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

type options struct {
	binaryPath, serverCPUs, profilePath string
	rates                               []int
	clientCount, metadataBytes          int
	heapMiB                             int
	duration                            time.Duration
}

func main() {
	var o options
	pflag.StringVar(&o.binaryPath, "zephyr-binary", "bin/zephyr", "the server executable `FILE`")
	pflag.StringVar(&o.serverCPUs, "server-cpus", "", "pin all nodes to the CPUs in `LIST`, and the clients to the rest")
	pflag.StringVar(&o.profilePath, "cpu-profile", "", "write a CPU profile of all runs to `FILE`")
	pflag.IntSliceVar(&o.rates, "rates", []int{2500, 20_000, 50_000}, "calls per second and client in each run")
	pflag.IntVar(&o.clientCount, "clients", 4, "number of clients")
	pflag.IntVar(&o.metadataBytes, "metadata-bytes", 64, "size of each object's user metadata")
	pflag.IntVar(&o.heapMiB, "heap-mib", 128, "other memory of the process, by which the Go runtime spaces its collections")
	pflag.DurationVar(&o.duration, "duration", 3*time.Second, "measured interval of each run")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, o, os.Stdout)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "clientcpu:", err)
		os.Exit(1)
	}
}

// runBenchmark writes a line to output for each of o.rates.
func runBenchmark(ctx context.Context, o options, output io.Writer) (err error) {
	if slices.ContainsFunc(o.rates, func(rate int) bool { return rate < 1 }) || o.clientCount < 1 || o.metadataBytes < 1 || o.heapMiB < 0 || o.duration <= 0 {
		return errors.New("--rates, --clients, --metadata-bytes and --duration must be positive, and --heap-mib not negative")
	}
	var cpus []int
	if o.serverCPUs != "" {
		if cpus, err = cpuset.Parse(o.serverCPUs); err != nil {
			return fmt.Errorf("--server-cpus: %w", err)
		}
	}
	directory, err := os.MkdirTemp("", "zephyr-clientcpu-")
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
	clients := make([]*client.Client, o.clientCount)
	for index := range clients {
		if clients[index], err = client.Dial(ctx, client.Config{Endpoints: cluster.Endpoints(), CertificateDirectory: cluster.CertificateDirectory()}); err != nil {
			return err
		}
		defer func() { _ = clients[index].Close() }() // Close always returns nil.
	}
	objects := newDataset(o.metadataBytes)
	if err := objects.preload(ctx, clients[0]); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return measureClients(ctx, o, objects, clients, output)
}

func measureClients(ctx context.Context, o options, objects *dataset, clients []*client.Client, output io.Writer) error {
	defer runtime.KeepAlive(make([]byte, o.heapMiB<<20))
	if o.profilePath != "" {
		file, err := os.Create(o.profilePath)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	fmt.Fprintln(output, "calls/s per client  achieved  process µs  callers µs  client µs")
	for _, rate := range o.rates {
		var warmup, idle, busy usage
		err := errors.Join(
			warmup.measure(ctx, objects, clients, rate, o.duration/3),
			idle.measure(ctx, objects, make([]*client.Client, len(clients)), rate, o.duration/3),
			busy.measure(ctx, objects, clients, rate, o.duration))
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%18d  %8.0f  %10.1f  %10.1f  %9.1f\n", rate, busy.rate, busy.microseconds, idle.microseconds, busy.microseconds-idle.microseconds)
	}
	return nil
}

// usage has the calls per second and client of a run, and the process's CPU per call.
type usage struct{ rate, microseconds float64 }

// measure offers rate calls per second to each of clients. The callers of a nil client only wake up.
func (u *usage) measure(ctx context.Context, objects *dataset, clients []*client.Client, rate int, duration time.Duration) error {
	var group errgroup.Group
	callers := make([]caller, len(clients)*max(1, int(float64(rate)*meanCallInterval.Seconds())))
	startedAt, startCPUTime := time.Now(), cpuset.GetOwnCPUTime()
	for index := range callers {
		callers[index] = caller{dataset: objects, client: clients[index%len(clients)]}
		group.Go(func() error { return callers[index].callUntil(ctx, startedAt.Add(duration)) })
	}
	err, callCount := group.Wait(), 0
	for _, c := range callers {
		callCount += c.callCount
	}
	u.rate = float64(callCount) / time.Since(startedAt).Seconds() / float64(len(clients))
	u.microseconds = 1e6 * (cpuset.GetOwnCPUTime() - startCPUTime).Seconds() / float64(callCount)
	return err
}
