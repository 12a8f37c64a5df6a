package integration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	loadBucket   = "registers"
	loadKeyCount = 8
	// operationTimeout is below the 30 s in which a retried write is deduplicated.
	operationTimeout = 20 * time.Second
	// progressCount is the number of answers that each worker must get between two faults.
	progressCount = 40
)

// executor performs one operation. An error means that its outcome is unknown.
type executor func(ctx context.Context, call operation) (outcome, error)

// load is a set of workers that read and write a few keys, and record what they see.
type load struct {
	t       *testing.T
	history history
	// answeredCounts has one counter per worker.
	answeredCounts []atomic.Int64
	firstError     atomic.Pointer[error]
	isStopping     atomic.Bool
	workers        sync.WaitGroup
}

// startMixedLoad uses Go clients and HTTP clients. The Go client sends a key to one cache, which
// sees all its writes, so only the HTTP clients make caches depend on the witnesses all the time.
func startMixedLoad(c *testCluster) *load {
	executors := []executor{newClientExecutor(c.dialClient()), newClientExecutor(c.dialClient())}
	for index := range c.Endpoints() {
		executors = append(executors, newHTTPExecutor(c, index))
	}
	return startLoad(c.t, append(executors, executors...))
}

func startLoad(t *testing.T, executors []executor) *load {
	l := &load{t: t, history: history{startedAt: time.Now()}, answeredCounts: make([]atomic.Int64, len(executors))}
	for workerID, execute := range executors {
		l.workers.Go(func() { l.runWorker(workerID, execute) })
	}
	t.Cleanup(l.stop)
	l.waitForProgress()
	return l
}

func formatLoadKey(index int) string { return fmt.Sprintf("key-%d", index) }

func (l *load) runWorker(workerID int, execute executor) {
	random := rand.New(rand.NewPCG(1, uint64(workerID)))
	lastRead := map[string]outcome{}
	for sequence := uint64(1); !l.isStopping.Load(); sequence++ {
		call := operation{key: formatLoadKey(random.IntN(loadKeyCount)), firstSentAt: time.Now()}
		if random.IntN(2) == 0 {
			call.kind = operationKind(random.IntN(int(kindCount)))
		}
		if call.kind == kindPut || call.kind == kindPutIfUnchanged {
			call.value = uint64(workerID)<<32 | sequence
		}
		call.requestID = fmt.Sprintf("%d-%d", workerID, sequence)
		call.expectedValue, call.expectedVersion = lastRead[call.key].value, lastRead[call.key].version

		ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
		result, err := execute(ctx, call)
		cancel()
		if err != nil {
			result = outcome{isUnknown: true}
			l.firstError.CompareAndSwap(nil, &err)
		} else {
			l.answeredCounts[workerID].Add(1)
		}
		l.history.record(workerID, call, result, call.firstSentAt)
		if call.kind == kindGet {
			lastRead[call.key] = result
		}
		// The pause bounds the length of the history.
		time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
	}
}

// waitForProgress returns once every worker has received progressCount further answers.
func (l *load) waitForProgress() {
	l.t.Helper()
	targets := make([]int64, len(l.answeredCounts))
	for workerID := range targets {
		targets[workerID] = l.answeredCounts[workerID].Load() + progressCount
	}
	waitUntil(l.t, "the workers make progress", func() error {
		for workerID, target := range targets {
			if missing := target - l.answeredCounts[workerID].Load(); missing > 0 {
				return fmt.Errorf("worker %d lacks %d answers; the first error is %w", workerID, missing, l.getFirstError())
			}
		}
		return nil
	})
}

func (l *load) getFirstError() error {
	if err := l.firstError.Load(); err != nil {
		return *err
	}
	return nil
}

func (l *load) stop() {
	l.isStopping.Store(true)
	l.workers.Wait()
}

func (l *load) stopAndRequireLinearizable() {
	l.t.Helper()
	l.waitForProgress()
	l.stop()
	l.t.Logf("checking %d operations; first error: %v", len(l.history.operations), l.getFirstError())
	require.Equal(l.t, porcupine.Ok, l.history.checkLinearizability())
}

