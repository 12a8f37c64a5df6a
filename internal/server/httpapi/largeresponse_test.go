package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

const largeMetadataBytes, largePageObjectCount = 8000, 32

// newLargeObjectBackend answers each call with objects whose metadata repeats character.
func newLargeObjectBackend(character string) backendFunc {
	metadata := map[string]string{"m": strings.Repeat(character, largeMetadataBytes)}
	value := keys.AppendValue(nil, 1, 1, keys.AppendBody(nil, &zephyrv1.PutRequest{UserMetadata: metadata}))
	page := &zephyrv1.ListResponse{}
	for index := range largePageObjectCount {
		page.Objects = append(page.Objects, &zephyrv1.Object{Key: fmt.Sprint(index), UserMetadata: metadata})
	}
	items, _ := page.MarshalVT()
	return func(request *wire.Message) *wire.Message {
		switch {
		case request.GetGet() != nil:
			return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: value}}}
		case request.GetList() != nil:
			return &wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{Items: items, NextPageToken: "next"}}}
		default:
			return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{Previous: value}}}
		}
	}
}

func formatSingleKindBatch(name string, count int, otherFields string) string {
	operations := formatOperations(name, "healthy", count, otherFields)
	return formatBatch(operations[:1], operations[1:])
}

func TestEscapedObjectsAreReturnedWithinTheBudget(t *testing.T) {
	const operationCount = 350
	for name, test := range map[string]struct {
		path, body    string
		expectedCount int
	}{
		"gets":    {batchPath, formatSingleKindBatch("get", operationCount, ""), operationCount},
		"deletes": {batchPath, formatSingleKindBatch("delete", operationCount, `,"return_previous":true`), operationCount},
		"a page":  {listPath, `{"bucket":"healthy"}`, 1},
	} {
		runInBubble(t, smallestBudgetBytes, func(s *bubbleServer) {
			var maxWriteBytes, maxUsedBytes int
			s.backend.backendFunc = newLargeObjectBackend("\x01")
			s.observeWrite = func(data []byte) {
				maxWriteBytes, maxUsedBytes = max(maxWriteBytes, len(data)), max(maxUsedBytes, s.clients.GetUsage().UsedBytes)
			}
			var outcomes outcomeCounts
			s.startCall(test.path, test.body, &outcomes)
			s.calls.Wait()
			require.Equal(t, map[string]int{"ok": test.expectedCount}, outcomes.counts, name)
			require.Less(t, maxWriteBytes, partBufferBytes, name)
			require.Less(t, maxUsedBytes, smallestBudgetBytes/4, name)
		})
	}
}

func TestConcurrentBatchesReturnEveryObjectThatTheyFetch(t *testing.T) {
	const batchCount, getCount = 16, 350
	runInBubble(t, smallestBudgetBytes, func(s *bubbleServer) {
		var fetchCount atomic.Int32
		answer := newLargeObjectBackend("v")
		s.backend.backendFunc = func(request *wire.Message) *wire.Message {
			fetchCount.Add(1)
			return answer(request)
		}
		s.observeWrite = func(data []byte) { time.Sleep(time.Duration(len(data)) * 5 * time.Nanosecond) }
		var outcomes outcomeCounts
		for range batchCount {
			s.startCall(batchPath, formatSingleKindBatch("get", getCount, ""), &outcomes)
		}
		s.calls.Wait()
		require.EqualValues(t, fetchCount.Load(), outcomes.counts["ok"])
		require.Greater(t, outcomes.counts["ok"], getCount)
	})
}

