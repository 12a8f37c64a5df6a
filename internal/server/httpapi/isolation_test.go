package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	getPath, putPath, batchPath = zephyrv1connect.MetadataServiceGetProcedure, zephyrv1connect.MetadataServicePutProcedure, zephyrv1connect.MetadataServiceBatchProcedure
	// smallBudgetBytes is the budget for clients of a cache in a store of 1 or 2 GiB.
	smallBudgetBytes = 64 << 20
)

// partialBackend fails the requests for the bucket "unavailable" at their timeout, and sheds those for the bucket
// "limited" after a wait in its queue. It answers all others at once.
type partialBackend struct{ backendFunc }

func (b partialBackend) SubmitAll(requests []*wire.Message, done func(int, *wire.Message)) {
	for index, request := range requests {
		switch request.GetGet().GetBucket() + request.GetPut().GetBucket() {
		case "unavailable":
			time.AfterFunc(rpc.GetTimeout(request), func() { done(index, rpc.NewError(wire.Code_CODE_UNAVAILABLE, "no leader")) })
		case "limited":
			refusal := rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "the account is at its limit")
			admission.WriteGrant(refusal, admission.MaxStandingWait, admission.MaxStandingWait, 0)
			time.AfterFunc(admission.MaxStandingWait, func() { done(index, refusal) })
		default:
			done(index, b.backendFunc(request))
		}
	}
}

// bubbleServer is the handler, gate and budget of a server without its sockets, for a synctest bubble.
type bubbleServer struct {
	handler http.Handler
	clients *budget.Budget
	gate    *gate
	calls   sync.WaitGroup
}

// measureInBubble returns the result of measure, which gets a new server of a partialBackend.
func measureInBubble(t *testing.T, capacityBytes int, measure func(s *bubbleServer) int) (result int) {
	synctest.Test(t, func(*testing.T) {
		mux, clients := http.NewServeMux(), budget.New(budget.Config{CapacityBytes: capacityBytes})
		Register(mux, partialBackend{answerRequest})
		s := &bubbleServer{handler: limitRequests(mux, nil), clients: clients, gate: newGate(clients)}
		result = measure(s)
		s.calls.Wait()
		time.Sleep(rpc.DefaultTimeout) // The gate's sweeps end.
	})
	return result
}

