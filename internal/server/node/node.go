// Package node assembles a store, witness or cache process: event loops, listeners, credentials,
// the HTTP port and the order of shutdown. It holds no protocol logic.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/goheap"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/h1server"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/transport"
	"github.com/zephyrline/zephyr/internal/server/httpapi"
)

const (
	maxThreadCount = 256
	// The Go scheduler would leave a store's loop behind a flush or a merge for up to 10 ms. With a
	// processor for each of them the kernel decides, and it prefers a thread that has slept.
	minStoreProcessorCount = 8
	// drainTimeout bounds the hand-off of work at shutdown, and closeTimeout the closing of files.
	drainTimeout = 10 * time.Second
	closeTimeout = 10 * time.Second
)

// service is the part of a node that depends on its role. Its methods run on the first loop.
type service interface {
	// Handlers returns the handler of inbound connections for each loop.
	Handlers() []event.Handler
	IsReady() bool
	// Drain hands work to other nodes and then calls done.
	Drain(done func())
	// Close releases the service's resources and then calls done.
	Close(done func())
}

// environment is what a node provides to its service.
type environment struct {
	memoryLimiter memoryLimiter

	config      *Config
	description *wire.Node
	logger      *slog.Logger
	metrics     *prometheus.Registry
	// storeMetrics belongs to the open store, if there is one. A store that rejoins starts anew.
	storeMetrics atomic.Pointer[prometheus.Registry]
	loops        []*transport.Loop
	// routes is served to every authenticated peer, and adminRoutes to the admin role.
	routes, adminRoutes *http.ServeMux
	// apiBackend is set by a service that answers MetadataService.
	apiBackend httpapi.Backend
	// fatalErrors has space for the first error that the node cannot survive.
	fatalErrors chan error
}

func (e *environment) reportFatal(err error) {
	select {
	case e.fatalErrors <- err:
	default:
	}
}

// Node is a running store, witness or cache.
type Node struct {
	environment
	// credentials is nil without TLS, and faults without fault injection.
	credentials *certs.Credentials
	faults      *transport.Faults

	budgets      budgets
	listener     *transport.Listener
	httpListener net.Listener
	httpServer   *h1server.Server
	service      service
	isDraining   atomic.Bool
}

// Start opens the node's ports and its data directory, and starts to serve. The node joins its
// cluster in the background. Start also sets the process's garbage collection pacing and the
// priorities of its threads.
func Start(config Config) (*Node, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	n := &Node{environment: environment{
		config: &config, description: config.describeNode(), logger: config.Logger.With("node", config.Name),
		metrics: newRegistry(), routes: http.NewServeMux(), adminRoutes: http.NewServeMux(),
		fatalErrors: make(chan error, 1),
	}}
	if config.MemoryBytes >= minHugeHeapMemoryBytes {
		goheap.UseHugePages(heapHeadroomFactor * int(getHeadroomBytes(config.MemoryBytes)))
	}
	goheap.KeepHeadroom(getHeadroomBytes(config.MemoryBytes))
	n.memoryLimiter.start(config.getRuntimeBytes())
	// The ports come first, so that a failed start binds no new data directory to a bad address.
	for _, step := range []func() error{n.loadCertificates, n.openPorts, n.applyBudgets, n.startLoops, n.offerDatagrams, n.openService} {
		if err := step(); err != nil {
			n.closeTransport()
			return nil, err
		}
	}
	handlers := make([]event.Handler, len(n.loops))
	for index, handler := range n.service.Handlers() {
		handlers[index] = rpc.Serve(handler)
	}
	n.listener.Serve(n.loops, handlers)
	n.startHTTPServer()
	n.logger.Info("started", "role", member.FormatRole(config.Role), "cell", config.Cell,
		"address", n.description.Address, "http_address", n.description.HttpAddress,
		"tls", n.credentials != nil, "memory_bytes", config.MemoryBytes, "threads", len(n.loops))
	return n, nil
}

// FatalErrors delivers an error after which the process must exit.
func (n *Node) FatalErrors() <-chan error { return n.fatalErrors }

