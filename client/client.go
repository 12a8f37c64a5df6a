// Package client is the Go client of Zephyr, a linearizable metadata service for object stores.
//
// A [Client] sends each request to the cache that holds its key, moves to another cache when one
// fails, and retries until the context's deadline, or for 5 seconds if there is none. A retried
// write is applied at most once. Share one Client among all goroutines of a process, so that their
// requests are batched.
//
// The package runs on Linux only.
package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const maxThreadCount = 256

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints are the HTTP addresses (HOST:PORT) of some caches. One must be reachable during
	// Dial. The client learns the other caches by itself, and asks Endpoints again when it loses them.
	Endpoints []string
	// ClusterID is the ID that "zephyr init" prints. The default is the cluster of most of the
	// Endpoints that answer during Dial. Either way, the client never talks to another cluster.
	ClusterID string
	// Proxy is the native address (HOST:PORT) of the "zephyr proxy" on this machine, if there is one. All calls then go
	// through it, and share its connections and packets with those of other processes. While the proxy is down or
	// silent, the client uses the caches directly, so Endpoints is still required.
	Proxy string
	// CertificateDirectory holds ca.crt, ROLE.crt and ROLE.key. Empty means plaintext.
	CertificateDirectory string
	// Role selects the certificate in CertificateDirectory. The default is "client".
	Role string
	// MaxBatchDelay is the longest that a request waits for concurrent ones to share a network
	// write with. The default is 1.5 ms. Calls wait over 0.25 ms only for a loaded cache, and a sequential caller never
	// waits. A busy client also looks for new calls and replies only at short intervals. Separately, a cache whose machine
	// has too many packets asks each client to space its own, by up to 1.5 s. A negative value disables all these waits.
	MaxBatchDelay time.Duration
	// MaxOutstanding is the number of unfinished calls at which new ones of the accounts with the most
	// fail with ErrResourceExhausted. Other accounts can exceed it by a quarter. At that number, calls for an unavailable
	// range or cell fail with their last error instead of waiting until their deadline. The default is 65,536.
	MaxOutstanding int
	// ThreadCount is the number of event loops. They divide the cells among them, so a cluster of one cell uses one, as
	// does a client with a Proxy. The default is one for every 16 usable CPUs.
	ThreadCount int
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	clusterID   uint64
	credentials *certs.Credentials
	group       *clientcore.Group
	// members has the same order as group.Members.
	members []*member
	// cancelDiscovery aborts the background requests to the endpoints.
	cancelDiscovery context.CancelFunc
	closeOnce       sync.Once
}

// member is one of a client's threads.
type member struct {
	loop *transport.Loop
	// core and running are used only on loop.
	core    *clientcore.Client
	running callSet
	// isBatching lets loop collect the calls and replies of one tick.
	isBatching bool
}

// Dial connects to a cluster and loads its routing map. It waits for a slow or busy cluster until the
// deadline of ctx. Without one, it waits 5 seconds for an endpoint and 5 for the map. It fails at once if
// every endpoint refuses the connection. ctx limits only the call itself.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if config.MaxOutstanding < 0 {
		return nil, fmt.Errorf("zephyr: MaxOutstanding is %d; it must not be negative", config.MaxOutstanding)
	}
	if config.ThreadCount < 0 || config.ThreadCount > maxThreadCount {
		return nil, fmt.Errorf("zephyr: ThreadCount is %d, expected 0 to %d", config.ThreadCount, maxThreadCount)
	}
	if _, _, err := net.SplitHostPort(config.Proxy); config.Proxy != "" && err != nil {
		return nil, fmt.Errorf("zephyr: Proxy is %q, expected HOST:PORT", config.Proxy)
	}
	c := &Client{}
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	c.cancelDiscovery = cancel
	if err := c.connect(ctx, lifetime, config); err != nil {
		cancel()
		return nil, fmt.Errorf("zephyr: %w", err)
	}
	return c, nil
}