// postJSON sends body on a new connection, and returns the HTTP status.
func (s *bubbleServer) postJSON(path, body string) int {
	conn := &connection{gate: s.gate, lease: s.clients.NewPeerLease(), isEstablished: true}
	request := httptest.NewRequestWithContext(context.WithValue(context.Background(), connectionKey{}, conn), http.MethodPost, path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response := httptest.NewRecorder()
	s.handler.ServeHTTP(response, request)
	return response.Code
}

// startCall returns once the call has ended or waits. It adds 1 to refusalCount if the call is refused as a whole.
func (s *bubbleServer) startCall(path, body string, refusalCount *atomic.Int32) {
	s.calls.Go(func() {
		if s.postJSON(path, body) == http.StatusTooManyRequests {
			refusalCount.Add(1)
		}
	})
	synctest.Wait()
}

func formatOperations(name, bucket string, count int, otherFields string) (operations []string) {
	for index := range count {
		operations = append(operations, fmt.Sprintf(`{%q:{"bucket":%q,"key":"%d"%s}}`, name, bucket, index, otherFields))
	}
	return operations
}

func formatBatch(first, rest []string) string {
	return `{"operations":[` + strings.Join(first, ",") + "," + strings.Join(rest, ",") + "]}"
}

// A proxy retries each call until its timeout, like partialBackend. See journal/bugs/waiting-calls-fill-gate.md.
func TestKnownBugCallsOfManyAccountsForAnUnavailableCellFailThoseForAHealthyOne(t *testing.T) {
	const callCount, callInterval = 1200, 2500 * time.Microsecond
	countHealthyRefusals := func(accountCount int) int {
		return measureInBubble(t, smallBudgetBytes, func(s *bubbleServer) int {
			var otherCount, healthyCount atomic.Int32
			for index := range callCount {
				s.startCall(getPath, fmt.Sprintf(`{"bucket":"unavailable","key":"a","account":"%d"}`, index%accountCount), &otherCount)
				if index%20 == 0 {
					s.startCall(getPath, `{"bucket":"healthy","key":"a"}`, &healthyCount)
				}
				time.Sleep(callInterval)
			}
			s.calls.Wait()
			t.Logf("accountCount=%d: %d of %d healthy gets were refused", accountCount, healthyCount.Load(), callCount/20)
			return int(healthyCount.Load())
		})
	}
	require.Zero(t, countHealthyRefusals(1), "control: the same calls belong to one account")
	require.Positive(t, countHealthyRefusals(callCount))
}

// See journal/bugs/waiting-operation-holds-batch-memory.md.
func TestKnownBugOneOperationForAnUnavailableRangeFailsLaterBatches(t *testing.T) {
	const batchCount, getCount = 20, 249
	countRefusedBatches := func(putBucket string) int {
		body := formatBatch(formatOperations("get", "healthy", getCount, ""), formatOperations("put", putBucket, 1, `,"account":"other"`))
		return measureInBubble(t, smallBudgetBytes, func(s *bubbleServer) int {
			var refusalCount atomic.Int32
			for range batchCount {
				s.startCall(batchPath, body, &refusalCount)
				time.Sleep(100 * time.Millisecond)
			}
			s.calls.Wait()
			t.Logf("putBucket=%s: %d of %d batches were refused", putBucket, refusalCount.Load(), batchCount)
			return int(refusalCount.Load())
		})
	}
	require.Zero(t, countRefusedBatches("available"), "control: the range of the put is available")
	require.Positive(t, countRefusedBatches("unavailable"))
}

// See journal/bugs/batch-shed-with-first-account.md.
func TestKnownBugBatchIsRefusedForTheAccountOfItsFirstOperation(t *testing.T) {
	const putCount, putsPerBatch = 600, 30
	countRefusedBatches := func(isLimitedFirst bool) int {
		return measureInBubble(t, smallBudgetBytes, func(s *bubbleServer) int {
			var limitedCount, batchCount atomic.Int32
			for index := range putCount {
				if s.startCall(putPath, `{"bucket":"limited","key":"a"}`, &limitedCount); index%putsPerBatch == 0 {
					first, rest := formatOperations("put", fmt.Sprint("healthy", index), 20, ""), formatOperations("put", "limited", 1, "")
					if isLimitedFirst {
						first, rest = rest, first
					}
					s.startCall(batchPath, formatBatch(first, rest), &batchCount)
				}
				time.Sleep(5 * time.Millisecond)
			}
			s.calls.Wait()
			t.Logf("isLimitedFirst=%t: %d of %d batches were refused", isLimitedFirst, batchCount.Load(), putCount/putsPerBatch)
			return int(batchCount.Load())
		})
	}
	require.Zero(t, countRefusedBatches(false), "control: the limited account's operation is the last")
	require.Positive(t, countRefusedBatches(true))
}

// See journal/bugs/large-batch-never-fits.md.
func TestKnownBugValidLargeBatchIsRefusedByAnIdleNode(t *testing.T) {
	puts := formatOperations("put", "healthy", keys.MaxBatchOperations, `,"user_metadata":{"m":"`+strings.Repeat("v", 8000)+`"}`)
	body := formatBatch(puts[:1], puts[1:])
	require.Less(t, len(body), MaxBatchBytes)
	getStatus := func(capacityBytes int) int {
		return measureInBubble(t, capacityBytes, func(s *bubbleServer) int { return s.postJSON(batchPath, body) })
	}
	require.Equal(t, http.StatusOK, getStatus(4*smallBudgetBytes), "control: the budget is larger")
	require.Equal(t, http.StatusTooManyRequests, getStatus(smallBudgetBytes))
}
