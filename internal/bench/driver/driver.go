// Package driver is the load generator: it preloads a target, offers it a workload in an open
// loop, and reads the written keys back. Every answer goes through the checker.
//
// The clients are divided among a few workers, each an event loop. A worker draws its own Poisson
// arrivals and sends each operation through a random one of its clients. Workers share only the
// checker, the accounts' key counters and, once per second, the recorded counts.
package driver

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/bench/workload"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const connectTimeout = 30 * time.Second

// Config configures a Driver.
type Config struct {
	Target   target.Target
	Workload *workload.Workload
	Dataset  keyspace.Dataset
	// Share is this process's part of the clients, the rates, the preload and the written keys.
	Share keyspace.Share
	// RateWeight, unless it is 0, multiplies the share of the rates.
	RateWeight float64
	// ThreadCount limits the number of workers. 0 selects most of the CPUs.
	ThreadCount int
	// PreloadStreamCount is the number of ascending sequences that the preload writes at once.
	PreloadStreamCount int
	// Timeout is the time limit of one operation, retries included.
	Timeout time.Duration
	// Progress receives about one line per second.
	Progress io.Writer
}

// Driver holds the clients of one generator process. Its methods must not be called concurrently.
type Driver struct {
	config  Config
	classes []*class
	workers []*worker
}

// worker is one loop and its clients. Its fields belong to that loop.
type worker struct {
	loop    *transport.Loop
	clients []target.Client
	// crossCacheReaders is empty unless the target is target.Cached.
	crossCacheReaders []target.Client
	random            *rand.Rand
}

func (w *worker) getAllClients() []target.Client {
	return slices.Concat(w.clients, w.crossCacheReaders)
}

// takeLongestAttempt returns 0 if the clients do not time their attempts.
func (w *worker) takeLongestAttempt() (longest time.Duration) {
	for _, client := range w.clients {
		if timer, ok := client.(target.AttemptTimer); ok {
			longest = max(longest, timer.TakeLongestAttempt())
		}
	}
	return longest
}

// class is a tenant class with the state that outlasts a trial.
type class struct {
	*workload.Tenant
	index                   int
	space                   *keyspace.Space
	mix                     mixSampler
	readPicker, writePicker *keyPicker
}

func newClasses(load *workload.Workload, dataset keyspace.Dataset) (classes []*class) {
	for index := range load.Tenants {
		tenant := &load.Tenants[index]
		space := dataset.FindSpace(tenant.GetSpaceName())
		classes = append(classes, &class{
			Tenant: tenant, index: index, space: space, mix: newMixSampler(tenant.Mix),
			readPicker:  newKeyPicker(tenant.ReadPopularity, space),
			writePicker: newKeyPicker(tenant.WritePopularity, space),
		})
	}
	return classes
}

// New returns a driver once all its clients have connected.
func New(ctx context.Context, config Config) (*Driver, error) {
	d := &Driver{config: config, classes: newClasses(config.Workload, config.Dataset)}
	// Read-after-write and races need several clients on one worker.
	minClientsPerWorker := 2
	for _, tenant := range d.classes {
		minClientsPerWorker = max(minClientsPerWorker, tenant.ContenderCount)
	}
	clientCount := max(1, config.Share.GetSize(config.Workload.ClientCount))
	workerCount := max(1, min(cmp.Or(config.ThreadCount, getDefaultWorkerCount(config.Target)), clientCount/minClientsPerWorker))
	for index := range workerCount {
		if err := d.addWorker(ctx, keyspace.Share{Index: index, Count: workerCount}.GetSize(clientCount)); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

// getDefaultWorkerCount leaves a tenth of the CPUs to the garbage collector and the monitor, and more to the
// goroutines of blocking clients.
func getDefaultWorkerCount(system target.Target) int {
	if target.IsAsynchronous(system) {
		return runtime.GOMAXPROCS(0) * 9 / 10
	}
	return runtime.GOMAXPROCS(0) * 3 / 4
}

// getSequenceID separates the random sequences of all workers of all generators.
func (d *Driver) getSequenceID(workerIndex int) uint64 {
	return uint64(d.config.Share.Index)<<32 | uint64(workerIndex)
}

// ReseedWorkers gives the workers new random sequences. With the workload's seed, a run would repeat
// the reads of an earlier run on the same cluster, and find their keys in the caches.
func (d *Driver) ReseedWorkers() {
	for _, w := range d.workers {
		w.loop.Run(func() { w.random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) })
	}
}

func (d *Driver) addWorker(ctx context.Context, clientCount int) error {
	loop, err := d.config.Target.NewLoop()
	if err != nil {
		return err
	}
	w := &worker{loop: loop, random: rand.New(rand.NewPCG(d.config.Workload.Seed, d.getSequenceID(len(d.workers))))}
	d.workers = append(d.workers, w)
	loop.Run(func() {
		for range clientCount {
			var client target.Client
			if client, err = d.config.Target.NewClient(ctx, loop); err != nil {
				return
			}
			w.clients = append(w.clients, client)
		}
		if cached, isCached := d.config.Target.(target.Cached); isCached {
			w.crossCacheReaders, err = cached.NewCrossCacheReaders(ctx, loop)
		}
	})
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(connectTimeout); time.Now().Before(deadline); {
		isReady := true
		loop.Run(func() {
			for _, client := range w.getAllClients() {
				isReady = isReady && client.IsReady()
			}
		})
		if isReady {
			return nil
		}
		if err := SleepUntil(ctx, time.Now().Add(5*time.Millisecond)); err != nil {
			return err
		}
	}
	return fmt.Errorf("clients did not connect within %v", connectTimeout)
}

// Close closes all connections.
func (d *Driver) Close() {
	for _, w := range d.workers {
		w.loop.Run(func() {
			for _, client := range w.getAllClients() {
				client.Close()
			}
		})
		w.loop.Close()
	}
}

// SleepUntil returns nil at deadline, or the cause if ctx is cancelled earlier.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