func (c *Client) connect(ctx, lifetime context.Context, config Config) (err error) {
	if config.CertificateDirectory != "" {
		if c.credentials, err = certs.Load(config.CertificateDirectory, cmp.Or(config.Role, certs.RoleClient)); err != nil {
			return err
		}
	}
	c.credentials.TrustProxy(config.Proxy)
	endpoints := clientcore.Endpoints{Addresses: slices.Clone(config.Endpoints), Credentials: c.credentials}
	if endpoints.ClusterID, err = event.ParseClusterID(config.ClusterID); err != nil {
		return err
	}
	coreConfig, err := endpoints.Discover(ctx, lifetime)
	if err != nil {
		return err
	}
	c.clusterID, coreConfig.ProxyAddress = coreConfig.ClusterID, config.Proxy
	coreConfig.MaxBatchDelay, coreConfig.MaxOutstanding, coreConfig.Logger = config.MaxBatchDelay, config.MaxOutstanding, config.Logger
	if err = c.startMembers(config, coreConfig); err == nil {
		err = c.members[0].waitUntilReady(ctx)
	}
	if err != nil {
		_ = c.Close()
	}
	return err
}

func (c *Client) startMembers(config Config, coreConfig clientcore.Config) error {
	loops := make([]event.Loop, cmp.Or(config.ThreadCount, clientcore.GetDefaultLoopCount()))
	if config.Proxy != "" {
		loops = loops[:1]
	}
	for index := range loops {
		loop, err := transport.NewLoop(transport.LoopConfig{Credentials: c.credentials, Logger: config.Logger, IsClientOnly: true})
		if err != nil {
			return err
		}
		loops[index], c.members = loop, append(c.members, &member{loop: loop, isBatching: config.MaxBatchDelay >= 0})
	}
	c.members[0].loop.Run(func() { c.group = clientcore.NewGroup(loops, coreConfig) })
	for index, core := range c.group.Members {
		c.members[index].core = core
		// Each call would otherwise wake the loop twice. journal/go-client.md has the measurements.
		loop, polling := c.members[index].loop, transport.TimedPolling{
			Interval: batching.MinClientDelay, MaxInputGap: 2 * batching.MinClientDelay, IsUseful: core.HasIndependentArrivals,
		}
		loop.Run(func() { loop.SetPolling(polling) })
	}
	return nil
}

func (m *member) waitUntilReady(ctx context.Context) error {
	results := make(chan bool, 1)
	m.loop.Run(func() { m.core.AwaitReady(getTimeout(ctx), func(isReady bool) { results <- isReady }) })
	select {
	case isReady := <-results:
		if isReady {
			return nil
		}
	case <-ctx.Done():
	}
	err := cmp.Or(ctx.Err(), context.DeadlineExceeded)
	var routingError error
	if m.loop.Run(func() { routingError = m.core.GetRoutingError() }); routingError != nil {
		return fmt.Errorf("load the routing map: %w (%w)", err, routingError)
	}
	return fmt.Errorf("load the routing map: %w", err)
}

// GetClusterID returns the ID of the only cluster that the client talks to, in the form of
// Config.ClusterID. A cluster that was restored from a backup has an ID of its own.
func (c *Client) GetClusterID() string { return event.FormatClusterID(c.clusterID) }

// ReloadCertificates reads CertificateDirectory again, for the connections opened from now on.
// After an error the old certificates stay in use. Without TLS it does nothing.
func (c *Client) ReloadCertificates() error {
	if c.credentials == nil {
		return nil
	}
	return c.credentials.Reload()
}

// Close releases the client's connections and its threads. Unfinished and later calls fail with
// ErrClosed. Close always returns nil, and may be called more than once.
func (c *Client) Close() error {
	c.closeOnce.Do(func() {
		c.cancelDiscovery()
		for _, m := range c.members {
			m.loop.Close()
			for _, unfinished := range m.running {
				unfinished.finished <- newClosedError()
			}
		}
	})
	return nil
}
