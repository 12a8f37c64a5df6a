package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

// floodModel is a gate in front of a backend that serves one call per serviceTime, and those of the quiet account first.
type floodModel struct {
	gate        *gate
	serviceTime time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
	floodCounts
}

type floodCounts struct{ successCount, earlyRefusalCount, lateRefusalCount, quietFailureCount int }

type modelCall struct {
	*floodModel
	isQuiet bool
}

func (c modelCall) Start(started unary.Ticket) {
	go func() {
		t, wait := started.(*ticket), time.Duration(0)
		t.pause()
		c.mutex.Lock()
		if !c.isQuiet {
			wait = max(0, time.Until(c.busyUntil))
		}
		c.busyUntil = time.Now().Add(max(0, time.Until(c.busyUntil)) + c.serviceTime)
		c.mutex.Unlock()
		time.Sleep(wait + c.serviceTime)
		t.recordGrant(&wire.Message{QueueWaitMilliseconds: uint32(wait.Milliseconds())})
		t.resume()
		t.End()
		if wait < time.Second { // The caller's timeout.
			c.count(&c.successCount)
		}
	}()
}

func (c modelCall) Refuse(*unary.Response) { c.countRefusal(&c.lateRefusalCount) }

func (c modelCall) countRefusal(counter *int) {
	if c.isQuiet {
		counter = &c.quietFailureCount
	}
	c.count(counter)
}

func (m *floodModel) count(counter *int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*counter++
}

// offerLoad offers factor times the capacity for duration, beside a few quiet calls.
func (m *floodModel) offerLoad(factor float64, duration time.Duration) floodCounts {
	const stepCount = 10
	conn := &connection{}
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(stepCount * m.serviceTime) {
		for index := range int(factor*stepCount) + 1 {
			call, body := modelCall{m, index == 0}, `{"bucket":"flood"}`
			if call.isQuiet {
				body = `{"bucket":"quiet"}`
			}
			if !m.gate.tryOffer(conn, callShapes[zephyrv1connect.MetadataServiceGetProcedure].estimateDemand([]byte(body), true, 0), call, nil) {
				call.countRefusal(&m.earlyRefusalCount)
			}
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	counts := m.floodCounts
	m.floodCounts = floodCounts{}
	return counts
}

func TestCallersWithoutALimitAreServedAtTheCapacityAndRefusedOnArrival(t *testing.T) {
	const capacity = 1000
	// The smaller budget limits the running calls by their memory, and the larger one by their credit.
	for _, capacityBytes := range []int{8 << 20, 1 << 30} {
		synctest.Test(t, func(t *testing.T) {
			clients := budget.New(budget.Config{CapacityBytes: capacityBytes})
			m := &floodModel{gate: newGate(clients), serviceTime: time.Second / capacity}
			assert.Zero(t, m.offerLoad(4, 2*time.Second).quietFailureCount)
			var earlyCount, lateCount int
			for second := range 10 {
				counts := m.offerLoad(4, time.Second)
				assert.Greater(t, counts.successCount, capacity*9/10, "second %d", second)
				assert.Zero(t, counts.quietFailureCount)
				earlyCount, lateCount = earlyCount+counts.earlyRefusalCount, lateCount+counts.lateRefusalCount
			}
			assert.Greater(t, earlyCount, 9*lateCount)
			m.offerLoad(0.5, time.Second)
			counts := m.offerLoad(0.5, 2*time.Second)
			assert.Equal(t, floodCounts{successCount: counts.successCount}, counts)

			time.Sleep(2 * time.Second)
			assert.Zero(t, clients.GetUsage().UsedBytes)
			assert.Zero(t, m.gate.activeCount.Load())
			assert.True(t, m.gate.memory.IsEmpty())
		})
	}
}

func TestFloodIsRefusedBeforeTheBackendAndAQuietAccountPassesOnItsConnection(t *testing.T) {
	const callCount = 600
	for name, encoding := range map[string]connect.ClientOption{
		"grpc": connect.WithGRPC(), "grpc-web": connect.WithGRPCWeb(), "json": connect.WithProtoJSON(),
		"grpc+json":     connect.WithClientOptions(connect.WithGRPC(), connect.WithProtoJSON()),
		"grpc-web+json": connect.WithClientOptions(connect.WithGRPCWeb(), connect.WithProtoJSON()),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backend := withholdingBackend{answerRequest, make(chan func(), callCount)}
			address, clients := startServerWithBackends(t, budget.Config{CapacityBytes: 64 << 20, MaxConnectionCount: 100}, backend, backend)
			service := zephyrv1connect.NewMetadataServiceClient(newHTTPClient(true), "http://"+address, encoding)
			listBucket := func(bucket string) error {
				_, err := service.List(t.Context(), connect.NewRequest(&zephyrv1.ListRequest{Bucket: bucket, MaxKeys: 100}))
				return err
			}
			require.NoError(t, listBucket("quiet"))
			failures := make(chan error, callCount)
			for range callCount {
				go func() { failures <- listBucket("flood") }()
			}
			for resultCount := 0; resultCount+len(backend.withheld) < callCount; {
				select {
				case err := <-failures:
					require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), err)
					require.ErrorContains(t, err, "the node is overloaded")
					if resultCount++; resultCount%100 == 1 {
						require.NoError(t, listBucket("quiet"))
					}
				case <-time.After(10 * time.Millisecond): // The last call may reach the backend instead.
				}
			}
			require.Equal(t, 1, clients.GetUsage().ConnectionCount)
			require.Less(t, len(backend.withheld), callCount/10)
			for len(backend.withheld) > 0 {
				(<-backend.withheld)()
				require.NoError(t, <-failures)
			}
		})
	}
}