// newClientExecutor leaves all retries to the Go client.
func newClientExecutor(c *client.Client) executor {
	return func(ctx context.Context, call operation) (result outcome, err error) {
		var object *client.Object
		switch call.kind {
		case kindGet:
			object, err = c.Get(ctx, client.GetRequest{Bucket: loadBucket, Key: call.key})
		case kindDelete:
			var deleted *client.DeleteResult
			if deleted, err = c.Delete(ctx, client.DeleteRequest{Bucket: loadBucket, Key: call.key, ReturnPrevious: true}); err == nil {
				object = deleted.Previous
			}
		default:
			request := client.PutRequest{Bucket: loadBucket, Key: call.key, Size: call.value, ReturnPrevious: true}
			request.IfVersion, request.IfAbsent = call.getCondition()
			var put *client.PutResult
			if put, err = c.Put(ctx, request); err == nil {
				object = put.Previous
			}
		}
		if object != nil {
			result.value, result.version = object.Size, object.Version
		}
		if result.isRejected = errors.Is(err, client.ErrFailedPrecondition); result.isRejected || errors.Is(err, client.ErrNotFound) {
			err = nil
		}
		return result, err
	}
}

// newHTTPExecutor prefers one cache. After a failure it retries on the next, with the same request ID.
func newHTTPExecutor(c *testCluster, preferredIndex int) executor {
	httpClient, err := adminclient.NewHTTPClientForRole(c.CertificateDirectory(), certs.RoleClient)
	require.NoError(c.t, err)
	var caches []zephyrv1connect.MetadataServiceClient
	for _, endpoint := range c.Endpoints() {
		caches = append(caches, zephyrv1connect.NewMetadataServiceClient(httpClient, adminclient.GetBaseURL(endpoint, c.CertificateDirectory())))
	}
	return func(ctx context.Context, call operation) (outcome, error) {
		for index := preferredIndex; ; index++ {
			attemptContext, cancel := context.WithTimeout(ctx, 2*time.Second)
			object, err := callOverHTTP(attemptContext, caches[index%len(caches)], call)
			cancel()
			switch code := connect.CodeOf(err); {
			case err == nil || code == connect.CodeNotFound || code == connect.CodeFailedPrecondition:
				return outcome{isRejected: code == connect.CodeFailedPrecondition, value: object.GetSize(), version: object.GetVersion()}, nil
			case ctx.Err() != nil:
				return outcome{}, err
			case connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded && code != connect.CodeResourceExhausted:
				c.t.Errorf("%+v failed with an error that is not retryable: %v", call, err)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// callOverHTTP returns the object that a get read or a write replaced.
func callOverHTTP(ctx context.Context, cache zephyrv1connect.MetadataServiceClient, call operation) (*zephyrv1.Object, error) {
	switch call.kind {
	case kindGet:
		response, err := cache.Get(ctx, connect.NewRequest(&zephyrv1.GetRequest{Bucket: loadBucket, Key: call.key}))
		if err != nil {
			return nil, err
		}
		return response.Msg.Object, nil
	case kindDelete:
		response, err := cache.Delete(ctx, connect.NewRequest(&zephyrv1.DeleteRequest{
			Bucket: loadBucket, Key: call.key, ReturnPrevious: true, RequestId: call.requestID, FirstSentAt: timestamppb.New(call.firstSentAt),
		}))
		if err != nil {
			return nil, err
		}
		return response.Msg.Previous, nil
	default:
		request := &zephyrv1.PutRequest{
			Bucket: loadBucket, Key: call.key, Size: call.value, ReturnPrevious: true,
			RequestId: call.requestID, FirstSentAt: timestamppb.New(call.firstSentAt),
		}
		request.IfVersion, request.IfAbsent = call.getCondition()
		response, err := cache.Put(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return response.Msg.Previous, nil
	}
}

func (o operation) getCondition() (ifVersion *uint64, ifAbsent bool) {
	if o.kind != kindPutIfUnchanged || o.expectedVersion == 0 {
		return nil, o.kind == kindPutIfUnchanged
	}
	return &o.expectedVersion, false
}
