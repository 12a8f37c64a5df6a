package target

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// NewGoClient returns a Zephyr cluster that is reached through package client.
func NewGoClient(ctx context.Context, endpoints []string, certificateDirectory string) (Target, error) {
	native, err := newNativeTarget(ctx, endpoints, certificateDirectory)
	if err != nil {
		return nil, err
	}
	config := client.Config{Endpoints: endpoints, CertificateDirectory: certificateDirectory, Logger: slog.New(slog.DiscardHandler)}
	return goClientTarget{native, func(ctx context.Context) (BlockingClient, error) {
		dialed, err := client.Dial(ctx, config)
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
func (t goClientTarget) NewClient(ctx context.Context, loop event.Loop) (Client, error) {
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
	return encodeGetReply(convertObject(object))
}

func (c goClient) Put(ctx context.Context, request *zephyrv1.PutRequest) (*wire.WriteReply, *wire.Error) {
	result, err := c.client.Put(ctx, client.PutRequest{
		Bucket: request.Bucket, Key: request.Key,
		Size: request.Size, Checksum: request.Checksum, Location: request.Location, UserMetadata: request.UserMetadata,
		IfVersion: request.IfVersion, IfAbsent: request.IfAbsent,
		RequestID: request.RequestId, FirstSentAt: convertTime(request.FirstSentAt),
	})
	if err != nil {
		return nil, convertClientError(err)
	}
	return &wire.WriteReply{Version: result.Object.Version}, nil
}

func (c goClient) Delete(ctx context.Context, request *zephyrv1.DeleteRequest) (*wire.WriteReply, *wire.Error) {
	if _, err := c.client.Delete(ctx, client.DeleteRequest{Bucket: request.Bucket, Key: request.Key}); err != nil {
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
	response := &zephyrv1.ListResponse{CommonPrefixes: page.CommonPrefixes, NextPageToken: page.NextPageToken}
	for index := range page.Objects {
		response.Objects = append(response.Objects, convertObject(&page.Objects[index]))
	}
	return encodeListReply(response)
}

func (c goClient) Close() { _ = c.client.Close() } // Close always returns nil.

// convertObject omits modified_at, which is not checked.
func convertObject(object *client.Object) *zephyrv1.Object {
	return &zephyrv1.Object{
		Key: object.Key, Version: object.Version, Size: object.Size,
		Checksum: object.Checksum, Location: object.Location, UserMetadata: object.UserMetadata,
	}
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
