package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// newProxyFixture replaces the fixture's client by one whose proxy is scripted like a cache.
func newProxyFixture(t *testing.T) (*fixture, *simloop.Process) {
	f := newFixture(t, Config{})
	f.client.Close()
	f.startCache("proxy")
	process := f.world.StartProcess("front-end")
	f.client = New(process, Config{CacheAddresses: []string{"a"}, ProxyAddress: "proxy"})
	f.waitUntil(f.client.IsReady)
	return f, process
}

func TestClientWithProxyHasOneConnection(t *testing.T) {
	f, process := newProxyFixture(t)
	f.runLoad(100, 30*time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(100)
	assert.Equal(t, map[string]int{"proxy": 100}, f.takeCounts())
	assert.Equal(t, 1, process.CountConnections())
}

func TestProxyGetsTheWholeTimeoutAndItsReplyIsFinal(t *testing.T) {
	for _, code := range []wire.Code{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_RESOURCE_EXHAUSTED, wire.Code_CODE_DEADLINE_EXCEEDED} {
		f, _ := newProxyFixture(t)
		f.failAttempts(code)
		f.startPut(1, time.Minute)
		f.waitForResults(1)
		assert.Equal(t, code, f.failures[0].Code)
		require.Len(t, f.received, 1)
		assert.Equal(t, time.Minute, rpc.GetTimeout(f.received[0].message))
	}
}

func TestWriteThatLosesItsProxyKeepsItsIdentityAndItsUnknownOutcome(t *testing.T) {
	f, _ := newProxyFixture(t)
	f.respond = func(address string) *wire.Message {
		if address == "proxy" {
			f.caches[address].Crash(true)
		}
		return rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "scripted")
	}
	f.startPut(1, 0)
	f.waitForResults(1)
	assert.Equal(t, wire.Code_CODE_UNAVAILABLE, f.failures[0].Code, "RESOURCE_EXHAUSTED would promise that nothing changed")
	require.Greater(t, len(f.received), 1)
	first, repeated := f.received[0].message.GetPut(), f.received[1].message.GetPut()
	assert.NotEmpty(t, first.RequestId)
	assert.True(t, first.EqualVT(repeated))
}

func TestClientBypassesAFailedProxyAndReturnsToIt(t *testing.T) {
	for _, isPause := range []bool{false, true} {
		f, process := newProxyFixture(t)
		if isPause {
			f.caches["proxy"].Pause()
		} else {
			f.caches["proxy"].Crash(true)
		}
		f.runLoad(100, 10*time.Millisecond, func(index int) { f.startGet("clips", index) })
		f.waitForResults(100)
		assert.Empty(t, f.failures)
		assert.Len(t, f.takeCounts(), 3, "the client has learned all caches of the cell")

		if isPause {
			f.caches["proxy"].Resume()
		} else {
			f.startCache("proxy")
		}
		f.world.RunFor(5 * time.Second)
		assert.Equal(t, 1, process.CountConnections())
		f.takeCounts()
		f.startGet("clips", 0)
		f.waitForResults(101)
		assert.Equal(t, map[string]int{"proxy": 1}, f.takeCounts())

		f.caches["proxy"].Crash(true)
		f.startGet("clips", 0)
		f.waitForResults(102)
		assert.Empty(t, f.failures, "a second bypass")
	}
}

func TestClientBecomesReadyWithoutItsProxy(t *testing.T) {
	f := newFixture(t, Config{ProxyAddress: "absent"})
	f.startCache("proxy")
	f.caches["proxy"].Pause()
	f.client = New(f.world.StartProcess("front-end"), Config{CacheAddresses: []string{"a"}, ProxyAddress: "proxy"})
	assert.True(t, f.world.RunUntil(f.client.IsReady, 2*proxyStartTimeout))
}

func TestCacheOfVersion4IsNotUsedAsAProxy(t *testing.T) {
	f := newFixture(t, Config{})
	f.startCache("proxy")
	f.caches["proxy"].SetBinaryVersion(clusterversion.V4)
	f.client = New(f.world.StartProcess("front-end"), Config{CacheAddresses: []string{"a"}, ProxyAddress: "proxy"})
	f.waitUntil(f.client.IsReady)
	f.startPut(1, 0)
	f.waitForResults(1)
	assert.Empty(t, f.failures)
	assert.Zero(t, f.takeCounts()["proxy"])
}

func TestCallRepeatsAWriteWithOneIdentity(t *testing.T) {
	for _, request := range []*wire.Message{
		method.Put.Wrap(&zephyrv1.PutRequest{Bucket: "clips", Key: "a"}), method.Delete.Wrap(&zephyrv1.DeleteRequest{Bucket: "clips", Key: "a"}),
	} {
		f, m := newFixture(t, Config{}), method.Find(request)
		f.failAttempts(wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_UNSPECIFIED)
		isAnswered := false
		f.client.Call(m, request, 0, func(reply *wire.Message) { isAnswered = reply.GetWriteReply() != nil })
		f.waitUntil(func() bool { return isAnswered })
		require.Len(t, f.received, 2)
		first, second := m.GetWriteIdentity(f.received[0].message), m.GetWriteIdentity(f.received[1].message)
		assert.NotEmpty(t, *first.RequestID)
		assert.Equal(t, *first.RequestID, *second.RequestID)
		assert.Equal(t, (*first.FirstSentAt).AsTime(), (*second.FirstSentAt).AsTime())
	}
}