func TestEveryProtocolSendsALargeResponseInParts(t *testing.T) {
	const getCount = 120
	backend, batch := newLargeObjectBackend("\x01"), &zephyrv1.BatchRequest{}
	for index := range getCount {
		batch.Operations = append(batch.Operations, &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Get{Get: &zephyrv1.GetRequest{Key: fmt.Sprint(index)}}})
	}
	requireObjects := func(objects []*zephyrv1.Object, expectedCount int, name string) {
		require.Len(t, objects, expectedCount, name)
		for index, object := range objects {
			require.Equal(t, fmt.Sprint(index), object.GetKey(), name)
			require.True(t, object.UserMetadata["m"] == strings.Repeat("\x01", largeMetadataBytes), name)
		}
	}
	for _, directBackend := range []Backend{backend, nil} {
		address, _ := startServerWithBackends(t, budget.Config{CapacityBytes: smallestBudgetBytes, MaxConnectionCount: 100, StallTimeout: time.Hour}, backend, directBackend)
		for name, option := range map[string]connect.ClientOption{
			"json over HTTP/1.1": connect.WithProtoJSON(), "json over HTTP/2": connect.WithProtoJSON(),
			"proto over HTTP/1.1": connect.WithClientOptions(), "proto over HTTP/2": connect.WithClientOptions(),
			"grpc over HTTP/2": connect.WithGRPC(), "grpc-web over HTTP/1.1": connect.WithGRPCWeb(),
			"grpc with json over HTTP/2":     connect.WithClientOptions(connect.WithGRPC(), connect.WithProtoJSON()),
			"grpc-web with json over HTTP/2": connect.WithClientOptions(connect.WithGRPCWeb(), connect.WithProtoJSON()),
			"compressed grpc over HTTP/2":    connect.WithClientOptions(connect.WithGRPC(), connect.WithSendGzip()),
		} {
			client := zephyrv1connect.NewMetadataServiceClient(newHTTPClient(strings.HasSuffix(name, "HTTP/2")), "http://"+address, option)
			response, err := client.Batch(t.Context(), connect.NewRequest(batch))
			require.NoError(t, err, name)
			var objects []*zephyrv1.Object
			for _, result := range response.Msg.Results {
				objects = append(objects, result.GetGet().GetObject())
			}
			requireObjects(objects, getCount, name)

			page, err := client.List(t.Context(), connect.NewRequest(&zephyrv1.ListRequest{}))
			require.NoError(t, err, name)
			requireObjects(page.Msg.Objects, largePageObjectCount, name)
			require.Equal(t, "next", page.Msg.NextPageToken, name)
		}
	}
}

// The server's cleanup requires that no memory stays reserved.
func TestClientThatLeavesEndsAResponseInParts(t *testing.T) {
	backend := newLargeObjectBackend("\x01")
	for _, directBackend := range []Backend{backend, nil} {
		for _, isHTTP2 := range []bool{false, true} {
			address, _ := startServerWithBackends(t, budget.Config{CapacityBytes: smallestBudgetBytes, MaxConnectionCount: 100, StallTimeout: time.Hour}, backend, directBackend)
			response, err := newHTTPClient(isHTTP2).Post("http://"+address+batchPath, "application/json", strings.NewReader(formatSingleKindBatch("get", 350, "")))
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.StatusCode)
			_, err = io.CopyN(io.Discard, response.Body, 2*partBytes)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
	}
}

func TestBatchesThatWaitWithLargeResultsLeaveMemoryToOtherAccounts(t *testing.T) {
	const batchCount, getCount = 4, 350
	runInBubble(t, smallestBudgetBytes, func(s *bubbleServer) {
		s.backend.backendFunc = newLargeObjectBackend("v")
		var waiting, quiet outcomeCounts
		for index := range batchCount {
			account := fmt.Sprintf(`,"account":"%d"`, index)
			s.startCall(batchPath, formatBatch(formatOperations("get", "unavailable", 1, account), formatOperations("get", "healthy", getCount, account)), &waiting)
			time.Sleep(30 * time.Millisecond)
		}
		time.Sleep(maxUnchargedAge + 100*time.Millisecond)
		require.Less(t, s.clients.GetUsage().UsedBytes, smallestBudgetBytes/4)
		s.startCall(listPath, `{"bucket":"healthy"}`, &quiet)
		s.calls.Wait()
		require.Equal(t, map[string]int{"ok": 1}, quiet.counts)
		require.Equal(t, batchCount, waiting.counts["unavailable"]+waiting.counts["deadline_exceeded"])
	})
}

