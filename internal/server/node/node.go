// Package node assembles a store, witness, cache or proxy process: event loops, listeners, credentials,
// the HTTP port and the order of shutdown. It holds no protocol logic.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/h1server"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/transport"
	"github.com/zephyrline/zephyr/internal/proxy"
	"github.com/zephyrline/zephyr/internal/server/httpapi"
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

// stopAnnouncer is a service on which the admission of a maintenance depends.
type stopAnnouncer interface {
	// AnnounceStop tells the controller that Drain follows.
	AnnounceStop()
}

var _, _, _ stopAnnouncer = &storeService{}, witnessService{}, cacheService{}

// environment is what a node provides to its service.
type environment struct {
	process *Process
	// credentials is nil without TLS.
	credentials *certs.Credentials
	config      *Config
	description *wire.Node
	logger      *slog.Logger
	metrics     *prometheus.Registry
	// storeMetrics belongs to the open store, if there is one. A store that rejoins starts anew.
	storeMetrics atomic.Pointer[prometheus.Registry]
	loops        []*transport.Loop
	// syncDelay is the injected delay of each fsync, in nanoseconds.
	syncDelay atomic.Int64
	// routes is served to every authenticated peer, and adminRoutes to the admin role.
	routes, adminRoutes *http.ServeMux
	// apiBackend is set by a service that answers MetadataService.
	apiBackend httpapi.Backend
	// proxyClient is set for a proxy.
	proxyClient clientcore.Config
}

func (e *environment) getEventLoops() []event.Loop {
	loops := make([]event.Loop, len(e.loops))
	for index, loop := range e.loops {
		loops[index] = loop
	}
	return loops
}

// node is a running store, witness, cache or proxy.
type node struct {
	environment
	// faults is nil without fault injection.
	faults *transport.Faults

	budgets      budgets
	listener     *transport.Listener
	httpListener net.Listener
	httpServer   *h1server.Server
	service      service
	isDraining   atomic.Bool
	healthChecks healthCheckHistory
}

func newNode(process *Process, config *Config) *node {
	return &node{environment: environment{
		process: process, config: config, description: config.describeNode(), logger: config.Logger.With("node", config.Name),
		metrics: newRegistry(config), routes: http.NewServeMux(), adminRoutes: http.NewServeMux(),
	}}
}

func (n *node) serve() {
	handlers := make([]event.Handler, len(n.loops))
	for index, handler := range n.service.Handlers() {
		handlers[index] = rpc.Serve(handler)
	}
	n.listener.Serve(n.loops, handlers)
	n.startHTTPServer()
	n.logger.Info("started", "role", member.FormatRole(n.config.Role), "cell", n.config.Cell,
		"address", n.description.Address, "http_address", n.description.HttpAddress,
		"tls", n.credentials != nil, "memory_bytes", n.config.MemoryBytes, "threads", len(n.loops))
}

// drain hands off the node's work until ctx ends, and closes its HTTP port.
func (n *node) drain(ctx context.Context) {
	n.logger.Info("draining")
	err := errors.Join(n.waitOnLoop(ctx, n.service.Drain), n.httpServer.Shutdown(ctx))
	if errors.Is(err, context.DeadlineExceeded) {
		n.logger.Warn("stopping before the drain is complete", "timeout", drainTimeout)
	}
	n.httpServer.Close()
}

// waitOnLoop starts operation on the first loop, and waits until it calls done or ctx ends.
func (n *node) waitOnLoop(ctx context.Context, operation func(done func())) error {
	finished := make(chan struct{})
	n.loops[0].Post(func() { operation(func() { close(finished) }) })
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *node) openPorts() (err error) {
	if n.listener, err = transport.Listen(n.config.ListenAddress, n.credentials); err != nil {
		return fmt.Errorf("open the native port: %w", err)
	}
	if n.config.Role == wire.NodeRole_NODE_ROLE_CACHE {
		if n.description.PortBinding, err = describePortBinding(n.listener.Addr(), n.description.Address); err != nil {
			n.logger.Warn("after a crash, this cache can delay a witness's revocation until its lease ends", "error", err)
		}
	}
	if n.httpListener, err = net.Listen("tcp", n.config.HTTPListenAddress); err != nil {
		return fmt.Errorf("open the HTTP port: %w", err)
	}
	return nil
}

func (n *node) startLoops() error {
	if n.config.EnableFaultInjection {
		n.faults = transport.NewFaults()
	}
	config := transport.LoopConfig{
		Credentials: n.credentials, Address: n.description.Address, Faults: n.faults,
		Logger: n.logger, Metrics: transport.NewMetrics(n.metrics),
	}
	loopCount := 1
	if n.config.Role == wire.NodeRole_NODE_ROLE_CACHE {
		loopCount, config.Intake = n.config.getCacheThreadCount(), batching.CacheIntake
		config.PoolBytes, _ = n.config.getPoolBytes()
	}
	if n.config.Role == wire.NodeRole_NODE_ROLE_STORE || n.config.Role == wire.NodeRole_NODE_ROLE_WITNESS {
		config.Polling = busyPolling
	}
	if n.config.isProxy() { // It dials as a client does.
		config.Address, config.IsClientOnly, config.Intake = "", true, batching.CacheIntake
		loopCount = cmp.Or(n.config.Proxy.ThreadCount, proxy.GetDefaultLoopCount())
	}
	for range loopCount {
		loop, err := transport.NewLoop(config)
		if err != nil {
			return err
		}
		n.loops = append(n.loops, loop)
	}
	return nil
}

func (n *node) offerDatagrams() error {
	isCache := n.config.Role == wire.NodeRole_NODE_ROLE_CACHE
	if !isCache && n.config.Role != wire.NodeRole_NODE_ROLE_WITNESS || n.config.Cache.DisableDatagrams {
		return nil
	}
	err := n.listener.OfferDatagrams(n.loops)
	switch {
	case err == nil:
		return nil
	case isCache:
		return fmt.Errorf("open the native port for UDP, which --no-datagrams turns off: %w", err)
	default:
		return fmt.Errorf("open the native port for UDP: %w", err)
	}
}

func (n *node) openService() (err error) {
	open := map[wire.NodeRole]func(*environment) (service, error){
		wire.NodeRole_NODE_ROLE_STORE:   openStoreService,
		wire.NodeRole_NODE_ROLE_WITNESS: openWitnessService,
		wire.NodeRole_NODE_ROLE_CACHE:   openCacheService,
		wire.NodeRole_NODE_ROLE_PROXY:   openProxyService,
	}[n.config.Role]
	n.loops[0].Run(func() { n.service, err = open(&n.environment) })
	return err
}

// closeTransport releases the native port only after the loops have stopped, as wire.PortBinding promises.
func (n *node) closeTransport() {
	for _, loop := range n.loops {
		loop.Close()
	}
	if n.listener != nil {
		n.listener.Close()
	}
	if n.httpListener != nil {
		n.httpListener.Close()
	}
}

// newRegistry returns a registry with the metrics of the build. One node of a process also has those of the process
// and the Go runtime, so that a sum counts them once.
func newRegistry(config *Config) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	prefixed := prometheus.WrapRegistererWithPrefix("zephyr_", registry)
	prefixed.MustRegister(collectors.NewBuildInfoCollector())
	if !config.isGuest {
		prefixed.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	}
	return registry
}
