package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Field numbers of zephyr.v1.Object and zephyr.v1.ListResponse.
const (
	keyField            = 1
	versionField        = 2
	objectsField        = 1
	commonPrefixesField = 2
)

// kvClient maps Zephyr's calls to etcd's KV service. Keys have Zephyr's storage encoding, a value
// is an encoded object without its key and version, and the version is the key's mod revision.
// Reads are linearizable, which is etcd's default.
type kvClient struct {
	kv         etcdserverpb.KVClient
	connection io.Closer
}

func (c kvClient) Get(ctx context.Context, request *zephyrv1.GetRequest) (*wire.GetReply, *wire.Error) {
	response, err := c.kv.Range(ctx, &etcdserverpb.RangeRequest{Key: keys.Encode(request.Bucket, request.Key)})
	if err != nil {
		return nil, convertError(err)
	}
	if len(response.Kvs) == 0 {
		return &wire.GetReply{}, nil
	}
	return &wire.GetReply{Value: appendObject(nil, response.Kvs[0])}, nil
}

func (c kvClient) Put(ctx context.Context, request *zephyrv1.PutRequest) (*wire.WriteReply, *wire.Error) {
	value, err := (&zephyrv1.Object{
		Size: request.Size, Checksum: request.Checksum, Location: request.Location,
		ModifiedAt: timestamppb.Now(), UserMetadata: request.UserMetadata,
	}).MarshalVT()
	if err != nil {
		return nil, convertError(err)
	}
	put := &etcdserverpb.PutRequest{Key: keys.Encode(request.Bucket, request.Key), Value: value}
	if request.IfAbsent || request.IfVersion != nil {
		return c.putIfRevision(ctx, put, int64(request.GetIfVersion()))
	}
	response, err := c.kv.Put(ctx, put)
	if err != nil {
		return nil, convertError(err)
	}
	return &wire.WriteReply{Version: uint64(response.Header.Revision)}, nil
}

// putIfRevision takes 0 as the mod revision of a missing key.
func (c kvClient) putIfRevision(ctx context.Context, put *etcdserverpb.PutRequest, revision int64) (*wire.WriteReply, *wire.Error) {
	response, err := c.kv.Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key: put.Key, Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: revision},
		}},
		Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}},
	})
	if err != nil {
		return nil, convertError(err)
	}
	if !response.Succeeded {
		return nil, &wire.Error{Code: wire.Code_CODE_FAILED_PRECONDITION}
	}
	return &wire.WriteReply{Version: uint64(response.Header.Revision)}, nil
}

func (c kvClient) Delete(ctx context.Context, request *zephyrv1.DeleteRequest) (*wire.WriteReply, *wire.Error) {
	if _, err := c.kv.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: keys.Encode(request.Bucket, request.Key)}); err != nil {
		return nil, convertError(err)
	}
	return &wire.WriteReply{}, nil
}

// List makes one Range call, groups its keys by the delimiter, and so may return a short page.
// The page token is the lowest key that the page does not cover.
func (c kvClient) List(ctx context.Context, request *zephyrv1.ListRequest) (*wire.ListReply, *wire.Error) {
	prefix, delimiter := keys.Encode(request.Bucket, request.Prefix), []byte(request.Delimiter)
	// findItem returns the common prefix of key or nil, and the lowest key of a later item.
	findItem := func(key []byte) (commonPrefix, nextKey []byte) {
		if suffix, hasPrefix := bytes.CutPrefix(key, prefix); hasPrefix && len(delimiter) > 0 {
			if index := bytes.Index(suffix, delimiter); index >= 0 {
				commonPrefix = key[:len(prefix)+index+len(delimiter)]
				return commonPrefix, keys.GetPrefixEnd(commonPrefix)
			}
		}
		return nil, append(bytes.Clone(key), 0)
	}
	nextKey := prefix
	if request.PageToken != "" {
		nextKey = []byte(request.PageToken)
	} else if request.StartAfter >= request.Prefix {
		_, nextKey = findItem(keys.Encode(request.Bucket, request.StartAfter))
	}
	response, err := c.kv.Range(ctx, &etcdserverpb.RangeRequest{
		Key: nextKey, RangeEnd: keys.GetPrefixEnd(prefix), Limit: int64(cmp.Or(request.MaxKeys, keys.MaxListKeys)),
	})
	if err != nil {
		return nil, convertError(err)
	}
	reply, keyOffset := &wire.ListReply{}, len(request.Bucket)+1
	var object, commonPrefix []byte
	for _, pair := range response.Kvs {
		if bytes.Compare(pair.Key, nextKey) < 0 {
			continue
		}
		if commonPrefix, nextKey = findItem(pair.Key); commonPrefix != nil {
			reply.Items = appendBytesField(reply.Items, commonPrefixesField, commonPrefix[keyOffset:])
		} else {
			object = appendObject(appendBytesField(object[:0], keyField, pair.Key[keyOffset:]), pair)
			reply.Items = appendBytesField(reply.Items, objectsField, object)
		}
	}
	if response.More {
		reply.NextPageToken = string(nextKey)
	}
	return reply, nil
}

func (c kvClient) Close() { _ = c.connection.Close() } // It fails only if called twice.

// appendObject appends the fields of pair's object, except its key.
func appendObject(buffer []byte, pair *mvccpb.KeyValue) []byte {
	buffer = protowire.AppendTag(buffer, versionField, protowire.VarintType)
	return append(protowire.AppendVarint(buffer, uint64(pair.ModRevision)), pair.Value...)
}

func appendBytesField(buffer []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}

// convertError promises that nothing changed only for the refusal that precedes a proposal.
func convertError(err error) *wire.Error {
	code := wire.Code_CODE_UNAVAILABLE
	if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		code = wire.Code_CODE_RESOURCE_EXHAUSTED
	} else if status.Code(err) == codes.DeadlineExceeded {
		code = wire.Code_CODE_DEADLINE_EXCEEDED
	}
	return &wire.Error{Code: code, Message: err.Error()}
}