func TestClientThatReadsNoRepliesDelaysOnlyItsOwnFlowOnItsConnection(t *testing.T) {
	item := keys.AppendValue(nil, 1, 1, keys.AppendBody(nil, &zephyrv1.PutRequest{Location: bytes.Repeat([]byte("x"), 12<<10)}))
	var callCount atomic.Int32
	backend := backendFunc(func(*wire.Message) *wire.Message {
		callCount.Add(1)
		return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: item}}}
	})
	address, _ := startServerWithBackends(t, budget.Config{CapacityBytes: 16 << 20, MaxConnectionCount: 100, StallTimeout: time.Hour}, backend, backend)
	slowClient := newHTTPClient(true)
	slowClient.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}
	sendGet := func(client *http.Client, bucket string) (status int, body io.Reader) {
		response, err := client.Post("http://"+address+zephyrv1connect.MetadataServiceGetProcedure, "application/json", strings.NewReader(`{"bucket":"`+bucket+`"}`))
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		return response.StatusCode, response.Body
	}
	status, body := sendGet(slowClient, "slow")
	for status == http.StatusOK {
		status, body = sendGet(slowClient, "slow")
	}
	text, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Contains(t, string(text), "the node is overloaded")
	require.Less(t, callCount.Load(), int32(30))
	for bucket, client := range map[string]*http.Client{"quiet": slowClient, "slow": newHTTPClient(true)} {
		status, _ = sendGet(client, bucket)
		require.Equal(t, http.StatusOK, status, bucket)
	}
}

func TestCallsWithIncompleteBodiesHoldNoCredit(t *testing.T) {
	url, client := startDirectServer(t, silentBackend{}, backendFunc(answerRequest))+zephyrv1connect.MetadataServiceGetProcedure, newHTTPClient(true)
	for range 2 * maxActiveCount {
		body, bodyWriter := io.Pipe()
		defer bodyWriter.Close()
		go func() {
			if response, err := client.Post(url, "application/json", body); err == nil {
				_ = response.Body.Close()
			}
		}()
		_, _ = bodyWriter.Write(bytes.Repeat([]byte(" "), 33<<10))
	}
	response, err := newHTTPClient(true).Post(url, "application/json", strings.NewReader("{}"))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestOnlyAFullFlowIsRefusedOnArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(budget.New(budget.Config{CapacityBytes: 1 << 20}))
		g.activeCount.Store(maxActiveCount)
		offerCall := func(account uint32) bool {
			return g.tryOffer(&connection{}, demand{work: admission.Work{Account: account, Cost: 1}}, make(blockedCall, 1), nil)
		}
		waitingCount := 0
		for ; offerCall(1); waitingCount++ {
			require.LessOrEqual(t, waitingCount*admission.BytesPerCost, 1<<20)
		}
		require.True(t, offerCall(2))
		time.Sleep(2 * maxGateTime)
		require.True(t, g.queue.IsEmpty())
	})
}
