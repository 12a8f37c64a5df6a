package node

import (
	"context"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/transport"
	"github.com/zephyrline/zephyr/internal/proxy"
	"github.com/zephyrline/zephyr/internal/server/httpapi"
)

const (
	// maxDefaultProxyMemoryBytes leaves the machine to its front ends.
	maxDefaultProxyMemoryBytes = 1 << 30
	// A crowded loop of a proxy polls at proxyPollInterval, which saves a third of the CPU of four loops.
	proxyPollInterval      = time.Millisecond
	discoveryRetryInterval = time.Second
)

// ProxyConfig holds the settings of a proxy.
type ProxyConfig struct {
	// Endpoints are the HTTP addresses of some caches. They are required.
	Endpoints []string
	// ThreadCount is the number of event loops.
	ThreadCount int
}

func (c *Config) isProxy() bool { return c.Role == wire.NodeRole_NODE_ROLE_PROXY }

// discoverCluster blocks until an endpoint of a proxy has answered. It precedes openPorts, so that a caller's
// connection is refused meanwhile, and a Go client uses the caches directly.
func (n *node) discoverCluster() (err error) {
	if !n.config.isProxy() {
		return nil
	}
	endpoints := clientcore.Endpoints{Addresses: n.config.Proxy.Endpoints, Credentials: n.credentials, ClusterID: n.config.ClusterID}
	for {
		if n.proxyClient, err = endpoints.Discover(context.Background(), context.Background()); err == nil {
			return nil
		}
		n.logger.Warn("no endpoint leads to the cluster", "error", err)
		time.Sleep(discoveryRetryInterval)
		n.reloadChangedCertificates() // Nothing else does before Start has returned.
	}
}

type proxyService struct{ *proxy.Proxy }

func openProxyService(env *environment) (service, error) {
	env.proxyClient.Logger = env.logger
	started := proxy.New(env.getEventLoops(), proxy.Config{
		Address: env.description.Address, Client: env.proxyClient, BudgetBytes: env.config.getBudgetBytes().clients, Metrics: env.metrics,
	})
	for index, loop := range env.loops {
		isCrowded := func() bool { return started.IsCrowded(index) }
		loop.Post(func() {
			loop.SetPolling(transport.TimedPolling{Interval: proxyPollInterval, MaxInputGap: 2 * proxyPollInterval, IsUseful: isCrowded})
		})
	}
	env.apiBackend = started
	httpapi.Register(env.routes, started)
	return proxyService{started}, nil
}

// Drain has nothing to hand off: a Go client repeats its calls at the caches when its connection closes.
func (s proxyService) Drain(done func()) { done() }

func (s proxyService) Close(done func()) {
	s.Proxy.Close()
	done()
}
