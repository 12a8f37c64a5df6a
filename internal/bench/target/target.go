// Package target is the interface between the load generator and the system that it measures.
package target

import (
	"context"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// Target creates clients, and the loops that they run on.
type Target interface {
	NewLoop() (*transport.Loop, error)
	// NewClient is called on loop. It returns a client that shares no connection with any other.
	NewClient(ctx context.Context, loop *transport.Loop) (Client, error)
}

// Cached is a Target with several caches.
type Cached interface {
	// NewCrossCacheReaders is called on loop. For any key, at least one of the returned clients sends
	// its Get to a cache through which a write from a client of NewClient has not passed.
	NewCrossCacheReaders(ctx context.Context, loop *transport.Loop) ([]Client, error)
}

// Proxied is a Target whose clients can send through a proxy. All of Interfaces are.
type Proxied interface {
	// UseProxy takes the native and the HTTP address of the proxy. It must precede NewLoop. The cross-cache readers
	// still go to the caches.
	UseProxy(address, httpAddress string)
}

// ByteCounter is a Target whose requests the caches' transport metrics do not count.
type ByteCounter interface {
	// GetSentBytes returns the bytes that all its clients have written to their sockets.
	GetSentBytes() uint64
}

// Client is an asynchronous client whose methods and callbacks run on one loop. A target with a
// blocking API uses Blocking.
//
// A callback runs exactly once, after its method has returned, with a reply or an error. The
// caller may reuse a request at once, and from the callback on also the memory of its key, its bytes and its
// metadata. The reply to a Get is valid only during its callback. For a write, the codes RESOURCE_EXHAUSTED
// and FAILED_PRECONDITION promise that nothing changed.
type Client interface {
	Get(request *zephyrv1.GetRequest, timeout time.Duration, done func(*wire.GetReply, *wire.Error))
	Put(request *zephyrv1.PutRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error))
	Delete(request *zephyrv1.DeleteRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error))
	List(request *zephyrv1.ListRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error))
	// IsReady reports whether the client has finished connecting.
	IsReady() bool
	Close()
}

// BatchGetter is a Client that can read several keys in one call.
type BatchGetter interface {
	// GetBatch is like Client.Get for each of requests. The failure of any one fails the call.
	GetBatch(requests []*zephyrv1.GetRequest, timeout time.Duration, done func(*[]*wire.GetReply, *wire.Error))
}

// AttemptTimer is a Client that times the single attempts of its operations.
type AttemptTimer interface {
	// TakeLongestAttempt returns the longest attempt that has ended since the last call.
	TakeLongestAttempt() time.Duration
}

// Interfaces has a constructor for each way to reach a Zephyr cluster. endpoints are the HTTP
// addresses of caches, and an empty certificateDirectory means plaintext.
var Interfaces = map[string]func(ctx context.Context, endpoints []string, certificateDirectory string) (Target, error){
	"native": NewNative, "client": NewGoClient, "grpc": NewGRPC, "json": NewJSON, "json-h2": NewJSONOverHTTP2,
}