func TestListsOfManyAccountsReturnEveryPageThatTheyFetch(t *testing.T) {
	const listCount = 40
	runInBubble(t, smallestBudgetBytes, func(s *bubbleServer) {
		var fetchCount atomic.Int32
		answer := newLargeObjectBackend("v")
		s.backend.backendFunc = func(request *wire.Message) *wire.Message {
			fetchCount.Add(1)
			return answer(request)
		}
		s.sharedLease = s.clients.NewPeerLease()
		var outcomes outcomeCounts
		for index := range listCount {
			s.startCall(listPath, fmt.Sprintf(`{"bucket":"slow","account":"%d"}`, index), &outcomes)
		}
		s.calls.Wait()
		require.Positive(t, outcomes.counts["ok"])
		require.EqualValues(t, fetchCount.Load(), outcomes.counts["ok"])
	})
}

// pausedBackend stalls each request, and answers it after pause.
type pausedBackend struct {
	backendFunc
	pause time.Duration
}

func (b pausedBackend) SubmitAll(requests []*wire.Message, done func(int, *wire.Message), tryStall admission.StallFunc) {
	requests = slices.Clone(requests)
	go func() {
		time.Sleep(admission.MaxStandingWait)
		for index := range requests {
			tryStall(index, 1)
		}
		time.Sleep(b.pause - admission.MaxStandingWait)
		for index, request := range requests {
			done(index, b.backendFunc(request))
		}
	}()
}

func TestLargeBatchesOutlastAPauseOfTheirRange(t *testing.T) {
	const putCount = 1000
	for batchCount, pause := range map[int]time.Duration{1: 3 * time.Second, 2: 700 * time.Millisecond} {
		runInBubble(t, smallestBudgetBytes*3/2, func(s *bubbleServer) {
			mux := http.NewServeMux()
			Register(mux, pausedBackend{answerRequest, pause})
			s.handler = limitRequests(mux, nil)
			var outcomes outcomeCounts
			for index := range batchCount {
				fields := fmt.Sprintf(`,"account":"%d","user_metadata":{"m":%q}`, index, strings.Repeat("v", 2000/(batchCount*batchCount)))
				s.startCall(batchPath, formatSingleKindBatch("put", putCount, fields), &outcomes)
			}
			s.startCall(listPath, `{"bucket":"other"}`, &outcomeCounts{}) // It keeps the gate from being idle.
			s.calls.Wait()
			require.Equal(t, map[string]int{"ok": batchCount * putCount}, outcomes.counts)
		})
	}
}

func TestPendingOperationsDoNotKeepTheResultsOfTheirBatch(t *testing.T) {
	const batchCount, getCount = 8, 350
	readLiveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	runInBubble(t, smallestBudgetBytes, func(s *bubbleServer) {
		backend := &deferringBackend{backendFunc: newLargeObjectBackend("v")}
		mux := http.NewServeMux()
		Register(mux, backend)
		s.handler, s.timeoutMilliseconds = limitRequests(mux, nil), "100"
		initialBytes := readLiveBytes()
		for range batchCount {
			var outcomes outcomeCounts
			s.startCall(batchPath, formatBatch(formatOperations("get", "silent", 1, ""), formatOperations("get", "healthy", getCount, "")), &outcomes)
			s.calls.Wait()
			require.Equal(t, map[string]int{"ok": getCount, "deadline_exceeded": 1}, outcomes.counts)
		}
		keptBytes := readLiveBytes() - initialBytes
		for _, answer := range backend.answers {
			answer()
		}
		require.Less(t, keptBytes, batchCount*getCount*largeMetadataBytes/2)
	})
}

// deferringBackend leaves the replies for the bucket "silent" to the test.
type deferringBackend struct {
	backendFunc
	answers []func()
}

func (b *deferringBackend) SubmitAll(requests []*wire.Message, done func(int, *wire.Message), _ admission.StallFunc) {
	for index, request := range requests {
		if answer := func() { done(index, b.backendFunc(request)) }; request.GetGet().GetBucket() == "silent" {
			b.answers = append(b.answers, answer)
		} else {
			answer()
		}
	}
}