// Shutdown hands off the node's work and then closes it. The end of ctx cuts the hand-off short.
func (n *Node) Shutdown(ctx context.Context) error {
	n.logger.Info("draining")
	n.isDraining.Store(true)
	drainContext, cancelDrain := context.WithTimeout(ctx, drainTimeout)
	defer cancelDrain()
	err := errors.Join(n.waitOnLoop(drainContext, n.service.Drain), n.httpServer.Shutdown(drainContext))
	if errors.Is(err, context.DeadlineExceeded) {
		n.logger.Warn("stopping before the drain is complete", "timeout", drainTimeout)
	}
	n.httpServer.Close()

	closeContext, cancelClose := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancelClose()
	if err := n.waitOnLoop(closeContext, n.service.Close); err != nil {
		return fmt.Errorf("the %s did not close within %v", member.FormatRole(n.config.Role), closeTimeout)
	}
	n.closeTransport()
	n.logger.Info("stopped")
	return nil
}

// waitOnLoop starts operation on the first loop, and waits until it calls done or ctx ends.
func (n *Node) waitOnLoop(ctx context.Context, operation func(done func())) error {
	finished := make(chan struct{})
	n.loops[0].Post(func() { operation(func() { close(finished) }) })
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *Node) openPorts() (err error) {
	if n.listener, err = transport.Listen(n.config.ListenAddress, n.credentials); err != nil {
		return fmt.Errorf("open the native port: %w", err)
	}
	if n.httpListener, err = net.Listen("tcp", n.config.HTTPListenAddress); err != nil {
		return fmt.Errorf("open the HTTP port: %w", err)
	}
	return nil
}

func (n *Node) startLoops() error {
	if n.config.EnableFaultInjection {
		n.faults = transport.NewFaults()
	}
	config := transport.LoopConfig{
		Credentials: n.credentials, Address: n.description.Address, Faults: n.faults,
		Logger: n.logger, Metrics: transport.NewMetrics(n.metrics),
	}
	loopCount := 1
	if n.config.Role == wire.NodeRole_NODE_ROLE_CACHE {
		loopCount, config.Intake = n.config.Cache.ThreadCount, batching.CacheIntake
		config.PoolBytes, _ = n.config.getPoolBytes()
	}
	for range loopCount {
		loop, err := transport.NewLoop(config)
		if err != nil {
			return err
		}
		n.loops = append(n.loops, loop)
	}
	switch n.config.Role {
	case wire.NodeRole_NODE_ROLE_CACHE:
		if err := transport.PinLoops(n.loops); err != nil {
			n.logger.Warn("cannot pin the event loops, which raises the tail latency", "error", err)
		}
	case wire.NodeRole_NODE_ROLE_STORE:
		if runtime.GOMAXPROCS(0) < minStoreProcessorCount && os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(minStoreProcessorCount)
		}
	default:
	}
	return nil
}

func (n *Node) offerDatagrams() error {
	if n.config.Role != wire.NodeRole_NODE_ROLE_CACHE || n.config.Cache.DisableDatagrams {
		return nil
	}
	if err := n.listener.OfferDatagrams(n.loops); err != nil {
		return fmt.Errorf("open the native port for UDP, which --no-datagrams turns off: %w", err)
	}
	return nil
}

func (n *Node) openService() (err error) {
	open := map[wire.NodeRole]func(*environment) (service, error){
		wire.NodeRole_NODE_ROLE_STORE:   openStoreService,
		wire.NodeRole_NODE_ROLE_WITNESS: openWitnessService,
		wire.NodeRole_NODE_ROLE_CACHE:   openCacheService,
	}[n.config.Role]
	n.loops[0].Run(func() { n.service, err = open(&n.environment) })
	return err
}

func (n *Node) closeTransport() {
	if n.listener != nil {
		n.listener.Close()
	}
	if n.httpListener != nil {
		n.httpListener.Close()
	}
	for _, loop := range n.loops {
		loop.Close()
	}
}

// newRegistry returns a registry with the metrics of the process, the Go runtime and the build.
func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	prometheus.WrapRegistererWithPrefix("zephyr_", registry).MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector(), collectors.NewBuildInfoCollector())
	return registry
}
