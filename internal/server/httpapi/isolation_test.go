package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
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
	listPath           = zephyrv1connect.MetadataServiceListProcedure
	putPath, batchPath = zephyrv1connect.MetadataServicePutProcedure, zephyrv1connect.MetadataServiceBatchProcedure
	// smallBudgetBytes is the budget for clients of a cache in a store of 1 or 2 GiB.
	smallBudgetBytes    = 64 << 20
	smallestBudgetBytes = 16 << 20
)

// partialBackend fails the requests for the bucket "unavailable" at their timeout, or when they cannot stall. It sheds those for the bucket
// "limited" after a wait in its queue. It answers those for "slow" late, and all others at once.
type partialBackend struct {
	backendFunc
	// shedCount counts the requests that it has shed, and refusalCount those that the server has refused.
	shedCount, refusalCount atomic.Int32
}

func (*partialBackend) GetSettings() *wire.Settings { return nil }

func (b *partialBackend) CountRefusal(bool) { b.refusalCount.Add(1) }

func (b *partialBackend) CountMemoryRefusal() { b.refusalCount.Add(1) }

func (b *partialBackend) SubmitAll(requests []*wire.Message, done func(int, *wire.Message), tryStall admission.StallFunc) {
	for index, request := range requests {
		switch request.GetGet().GetBucket() + request.GetPut().GetBucket() + request.GetList().GetBucket() {
		case "unavailable":
			time.AfterFunc(admission.MaxStandingWait, func() {
				if tryStall(index, 2) {
					time.Sleep(rpc.GetTimeout(request) - admission.MaxStandingWait)
				}
				done(index, rpc.NewError(wire.Code_CODE_UNAVAILABLE, "no leader"))
			})
		case "slow":
			time.AfterFunc(admission.MaxStandingWait/2, func() { done(index, b.backendFunc(request)) })
		case "limited":
			b.shedCount.Add(1)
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
	backend *partialBackend
	// sharedLease is nil if each call has a lease of its own.
	sharedLease *budget.Lease
	// timeoutMilliseconds, unless it is empty, is the timeout of the next calls.
	timeoutMilliseconds string
	// observeWrite, unless it is nil, precedes each write of a response.
	observeWrite func(data []byte)
	clients      *budget.Budget
	gate         *gate
	calls        sync.WaitGroup
}

type observedRecorder struct {
	*httptest.ResponseRecorder
	observeWrite func(data []byte)
}

func (r observedRecorder) Write(data []byte) (int, error) {
	if r.observeWrite != nil {
		r.observeWrite(data)
	}
	return r.ResponseRecorder.Write(data)
}

// runInBubble passes test a new server of a partialBackend, and then requires that the server holds nothing.
func runInBubble(t *testing.T, capacityBytes int, test func(s *bubbleServer)) {
	synctest.Test(t, func(*testing.T) {
		mux, clients := http.NewServeMux(), budget.New(budget.Config{CapacityBytes: capacityBytes})
		s := &bubbleServer{handler: limitRequests(mux, nil), backend: &partialBackend{backendFunc: answerRequest}, clients: clients, gate: newGate(clients)}
		Register(mux, s.backend)
		s.gate.refusals.counter = s.backend
		test(s)
		s.calls.Wait()
		time.Sleep(rpc.DefaultTimeout) // The gate's sweeps end.
		s.gate.mutex.Lock()
		defer s.gate.mutex.Unlock()
		require.True(t, s.gate.memory.IsEmpty() && s.gate.queue.IsEmpty() && s.gate.largeShares.budget.IsEmpty())
		require.Zero(t, s.gate.activeCount.Load())
		require.Zero(t, clients.GetUsage().UsedBytes)
	})
}

// outcomeCounts counts calls, and the operations of the batches that have results, by their code or "ok".
type outcomeCounts struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (c *outcomeCounts) addResponse(body []byte) {
	type outcome struct{ Code string }
	var response struct {
		outcome
		Results []struct{ Error outcome }
	}
	if err := json.Unmarshal(body, &response); err != nil {
		response.Code = err.Error()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	if len(response.Results) == 0 {
		c.counts[cmp.Or(response.Code, "ok")]++
	}
	for _, result := range response.Results {
		c.counts[cmp.Or(result.Error.Code, "ok")]++
	}
}

// startCall sends the JSON body, and returns once the call has ended or waits. All calls have the same connection.serial.
func (s *bubbleServer) startCall(path, body string, outcomes *outcomeCounts) {
	conn := &connection{gate: s.gate, lease: cmp.Or(s.sharedLease, s.clients.NewPeerLease()), isEstablished: true}
	request := httptest.NewRequestWithContext(context.WithValue(context.Background(), connectionKey{}, conn), http.MethodPost, path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	if s.sharedLease != nil {
		request.ProtoMajor = 2
	}
	if s.timeoutMilliseconds != "" {
		request.Header.Set("Connect-Timeout-Ms", s.timeoutMilliseconds)
	}
	s.calls.Go(func() {
		response := observedRecorder{httptest.NewRecorder(), s.observeWrite}
		s.handler.ServeHTTP(response, request)
		outcomes.addResponse(response.Body.Bytes())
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

// A proxy retries each call until its timeout, like partialBackend.
func TestCallsForAnUnavailableCellFailNoneForAHealthyOne(t *testing.T) {
	const callCount, callInterval = 1200, 2500 * time.Microsecond
	for _, accountCount := range []int{1, callCount} {
		runInBubble(t, smallBudgetBytes, func(s *bubbleServer) {
			var waiting, healthy outcomeCounts
			for index := range callCount {
				s.startCall(putPath, fmt.Sprintf(`{"bucket":"unavailable","key":"a","account":"%d"}`, index%accountCount), &waiting)
				if index%20 == 0 {
					s.startCall(putPath, `{"bucket":"healthy","key":"a","account":"0"}`, &healthy)
				}
				time.Sleep(callInterval)
			}
			s.calls.Wait()
			require.Equal(t, map[string]int{"ok": callCount / 20}, healthy.counts, "accountCount=%d", accountCount)
		})
	}
}

func TestOperationForAnUnavailableRangeFailsNoOtherOfLaterBatches(t *testing.T) {
	const batchCount, getCount = 150, 249
	for _, putAccount := range []string{"healthy", "other"} {
		body := formatBatch(formatOperations("get", "healthy", getCount, ""), formatOperations("put", "unavailable", 1, `,"account":"`+putAccount+`"`))
		runInBubble(t, smallBudgetBytes, func(s *bubbleServer) {
			var outcomes outcomeCounts
			for range batchCount {
				s.startCall(batchPath, body, &outcomes)
				time.Sleep(40 * time.Millisecond)
			}
			s.calls.Wait()
			failureCount := outcomes.counts["unavailable"] + outcomes.counts["deadline_exceeded"]
			require.Equal(t, []int{batchCount * getCount, batchCount}, []int{outcomes.counts["ok"], failureCount}, "putAccount=%s: %v", putAccount, outcomes.counts)
		})
	}
}

// All batches share a connection, like those of a front end with HTTP/2.
func TestEachOperationOfABatchCountsForItsOwnAccount(t *testing.T) {
	const putCount, putsPerBatch, healthyCount = 600, 5, 20
	for _, isLimitedFirst := range []bool{false, true} {
		runInBubble(t, smallBudgetBytes, func(s *bubbleServer) {
			var limited, batches outcomeCounts
			for index := range putCount {
				if s.startCall(putPath, `{"bucket":"limited","key":"a"}`, &limited); index%putsPerBatch == 0 {
					first, rest := formatOperations("put", fmt.Sprint("healthy", index), healthyCount, ""), formatOperations("put", "limited", 1, "")
					if isLimitedFirst {
						first, rest = rest, first
					}
					s.startCall(batchPath, formatBatch(first, rest), &batches)
				}
				time.Sleep(5 * time.Millisecond)
			}
			s.calls.Wait()
			const batchCount = putCount / putsPerBatch
			require.Equal(t, map[string]int{"ok": batchCount * healthyCount, "resource_exhausted": batchCount}, batches.counts)
			require.EqualValues(t, putCount+batchCount, s.backend.shedCount.Load()+s.backend.refusalCount.Load(), "each refusal is counted once")
			require.Positive(t, s.backend.refusalCount.Load())
		})
	}
}

// Another connection holds a part of the budget, so the gate has more memory than the connection.
func TestLargeCallsLeaveMemoryToAQuietAccountOnTheirConnection(t *testing.T) {
	const stepCount = 100
	metadata := `,"user_metadata":{"m":"` + strings.Repeat("v", 2000) + `"}`
	largePuts, quietPuts := formatOperations("put", "slow", 50, metadata), formatOperations("put", "healthy", 5, metadata)
	for name, test := range map[string]struct {
		path     string
		getBody  func(step int) string
		interval time.Duration
	}{
		"batches of a flood":            {batchPath, func(int) string { return formatBatch(largePuts[:1], largePuts[1:]) }, 2 * time.Millisecond},
		"pages of an unavailable range": {listPath, func(step int) string { return fmt.Sprintf(`{"bucket":"unavailable","account":"%d"}`, step) }, 40 * time.Millisecond},
	} {
		runInBubble(t, 2*smallestBudgetBytes, func(s *bubbleServer) {
			var heavy, quiet outcomeCounts
			other := s.clients.NewPeerLease()
			other.Reserve(smallestBudgetBytes / 2)
			defer other.Release(smallestBudgetBytes / 2)
			s.sharedLease = s.clients.NewPeerLease()
			for step := range stepCount {
				s.startCall(test.path, test.getBody(step), &heavy)
				if step%5 == 0 {
					s.startCall(listPath, `{"bucket":"healthy"}`, &quiet)
					s.startCall(batchPath, formatBatch(quietPuts[:1], quietPuts[1:]), &quiet)
				}
				time.Sleep(test.interval)
			}
			s.calls.Wait()
			require.Equal(t, map[string]int{"ok": stepCount / 5 * (1 + len(quietPuts))}, quiet.counts, name)
		})
	}
}

func TestBatchAtItsDeadlineLeavesNoOperationInTheGate(t *testing.T) {
	runInBubble(t, smallBudgetBytes, func(s *bubbleServer) {
		var limited, batches outcomeCounts
		for index := range 200 {
			s.startCall(putPath, `{"bucket":"limited","key":"a"}`, &limited)
			if index%5 == 0 {
				s.timeoutMilliseconds = "30"
				s.startCall(batchPath, formatBatch(formatOperations("put", "healthy", 1, ""), formatOperations("put", "limited", 1, "")), &batches)
				s.timeoutMilliseconds = ""
			}
			time.Sleep(10 * time.Millisecond)
		}
		s.calls.Wait()
		require.Equal(t, 40, batches.counts["ok"])
		require.Positive(t, batches.counts["deadline_exceeded"])
	})
}

// No size between those that succeed and those that are too large is refused with a retryable error.
func TestEachSizeOfABatchHasAFinalResultOnTheSmallestNode(t *testing.T) {
	for _, name := range []string{"put", "get"} {
		codes := map[string]bool{}
		for bucketBytes := 1500; bucketBytes < 2200; bucketBytes += 50 { // The backend validates nothing.
			operations := formatOperations(name, "healthy"+strings.Repeat("y", bucketBytes), keys.MaxBatchOperations, "")
			runInBubble(t, smallestBudgetBytes, func(s *bubbleServer) {
				var outcomes outcomeCounts
				s.startCall(batchPath, formatBatch(operations[:1], operations[1:]), &outcomes)
				s.calls.Wait()
				for code := range outcomes.counts {
					codes[code] = true
				}
			})
		}
		require.Equal(t, map[string]bool{"ok": true, "invalid_argument": true}, codes, name)
	}
}

func TestLargeBatchSucceedsOnAnIdleNodeOrNamesItsLimit(t *testing.T) {
	largePuts := formatOperations("put", "healthy", keys.MaxBatchOperations, `,"user_metadata":{"m":"`+strings.Repeat("v", 8000)+`"}`)
	for _, test := range []struct {
		operations    []string
		capacityBytes int
		expected      []string
	}{
		{largePuts, smallBudgetBytes, []string{"ok", "unavailable"}}, // All are applied, but a response has only 3 MiB of objects.
		{largePuts, smallestBudgetBytes, []string{"invalid_argument"}},
		{largePuts[:250], smallestBudgetBytes, []string{"ok"}},
		{formatOperations("get", "healthy", keys.MaxBatchOperations, ""), smallestBudgetBytes, []string{"ok"}},
	} {
		runInBubble(t, test.capacityBytes, func(s *bubbleServer) {
			var outcomes outcomeCounts
			s.startCall(batchPath, formatBatch(test.operations[:1], test.operations[1:]), &outcomes)
			s.calls.Wait()
			require.Equal(t, test.expected, slices.Sorted(maps.Keys(outcomes.counts)), "%d operations, %d bytes", len(test.operations), test.capacityBytes)
		})
	}
}

// See journal/memory-shares.md.
func TestKnownBugCallsOfManyAccountsFillTheGateBeforeTheyStall(t *testing.T) {
	const duration = time.Second
	countHealthyRefusals := func(callsPerSecond int) (refusalCount int) {
		runInBubble(t, smallestBudgetBytes, func(s *bubbleServer) {
			var waiting, healthy outcomeCounts
			for index := range callsPerSecond {
				s.startCall(listPath, fmt.Sprintf(`{"bucket":"unavailable","account":"%d"}`, index), &waiting)
				if index%(callsPerSecond/10) == 0 {
					s.startCall(listPath, `{"bucket":"healthy"}`, &healthy)
				}
				time.Sleep(duration / time.Duration(callsPerSecond))
			}
			s.calls.Wait()
			refusalCount = healthy.counts["resource_exhausted"]
		})
		return refusalCount
	}
	require.Zero(t, countHealthyRefusals(20), "control: the calls stall before they fill the gate")
	require.Positive(t, countHealthyRefusals(400))
}

// Idle connections hold three quarters of the budget, and the calls of a burst the rest.
func TestBurstOverManyConnectionsLeavesNoCallWaitingForMemory(t *testing.T) {
	const callCount = smallestBudgetBytes / 4 / requestBytes
	runInBubble(t, smallestBudgetBytes, func(s *bubbleServer) {
		connections := s.clients.NewPeerLease()
		connections.Reserve(smallestBudgetBytes / 4 * 3)
		defer connections.Release(smallestBudgetBytes / 4 * 3)
		var burst, quiet outcomeCounts
		s.gate.activeCount.Add(maxActiveCount)
		for range callCount {
			s.startCall(putPath, `{"bucket":"burst","key":"a"}`, &burst)
		}
		s.gate.activeCount.Add(-maxActiveCount)
		time.Sleep(2 * admission.SweepInterval)
		s.startCall(putPath, `{"bucket":"quiet","key":"a"}`, &quiet)
		require.Equal(t, map[string]int{"ok": 1}, quiet.counts)
	})
}
