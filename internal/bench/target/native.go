package target

import (
	"context"
	"log/slog"
	"net/netip"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// loopbackPolling keeps a server from paying for waking the generator, which it does not for a remote client. A reply's
// wait for the next poll counts as latency.
var loopbackPolling = transport.TimedPolling{Interval: 150 * time.Microsecond, MaxInputGap: 2 * time.Millisecond}

type nativeTarget struct {
	credentials *certs.Credentials
	config      clientcore.Config
}

// NewNative returns a Zephyr cluster that is reached through the core of the Go client.
func NewNative(ctx context.Context, endpoints []string, certificateDirectory string) (Target, error) {
	return newNativeTarget(ctx, endpoints, certificateDirectory)
}

func newNativeTarget(ctx context.Context, endpoints []string, certificateDirectory string) (*nativeTarget, error) {
	credentials, err := adminclient.LoadCredentials(certificateDirectory, certs.RoleClient)
	if err != nil {
		return nil, err
	}
	config, err := clientcore.Endpoints{Addresses: endpoints, Credentials: credentials}.Discover(ctx, context.WithoutCancel(ctx))
	if err != nil {
		return nil, err
	}
	// Failures are counted in the result. Hundreds of clients would each log them as well.
	config.Logger = slog.New(slog.DiscardHandler)
	return &nativeTarget{credentials: credentials, config: config}, nil
}

// IsAsynchronous reports whether the clients of system do all their work on their loops.
func IsAsynchronous(system Target) bool {
	_, isNative := system.(*nativeTarget)
	return isNative
}

// UseProxy implements Proxied.
func (n *nativeTarget) UseProxy(address, _ string) {
	n.config.ProxyAddress = address
	n.credentials.TrustProxy(address)
}

// NewLoop implements Target.
func (n *nativeTarget) NewLoop() (*transport.Loop, error) {
	config := transport.LoopConfig{Credentials: n.credentials, Logger: n.config.Logger}
	if address, err := netip.ParseAddrPort(n.config.CacheAddresses[0]); err == nil && address.Addr().IsLoopback() {
		config.Polling = loopbackPolling
	}
	return transport.NewLoop(config)
}

// newWaitingLoop returns a loop that does not poll, for clients that run on other goroutines.
func (n *nativeTarget) newWaitingLoop() (*transport.Loop, error) {
	return transport.NewLoop(transport.LoopConfig{Credentials: n.credentials, Logger: n.config.Logger})
}

// NewClient implements Target.
func (n *nativeTarget) NewClient(_ context.Context, loop *transport.Loop) (Client, error) {
	return nativeClient{clientcore.New(loop, n.config)}, nil
}

// NewCrossCacheReaders implements Cached.
func (n *nativeTarget) NewCrossCacheReaders(_ context.Context, loop *transport.Loop) ([]Client, error) {
	return []Client{n.newReader(loop, 1)}, nil
}

// newReader returns a client that reads each key from its cache of the given rank.
func (n *nativeTarget) newReader(loop *transport.Loop, rank int) Client {
	config := n.config
	config.GetRank, config.ProxyAddress = rank, ""
	return nativeClient{clientcore.New(loop, config)}
}

// nativeClient drops the cancellation handles of clientcore.
type nativeClient struct{ *clientcore.Client }

func (c nativeClient) Get(request *zephyrv1.GetRequest, timeout time.Duration, done func(*wire.GetReply, *wire.Error)) {
	c.Client.Get(request, timeout, done)
}

func (c nativeClient) Put(request *zephyrv1.PutRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	c.Client.Put(request, timeout, done)
}

func (c nativeClient) Delete(request *zephyrv1.DeleteRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	c.Client.Delete(request, timeout, done)
}

func (c nativeClient) List(request *zephyrv1.ListRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error)) {
	c.Client.List(request, timeout, done)
}
