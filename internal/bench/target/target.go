// Package target is the interface between the load generator and the system that it measures.
package target

import (
	"context"
	"log/slog"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/certs"
	"github.com/zephyrline/zephyr/internal/clientcore"
	"github.com/zephyrline/zephyr/internal/event"
	"github.com/zephyrline/zephyr/internal/transport"
)

// Target creates clients, and the loops that they run on.
type Target interface {
	NewLoop() (*transport.Loop, error)
	// NewClient is called on loop. It returns a client that shares no connection with any other.
	NewClient(loop event.Loop) Client
}

// Client is an asynchronous client whose methods and callbacks run on one loop. A target with a
// blocking API calls it through event.Loop.Go.
//
// A callback runs exactly once, after its method has returned, with a reply or an error. The
// caller may reuse a request at once, but not what its fields refer to. For a write, the codes
// RESOURCE_EXHAUSTED and FAILED_PRECONDITION promise that nothing changed.
type Client interface {
	Get(request *zephyrv1.GetRequest, timeout time.Duration, done func(*wire.GetReply, *wire.Error))
	Put(request *zephyrv1.PutRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error))
	Delete(request *zephyrv1.DeleteRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error))
	List(request *zephyrv1.ListRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error))
	// IsReady reports whether the client has finished connecting.
	IsReady() bool
}

// Native is a Zephyr cluster, reached through the core of the Go client.
type Native struct {
	credentials *certs.Credentials
	config      clientcore.Config
}

// NewNative returns the cluster whose caches have the HTTP addresses endpoints. nil credentials
// mean plaintext.
func NewNative(ctx context.Context, endpoints []string, credentials *certs.Credentials) (*Native, error) {
	addresses, err := clientcore.Discover(ctx, endpoints, credentials)
	if err != nil {
		return nil, err
	}
	// Failures are counted in the result. Hundreds of clients would each log them as well.
	config := clientcore.Config{CacheAddresses: addresses, Logger: slog.New(slog.DiscardHandler)}
	return &Native{credentials: credentials, config: config}, nil
}

// NewLoop implements Target.
func (n *Native) NewLoop() (*transport.Loop, error) {
	return transport.NewLoop(transport.LoopConfig{Credentials: n.credentials, Logger: n.config.Logger})
}

// NewClient implements Target.
func (n *Native) NewClient(loop event.Loop) Client {
	return nativeClient{clientcore.New(loop, n.config)}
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
