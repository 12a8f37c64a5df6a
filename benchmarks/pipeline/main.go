// Command pipeline measures the server CPU of cached point reads in a closed loop, as
// valkey-benchmark does for GET: each connection sends a pipeline of requests, and waits for all
// replies before it sends the next. Like that program it speaks the protocol directly, without a
// client library, so that the server is the bottleneck. docs/performance.md has the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const (
	bucket        = "pipeline"
	keyCount      = 10_000
	locationBytes = 60 // With its version and time, an object then has about 80 bytes.
	runTimeout    = 2 * time.Minute
)

var (
	binaryPath      = flag.String("zephyr-binary", "bin/zephyr", "the server executable `FILE`")
	connectionCount = flag.Int("connections", 16, "number of clients")
	depth           = flag.Int("depth", 1, "requests in one pipeline")
	requestCount    = flag.Int("requests", 200_000, "measured requests of all clients together")
	useDatagrams    = flag.Bool("datagrams", true, "allow datagrams, as the Go client does; false keeps all requests on TCP")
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
	if err := g.runPipelines(keyCount, g.buildPut); err != nil {
		return err
	}
	if err := g.runPipelines(2*keyCount, g.buildGet); err != nil {
		return err
	}

	g.sentCount, g.hitCount = 0, 0
	startedAt, cpuBefore := time.Now(), cluster.GetCPUTime()
	if err := g.runPipelines(*requestCount, g.buildGet); err != nil {
		return err
	}
	cpuTime, count := cluster.GetCPUTime()-cpuBefore, float64(g.sentCount)
	fmt.Printf("%.2f µs of CPU per Get in all nodes, %.0f Gets per second, %.1f%% cache hits\n",
		1e6*cpuTime.Seconds()/count, count/time.Since(startedAt).Seconds(), 100*float64(g.hitCount)/count)
	return nil
}

// generator belongs to its loop while runPipelines runs.
type generator struct {
	loop    *transport.Loop
	clients []*client
	keys    []string
	get     *wire.Message // reused for every Get

	// buildRequest builds the requests of the current run, which ends at a sentCount of sentLimit.
	buildRequest                   func(key string) *wire.Message
	sentCount, sentLimit, hitCount int
	// results receives one result per client and run.
	results chan error
}

// client is one connection, and its handler.
type client struct {
	*generator
	conn         event.Conn
	pendingCount int
}

func newGenerator(ctx context.Context, cluster *localcluster.Cluster) (*generator, error) {
	credentials, err := certs.Load(cluster.CertificateDirectory(), certs.RoleClient)
	if err != nil {
		return nil, err
	}
	config, err := clientcore.Endpoints{Addresses: cluster.Endpoints(), Credentials: credentials}.Discover(ctx, ctx)
	if err != nil {
		return nil, err
	}
	g := &generator{
		get:     &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: bucket}}},
		results: make(chan error, 2**connectionCount),
	}
	for index := range keyCount {
		g.keys = append(g.keys, fmt.Sprintf("key:%012d", index))
	}
	if g.loop, err = transport.NewLoop(transport.LoopConfig{Credentials: credentials}); err != nil {
		return nil, err
	}
	g.loop.Run(func() {
		for range *connectionCount {
			c := &client{generator: g}
			c.conn = g.loop.Dial(config.CacheAddresses[0], event.AnyNode, c)
			g.clients = append(g.clients, c)
		}
	})
	return g, nil
}

func (g *generator) buildPut(key string) *wire.Message {
	return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: bucket, Key: key, Location: make([]byte, locationBytes)}}}
}

func (g *generator) buildGet(key string) *wire.Message {
	g.get.GetGet().Key = key
	return g.get
}

// runPipelines sends at least count requests, which cycle through the keys.
func (g *generator) runPipelines(count int, buildRequest func(key string) *wire.Message) error {
	g.loop.Post(func() {
		g.buildRequest, g.sentLimit = buildRequest, g.sentCount+count
		for _, c := range g.clients {
			c.sendPipeline()
		}
	})
	timeout := time.After(runTimeout)
	for range g.clients {
		select {
		case err := <-g.results:
			if err != nil {
				return err
			}
		case <-timeout:
			return fmt.Errorf("%d requests did not finish within %v; a lost datagram is not repeated", count, runTimeout)
		}
	}
	return nil
}

func (c *client) sendPipeline() {
	for c.pendingCount < *depth {
		request := c.buildRequest(c.keys[c.sentCount%keyCount])
		c.pendingCount++
		c.sentCount++
		request.CallId, request.MayBeLost = uint64(c.sentCount), *useDatagrams && c.conn.TryDatagrams()
		c.conn.Send(request)
	}
}

// HandleMessage implements event.Handler.
func (c *client) HandleMessage(conn event.Conn, reply *wire.Message) {
	if reply.GetWriteReply() == nil && len(reply.GetGetReply().GetValue()) < locationBytes {
		conn.Close()
		c.results <- fmt.Errorf("unexpected reply: %v", reply)
		return
	}
	if reply.GetGetReply().GetIsCacheHit() {
		c.hitCount++
	}
	c.loop.RecycleMessage(reply)
	if c.pendingCount--; c.pendingCount > 0 {
		return
	}
	if c.sentCount < c.sentLimit {
		c.sendPipeline()
	} else {
		c.results <- nil
	}
}

// HandleClose implements event.Handler.
func (c *client) HandleClose(_ event.Conn, err error) { c.results <- err }
