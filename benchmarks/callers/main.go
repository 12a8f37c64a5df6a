// Command callers measures the server CPU of cached point reads through one public interface, in a
// closed loop: each caller sends its next Get when the previous one is answered.
// docs/performance.md has the results.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const (
	bucket         = "callers"
	keysPerCaller  = 10
	loopCount      = 8
	requestTimeout = 10 * time.Second
	warmupDuration = time.Second
)

var (
	binaryPath    = flag.String("zephyr-binary", "bin/zephyr", "the server executable `FILE`")
	interfaceName = flag.String("interface", "native", "native, client, grpc or json, as for zephyr bench")
	callerCount   = flag.Int("callers", 1024, "requests in flight")
	clientCount   = flag.Int("clients", 32, "clients that the callers share; no two clients share a connection")
	serverCPUs    = flag.String("server-cpus", "0-11", "pin all nodes to the CPUs in `LIST`, and the callers to the rest")
	duration      = flag.Duration("duration", 3*time.Second, "measured interval")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "callers benchmark:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	newTarget, isKnown := target.Interfaces[*interfaceName]
	if !isKnown {
		return fmt.Errorf("--interface is %q, expected native, client, grpc or json", *interfaceName)
	}
	if *clientCount < 1 || *callerCount < *clientCount || *duration <= 0 {
		return errors.New("--clients and --duration must be positive, and --callers at least --clients")
	}
	cpus, err := cpuset.Parse(*serverCPUs)
	if err != nil {
		return fmt.Errorf("--server-cpus: %w", err)
	}
	directory, err := os.MkdirTemp("", "zephyr-callers-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: *binaryPath, Directory: directory, TLS: true, ServerCPUs: cpus})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	if err := cpuset.Exclude(cpus); err != nil {
		return err
	}
	system, err := newTarget(ctx, cluster.Endpoints(), cluster.CertificateDirectory())
	if err != nil {
		return err
	}
	g := &generator{preloads: make(chan struct{}, *callerCount), failures: make(chan error, *callerCount)}
	if err := g.startCallers(ctx, system); err != nil {
		return err
	}
	return g.measureGets(cluster)
}

// generator collects the results of all callers. Its loops run until the process exits.
type generator struct {
	getCount atomic.Int64
	// Each caller sends at most one value to each channel, and stops after a failure.
	preloads chan struct{}
	failures chan error
}

func (g *generator) startCallers(ctx context.Context, system target.Target) (err error) {
	var loops [loopCount]*transport.Loop
	for index := range loops {
		if loops[index], err = system.NewLoop(); err != nil {
			return err
		}
	}
	for clientIndex := 0; clientIndex < *clientCount && err == nil; clientIndex++ {
		loop := loops[clientIndex%loopCount]
		loop.Run(func() {
			var client target.Client
			if client, err = system.NewClient(ctx, loop); err != nil {
				return
			}
			for callerIndex := clientIndex; callerIndex < *callerCount; callerIndex += *clientCount {
				newCaller(g, client, callerIndex).putKey(0)
			}
		})
	}
	return err
}

func (g *generator) measureGets(cluster *localcluster.Cluster) error {
	for range *callerCount {
		select {
		case <-g.preloads:
		case err := <-g.failures:
			return err
		}
	}
	time.Sleep(warmupDuration)
	startedAt, cpuBefore, countBefore := time.Now(), cluster.GetCPUTime(), g.getCount.Load()
	select {
	case <-time.After(*duration):
	case err := <-g.failures:
		return err
	}
	cpuTime, count := cluster.GetCPUTime()-cpuBefore, float64(g.getCount.Load()-countBefore)
	fmt.Printf("%.1f µs of CPU per Get in all nodes, %.0f Gets per second\n",
		1e6*cpuTime.Seconds()/count, count/time.Since(startedAt).Seconds())
	return nil
}

// caller writes its keys and then reads them in turn. It belongs to its client's loop.
type caller struct {
	*generator
	client    target.Client
	keys      [keysPerCaller]string
	locations [keysPerCaller][]byte
}

func newCaller(g *generator, client target.Client, callerIndex int) *caller {
	c := &caller{generator: g, client: client}
	for index := range keysPerCaller {
		keyNumber := callerIndex*keysPerCaller + index
		c.keys[index], c.locations[index] = fmt.Sprintf("key:%012d", keyNumber), fmt.Appendf(nil, "%060d", keyNumber)
	}
	return c
}

func (c *caller) putKey(index int) {
	if index == keysPerCaller {
		c.preloads <- struct{}{}
		c.getKey(0)
		return
	}
	request := &zephyrv1.PutRequest{Bucket: bucket, Key: c.keys[index], Location: c.locations[index]}
	c.client.Put(request, requestTimeout, func(_ *wire.WriteReply, failure *wire.Error) {
		if failure != nil {
			c.failures <- fmt.Errorf("put %s: %v", c.keys[index], failure)
			return
		}
		c.putKey(index + 1)
	})
}

func (c *caller) getKey(index int) {
	request := &zephyrv1.GetRequest{Bucket: bucket, Key: c.keys[index]}
	c.client.Get(request, requestTimeout, func(reply *wire.GetReply, failure *wire.Error) {
		switch {
		case failure != nil:
			c.failures <- fmt.Errorf("get %s: %v", c.keys[index], failure)
		case !bytes.Contains(reply.Value, c.locations[index]):
			c.failures <- fmt.Errorf("get %s returned %q, expected location %q", c.keys[index], reply.Value, c.locations[index])
		default:
			c.getCount.Add(1)
			c.getKey((index + 1) % keysPerCaller)
		}
	})
}
