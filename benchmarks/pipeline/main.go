// Command pipeline measures the server CPU of cached point reads in a closed loop, as
// valkey-benchmark does for GET: each connection sends a pipeline of requests, and waits for all
// replies before it sends the next. docs/comparisons.md has the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/certs"
	"github.com/zephyrline/zephyr/internal/clientcore"
	"github.com/zephyrline/zephyr/internal/localcluster"
	"github.com/zephyrline/zephyr/internal/transport"
)

const (
	bucket         = "pipeline"
	keyCount       = 10_000
	locationBytes  = 60 // With its version and time, an object then has about 80 bytes.
	requestTimeout = 30 * time.Second
)

var (
	binaryPath      = flag.String("zephyr-binary", "bin/zephyr", "the server executable `FILE`")
	connectionCount = flag.Int("connections", 16, "number of clients")
	depth           = flag.Int("depth", 1, "requests in one pipeline")
	requestCount    = flag.Int("requests", 200_000, "measured requests of all clients together")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "pipeline benchmark:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	if min(*connectionCount, *depth, *requestCount) < 1 {
		return errors.New("--connections, --depth and --requests must be positive")
	}
	directory, err := os.MkdirTemp("", "zephyr-pipeline-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	// Like Valkey, the one cache has one thread.
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Binary: *binaryPath, Directory: directory, Caches: 1, TLS: true,
		ExtraArguments: map[string][]string{localcluster.RoleCache: {"--threads=1"}},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	g, err := newGenerator(ctx, cluster)
	if err != nil {
		return err
	}
	defer g.loop.Close()
	if err := errors.Join(g.runPipelines(keyCount, g.sendPut), g.runPipelines(2*keyCount, g.sendGet)); err != nil {
		return err
	}

	g.sentCount, g.hitCount = 0, 0
	startedAt, cpuBefore := time.Now(), cluster.GetCPUTime()
	if err := g.runPipelines(*requestCount, g.sendGet); err != nil {
		return err
	}
	cpuTime, count := cluster.GetCPUTime()-cpuBefore, float64(g.sentCount)
	fmt.Printf("%.2f µs of CPU per Get in all nodes, %.0f Gets per second, %.1f%% cache hits\n",
		1e6*cpuTime.Seconds()/count, count/time.Since(startedAt).Seconds(), 100*float64(g.hitCount)/count)
	return nil
}

// generator belongs to its loop while runPipelines runs.
type generator struct {
	loop                *transport.Loop
	clients             []*clientcore.Client
	keys                []string
	sentCount, hitCount int
}

type sendFunc func(client *clientcore.Client, key string, done func(*wire.Error))

func newGenerator(ctx context.Context, cluster *localcluster.Cluster) (*generator, error) {
	credentials, err := certs.Load(cluster.CertificateDirectory(), certs.RoleClient)
	if err != nil {
		return nil, err
	}
	addresses, err := clientcore.Discover(ctx, cluster.Endpoints(), credentials)
	if err != nil {
		return nil, err
	}
	g := &generator{}
	for index := range keyCount {
		g.keys = append(g.keys, fmt.Sprintf("key:%012d", index))
	}
	if g.loop, err = transport.NewLoop(transport.LoopConfig{Credentials: credentials}); err != nil {
		return nil, err
	}
	g.loop.Run(func() {
		for range *connectionCount {
			g.clients = append(g.clients, clientcore.New(g.loop, clientcore.Config{CacheAddresses: addresses, MaxBatchDelay: -1}))
		}
	})
	return g, nil
}

func (g *generator) sendPut(client *clientcore.Client, key string, done func(*wire.Error)) {
	request := &zephyrv1.PutRequest{Bucket: bucket, Key: key, Location: make([]byte, locationBytes)}
	client.Put(request, requestTimeout, func(_ *wire.WriteReply, failure *wire.Error) { done(failure) })
}

func (g *generator) sendGet(client *clientcore.Client, key string, done func(*wire.Error)) {
	client.Get(&zephyrv1.GetRequest{Bucket: bucket, Key: key}, requestTimeout, func(reply *wire.GetReply, failure *wire.Error) {
		if reply.GetIsCacheHit() {
			g.hitCount++
		}
		if failure == nil && len(reply.Value) == 0 {
			failure = &wire.Error{Code: wire.Code_CODE_NOT_FOUND, Message: key}
		}
		done(failure)
	})
}

// runPipelines sends at least count requests, which cycle through the keys.
func (g *generator) runPipelines(count int, send sendFunc) error {
	var group errgroup.Group
	limit := g.sentCount + count
	for _, client := range g.clients {
		result := make(chan error, 1)
		g.loop.Post(func() { g.sendPipeline(client, limit, send, result) })
		group.Go(func() error { return <-result })
	}
	return group.Wait()
}

// sendPipeline repeats until sentCount reaches limit or a request fails, and then sends one result.
func (g *generator) sendPipeline(client *clientcore.Client, limit int, send sendFunc, result chan<- error) {
	var err error
	pendingCount := *depth
	done := func(failure *wire.Error) {
		if failure != nil {
			err = fmt.Errorf("%s: %s", failure.Code, failure.Message)
		}
		if pendingCount--; pendingCount > 0 {
			return
		}
		if err == nil && g.sentCount < limit {
			g.sendPipeline(client, limit, send, result)
		} else {
			result <- err
		}
	}
	for range *depth {
		send(client, g.keys[g.sentCount%keyCount], done)
		g.sentCount++
	}
}
