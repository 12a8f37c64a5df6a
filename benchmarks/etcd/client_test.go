package main

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// memoryKV implements the part of etcd's KV service that kvClient uses.
type memoryKV struct {
	etcdserverpb.KVClient
	mutex    sync.Mutex
	pairs    []*mvccpb.KeyValue // in key order
	revision int64
}

func (m *memoryKV) findKey(key []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(m.pairs, key, func(pair *mvccpb.KeyValue, key []byte) int { return bytes.Compare(pair.Key, key) })
}

func (m *memoryKV) storePair(put *etcdserverpb.PutRequest) *etcdserverpb.ResponseHeader {
	m.revision++
	index, exists := m.findKey(put.Key)
	if !exists {
		m.pairs = slices.Insert(m.pairs, index, nil)
	}
	m.pairs[index] = &mvccpb.KeyValue{Key: put.Key, Value: put.Value, ModRevision: m.revision}
	return &etcdserverpb.ResponseHeader{Revision: m.revision}
}

func (m *memoryKV) Range(_ context.Context, request *etcdserverpb.RangeRequest, _ ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	endKey, limit := request.RangeEnd, int(request.Limit)
	if endKey == nil {
		endKey, limit = append(bytes.Clone(request.Key), 0), 1
	}
	start, _ := m.findKey(request.Key)
	end, _ := m.findKey(endKey)
	count := max(0, end-start)
	return &etcdserverpb.RangeResponse{Kvs: slices.Clone(m.pairs[start:][:min(count, limit)]), More: count > limit}, nil
}

func (m *memoryKV) Put(_ context.Context, request *etcdserverpb.PutRequest, _ ...grpc.CallOption) (*etcdserverpb.PutResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &etcdserverpb.PutResponse{Header: m.storePair(request)}, nil
}

func (m *memoryKV) Txn(_ context.Context, request *etcdserverpb.TxnRequest, _ ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var revision int64
	if index, exists := m.findKey(request.Compare[0].Key); exists {
		revision = m.pairs[index].ModRevision
	}
	if revision != request.Compare[0].GetModRevision() {
		return &etcdserverpb.TxnResponse{}, nil
	}
	return &etcdserverpb.TxnResponse{Succeeded: true, Header: m.storePair(request.Success[0].GetRequestPut())}, nil
}

func (m *memoryKV) DeleteRange(_ context.Context, request *etcdserverpb.DeleteRangeRequest, _ ...grpc.CallOption) (*etcdserverpb.DeleteRangeResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index, exists := m.findKey(request.Key); exists {
		m.pairs = slices.Delete(m.pairs, index, index+1)
	}
	return &etcdserverpb.DeleteRangeResponse{}, nil
}

func TestClientPassesTheChecker(t *testing.T) {
	load, err := workload.Load("../../internal/bench/testdata/contended.json")
	require.NoError(t, err)
	client := kvClient{kv: &memoryKV{}, connection: io.NopCloser(nil)}
	measurement, err := bench.Run(t.Context(), bench.Options{
		Workload: load, Share: keyspace.Share{Count: 1}, PreloadStreamCount: 1, Timeout: time.Minute, Progress: io.Discard,
		Target: target.Blocking(func(context.Context) (target.BlockingClient, error) { return client, nil }),
	})
	require.NoError(t, err)
	result := measurement.Summarize()
	require.Empty(t, result.ViolationExamples)
	require.Empty(t, result.ErrorCounts)
	require.Empty(t, result.Failures)
	require.NotZero(t, result.Classes["browser"].List.OK)
}

func TestOnlyTooManyRequestsIsARefusal(t *testing.T) {
	for sent, expected := range map[error]wire.Code{
		rpctypes.ErrGRPCRequestTooManyRequests: wire.Code_CODE_RESOURCE_EXHAUSTED,
		rpctypes.ErrGRPCNoSpace:                wire.Code_CODE_UNAVAILABLE,
		rpctypes.ErrGRPCNotLeader:              wire.Code_CODE_UNAVAILABLE,
	} {
		received := status.Error(status.Code(sent), status.Convert(sent).Message())
		require.Equal(t, expected, convertError(received).Code, sent)
	}
}
