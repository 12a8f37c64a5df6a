package clientcore_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// BenchmarkLoops measures the most Gets that one client carries, over TLS, to two cells with one cache of BenchmarkEcho each.
func BenchmarkLoops(b *testing.B) {
	for _, concurrency := range []int{64, 1024, 8192} {
		for _, loopCount := range []int{1, 2} {
			b.Run(fmt.Sprintf("concurrency=%d/loops=%d", concurrency, loopCount), func(b *testing.B) { measureLoops(b, concurrency, loopCount) })
		}
	}
}

func measureLoops(b *testing.B, concurrency, loopCount int) {
	credentials, directory := issueEchoCredentials(b)
	addresses, readServerCPU := startEchoServer(b, directory, 0)
	var loops []event.Loop
	for range loopCount {
		loop, err := transport.NewLoop(transport.LoopConfig{Credentials: credentials})
		require.NoError(b, err)
		defer loop.Close()
		loops = append(loops, loop)
	}
	var group *clientcore.Group
	loops[0].(*transport.Loop).Run(func() {
		group = clientcore.NewGroup(loops, clientcore.Config{CacheAddresses: addresses})
		group.ApplyRouting(&wire.RoutingUpdate{
			Spans: []*wire.Span{
				{StartKey: []byte(keys.UserStart), EndKey: []byte("m"), Cell: 1, Generation: 1},
				{StartKey: []byte("m"), EndKey: []byte(keys.UserEnd), Cell: 2, Generation: 1},
			},
			Cells: []*wire.Cell{{Id: 1, Version: 1, CacheAddresses: addresses[:1]}, {Id: 2, Version: 1, CacheAddresses: addresses[1:]}},
		})
	})

	buckets, startCPU, serverStartCPU := []string{"clips-0123", "web-000123"}, readProcessCPU(), readServerCPU()
	failureCounts := make(chan int, len(buckets))
	b.ResetTimer()
	for _, bucket := range buckets {
		index := group.PickMember(method.Target{Bucket: bucket})
		loops[index].Post(func() {
			runGets(group.Members[index], bucket, b.N/len(buckets)+1, concurrency/len(buckets), failureCounts)
		})
	}
	for range buckets {
		require.Zero(b, <-failureCounts)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "gets/s")
	b.ReportMetric(float64(readProcessCPU()-startCPU)/1e3/float64(b.N), "client-µs/op")
	b.ReportMetric(float64(readServerCPU()-serverStartCPU)/1e3/float64(b.N), "server-µs/op")
}

// runGets keeps concurrency Gets outstanding, and sends the number of failures after getCount have finished.
func runGets(client *clientcore.Client, bucket string, getCount, concurrency int, failureCounts chan<- int) {
	var startGet func()
	var startedCount, finishedCount, failureCount int
	finishGet := func(_ *wire.GetReply, failure *wire.Error) {
		if failure != nil {
			failureCount++
		}
		finishedCount++
		if finishedCount == getCount {
			failureCounts <- failureCount
		}
		startGet()
	}
	startGet = func() {
		if startedCount < getCount {
			startedCount++
			client.Get(&zephyrv1.GetRequest{Bucket: bucket, Key: "media/4f/0a1b2c3d-4e5f-6071-" + strconv.Itoa(startedCount)}, 0, finishGet)
		}
	}
	for range concurrency {
		startGet()
	}
}

func issueEchoCredentials(b *testing.B) (client *certs.Credentials, directory string) {
	directory = b.TempDir()
	require.NoError(b, certs.CreateAuthority(directory))
	require.NoError(b, certs.Issue(directory, certs.RoleNode))
	require.NoError(b, certs.Issue(directory, certs.RoleClient))
	client, err := certs.Load(directory, certs.RoleClient)
	require.NoError(b, err)
	return client, directory
}
