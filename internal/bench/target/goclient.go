package target

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const typicalObjectBytes = 256

// NewGoClient returns a Zephyr cluster that is reached through package client.
func NewGoClient(ctx context.Context, endpoints []string, certificateDirectory string) (Target, error) {
	native, err := newNativeTarget(ctx, endpoints, certificateDirectory)
	if err != nil {
		return nil, err
	}
	return goClientTarget{native, func(ctx context.Context) (BlockingClient, error) {
		dialed, err := client.Dial(ctx, client.Config{
			Endpoints: endpoints, Proxy: native.config.ProxyAddress, CertificateDirectory: certificateDirectory, Logger: slog.New(slog.DiscardHandler),
		})
		return goClient{dialed}, err
	}}, nil
}

// goClientTarget takes its loops and cross-cache readers from the core of package client, because
// the public API cannot choose a cache.
type goClientTarget struct {
	*nativeTarget
	dial Blocking
}

// NewLoop implements Target.
func (t goClientTarget) NewLoop() (*transport.Loop, error) { return t.newWaitingLoop() }

// NewClient implements Target.
func (t goClientTarget) NewClient(ctx context.Context, loop *transport.Loop) (Client, error) {
	return t.dial.NewClient(ctx, loop)
}

type goClient struct{ client *client.Client }

func (c goClient) Get(ctx context.Context, request *zephyrv1.GetRequest) (*wire.GetReply, *wire.Error) {
	object, err := c.client.Get(ctx, client.GetRequest{Bucket: request.Bucket, Key: request.Key})
	if errors.Is(err, client.ErrNotFound) {
		return encodeGetReply(nil)
	} else if err != nil {
		return nil, convertClientError(err)
	}
	return &wire.GetReply{Value: appendObject(make([]byte, 0, typicalObjectBytes), object)}, nil
}

func (c goClient) Put(ctx context.Context, request *zephyrv1.PutRequest) (*wire.WriteReply, *wire.Error) {
	result, err := c.client.Put(ctx, client.PutRequest{
		Bucket: request.Bucket, Key: request.Key,
		Size: request.Size, Checksum: request.Checksum, Location: request.Location, UserMetadata: request.UserMetadata,
		IfVersion: request.IfVersion, IfAbsent: request.IfAbsent, EnqueuePrevious: request.EnqueuePrevious,
		RequestID: request.RequestId, FirstSentAt: convertTime(request.FirstSentAt),
	})
	if err != nil {
		return nil, convertClientError(err)
	}
	return &wire.WriteReply{Version: result.Object.Version}, nil
}

func (c goClient) Delete(ctx context.Context, request *zephyrv1.DeleteRequest) (*wire.WriteReply, *wire.Error) {
	if _, err := c.client.Delete(ctx, client.DeleteRequest{Bucket: request.Bucket, Key: request.Key, EnqueuePrevious: request.EnqueuePrevious}); err != nil {
		return nil, convertClientError(err)
	}
	return &wire.WriteReply{}, nil
}

func (c goClient) List(ctx context.Context, request *zephyrv1.ListRequest) (*wire.ListReply, *wire.Error) {
	page, err := c.client.List(ctx, client.ListRequest{
		Bucket: request.Bucket, Prefix: request.Prefix, Delimiter: request.Delimiter,
		StartAfter: request.StartAfter, MaxKeys: int(request.MaxKeys), PageToken: request.PageToken,
	})
	if err != nil {
		return nil, convertClientError(err)
	}
	var items, encoded []byte
	for index := range page.Objects {
		encoded = appendObject(encoded[:0], &page.Objects[index])
		if index == 0 {
			items = make([]byte, 0, len(page.Objects)*(len(encoded)+16))
		}
		items = protowire.AppendBytes(protowire.AppendTag(items, keys.ObjectsField, protowire.BytesType), encoded)
	}
	for _, prefix := range page.CommonPrefixes {
		items = protowire.AppendString(protowire.AppendTag(items, keys.CommonPrefixesField, protowire.BytesType), prefix)
	}
	return &wire.ListReply{Items: items, NextPageToken: page.NextPageToken}, nil
}

func (c goClient) Close() { _ = c.client.Close() } // Close always returns nil.

// appendObject encodes object for the checker, without modified_at, which is not checked.
func appendObject(buffer []byte, object *client.Object) []byte {
	buffer = protowire.AppendString(protowire.AppendTag(buffer, keys.KeyField, protowire.BytesType), object.Key)
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, keys.VersionField, protowire.VarintType), object.Version)
	return keys.AppendBody(buffer, &zephyrv1.PutRequest{
		Size: object.Size, Checksum: object.Checksum, Location: object.Location, UserMetadata: object.UserMetadata,
	})
}

func convertTime(timestamp *timestamppb.Timestamp) time.Time {
	if timestamp == nil {
		return time.Time{}
	}
	return timestamp.AsTime()
}

func convertClientError(err error) *wire.Error {
	code := client.CodeUnavailable
	if failure, isClientError := errors.AsType[*client.Error](err); isClientError {
		code = failure.Code
	}
	return newFailure(string(code), err)
}
