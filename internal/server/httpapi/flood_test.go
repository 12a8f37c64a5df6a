package httpapi

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/unary"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

const floodTimeout, floodStep = time.Second, time.Millisecond

// gatedCluster is a gate in front of a cache of a simulated cluster, whose links to the stores limit the puts.
// The clocks of the simulation and of the synctest bubble advance together.
type gatedCluster struct {
	*simulation.Cluster
	gate  *gate
	conn  *connection
	cache *rpc.Peer
	// decisions has what the gate has decided on any goroutine, for the goroutine of the simulation.
	decisions chan func()
	putCount  int
	counts    putCounts
}

type putCounts struct{ successCount, floodFailureCount, quietFailureCount int }

func newGatedCluster(t *testing.T, clients *budget.Budget) *gatedCluster {
	const linkBytesPerSecond = 150 << 10
	cluster := simulation.NewCluster(1, simulation.Options{Store: store.Config{DisableLoadSplits: true}})
	t.Cleanup(cluster.Close)
	require.NoError(t, cluster.Bootstrap())
	address := cluster.GetNodes(1, simulation.RoleCache)[0].Address
	for _, node := range cluster.GetNodes(1, simulation.RoleStore) {
		cluster.SetLinkBandwidth(address, node.Address, linkBytesPerSecond)
	}
	cluster.RunFor(2 * time.Second)
	return &gatedCluster{
		Cluster: cluster, gate: newGate(clients), conn: &connection{}, cache: rpc.NewPeer(cluster.StartProcess("gate"), address), decisions: make(chan func(), 1<<16),
	}
}

func (c *gatedCluster) newPut(bucket string) *zephyrv1.PutRequest {
	c.putCount++
	return &zephyrv1.PutRequest{Bucket: bucket, Key: fmt.Sprint(c.putCount % 50), Location: make([]byte, 100)}
}

// measureCapacity returns the puts per second of sequential callers that bypass the gate.
func (c *gatedCluster) measureCapacity(t *testing.T) (successCount int) {
	const callerCount = 100
	endsAt := c.Now() + time.Second
	var sendPut func()
	sendPut = func() {
		c.cache.Call(method.Put.Wrap(c.newPut("flood")), floodTimeout, func(reply *wire.Message) {
			if require.Nil(t, reply.GetError()); c.Now() < endsAt {
				successCount++
				sendPut()
			}
		})
	}
	for range callerCount {
		sendPut()
	}
	c.RunFor(2 * time.Second)
	return successCount
}

type gatedPut struct {
	*gatedCluster
	request *zephyrv1.PutRequest
}

func (p gatedPut) Start(started unary.Ticket) {
	p.decisions <- func() {
		t := started.(*ticket)
		t.pause()
		p.cache.Call(method.Put.Wrap(p.request), floodTimeout-t.getAge(), func(reply *wire.Message) {
			t.recordGrant(reply)
			t.resume()
			if t.End(); reply.GetError() == nil {
				p.counts.successCount++
			} else {
				p.countFailure()
			}
		})
	}
}

func (p gatedPut) Refuse(*unary.Response) {
	p.decisions <- p.countFailure
}

func (p gatedPut) countFailure() {
	if p.request.Bucket == "quiet" {
		p.counts.quietFailureCount++
	} else {
		p.counts.floodFailureCount++
	}
}

func (c *gatedCluster) offerPut(bucket string) {
	put := gatedPut{c, c.newPut(bucket)}
	message, _ := put.request.MarshalVT()
	if !c.gate.tryOffer(c.conn, callShapes[zephyrv1connect.MetadataServicePutProcedure].estimateDemand(message, false, len(message)), put, nil) {
		put.countFailure()
	}
}

// offerLoad offers rate puts per second for duration, and a few of a quiet account on the same connection.
func (c *gatedCluster) offerLoad(rate int, duration time.Duration) putCounts {
	const quietInterval = 50 * time.Millisecond
	c.counts = putCounts{}
	for elapsed, sentCount := time.Duration(0), 0; elapsed < duration; elapsed += floodStep {
		for ; float64(sentCount) < float64(rate)*elapsed.Seconds(); sentCount++ {
			c.offerPut("flood")
		}
		if rate > 0 && elapsed%quietInterval == 0 {
			c.offerPut("quiet")
		}
		for synctest.Wait(); len(c.decisions) > 0; {
			(<-c.decisions)()
		}
		c.RunFor(floodStep)
		time.Sleep(floodStep)
		synctest.Wait() // The gate's timer would otherwise race with the next step.
	}
	return c.counts
}

func TestFloodThroughTheGateIsServedAtTheCapacityOfACluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := budget.New(budget.Config{CapacityBytes: 1 << 30})
		c := newGatedCluster(t, clients)
		capacity := c.measureCapacity(t)
		assert.Zero(t, c.offerLoad(4*capacity, 2*time.Second).quietFailureCount)
		for second := range 3 {
			counts := c.offerLoad(4*capacity, time.Second)
			assert.Greater(t, counts.successCount, capacity*9/10, "second %d", second)
			assert.Less(t, counts.successCount, capacity*13/10, "the callers have not reached the capacity")
			assert.Zero(t, counts.quietFailureCount)
		}
		c.offerLoad(capacity/2, time.Second)
		counts := c.offerLoad(capacity/2, time.Second)
		assert.Equal(t, putCounts{successCount: counts.successCount}, counts)

		c.offerLoad(0, 2*time.Second)
		assert.Zero(t, clients.GetUsage().UsedBytes)
		assert.Zero(t, c.gate.activeCount.Load())
		assert.True(t, c.gate.memory.IsEmpty())
		require.NoError(t, c.Err())
	})
}
