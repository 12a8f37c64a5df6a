package target

import (
	"context"
	"log/slog"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// BlockingClient is a client with a blocking API that is safe for concurrent use. Its replies and
// errors are those of Client.
type BlockingClient interface {
	Get(ctx context.Context, request *zephyrv1.GetRequest) (*wire.GetReply, *wire.Error)
	Put(ctx context.Context, request *zephyrv1.PutRequest) (*wire.WriteReply, *wire.Error)
	Delete(ctx context.Context, request *zephyrv1.DeleteRequest) (*wire.WriteReply, *wire.Error)
	List(ctx context.Context, request *zephyrv1.ListRequest) (*wire.ListReply, *wire.Error)
	Close()
}

// Blocking is a Target that runs each request on its own goroutine, as a server's handlers would.
// The function returns a new client.
type Blocking func(ctx context.Context) (BlockingClient, error)

// NewLoop implements Target.
func (Blocking) NewLoop() (*transport.Loop, error) {
	return transport.NewLoop(transport.LoopConfig{Logger: slog.New(slog.DiscardHandler)})
}

// NewClient implements Target.
func (dial Blocking) NewClient(ctx context.Context, loop *transport.Loop) (Client, error) {
	client, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	return blockingAdapter{loop: loop, client: client}, nil
}

// blockingAdapter copies the strings that a caller may reuse, because a client may read them after its call has timed out.
type blockingAdapter struct {
	loop   *transport.Loop
	client BlockingClient
}

func startCall[Request, Reply any](
	loop *transport.Loop, call func(context.Context, *Request) (*Reply, *wire.Error),
	request *Request, timeout time.Duration, done func(*Reply, *wire.Error),
) {
	var reply *Reply
	var failure *wire.Error
	startedAt := loop.BeginCall()
	loop.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		reply, failure = call(ctx, request)
	}, func() {
		loop.EndCall(startedAt)
		done(reply, failure)
	})
}

func (a blockingAdapter) Get(request *zephyrv1.GetRequest, timeout time.Duration, done func(*wire.GetReply, *wire.Error)) {
	request = request.CloneVT()
	request.Key = strings.Clone(request.Key)
	startCall(a.loop, a.client.Get, request, timeout, done)
}

func (a blockingAdapter) Put(request *zephyrv1.PutRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	request = request.CloneVT()
	request.Key = strings.Clone(request.Key)
	for name, value := range request.UserMetadata {
		request.UserMetadata[name] = strings.Clone(value)
	}
	startCall(a.loop, a.client.Put, request, timeout, done)
}

func (a blockingAdapter) Delete(request *zephyrv1.DeleteRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	request = request.CloneVT()
	request.Key = strings.Clone(request.Key)
	startCall(a.loop, a.client.Delete, request, timeout, done)
}

func (a blockingAdapter) List(request *zephyrv1.ListRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error)) {
	startCall(a.loop, a.client.List, request.CloneVT(), timeout, done)
}

func (blockingAdapter) IsReady() bool { return true }

func (a blockingAdapter) Close() { a.client.Close() }
