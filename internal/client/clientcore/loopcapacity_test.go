package clientcore_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// BenchmarkOneLoop measures the most Gets that one client carries on one loop, over TLS, to the echo server
// of BenchmarkEcho. Each reply starts the next request.
func BenchmarkOneLoop(b *testing.B) {
	for _, concurrency := range []int{64, 1024} {
		b.Run("concurrency="+strconv.Itoa(concurrency), func(b *testing.B) { measureOneLoop(b, concurrency) })
	}
}

func measureOneLoop(b *testing.B, concurrency int) {
	credentials, directory := issueEchoCredentials(b)
	addresses, _ := startEchoServer(b, directory, 0)
	loop, err := transport.NewLoop(transport.LoopConfig{Credentials: credentials})
	require.NoError(b, err)
	defer loop.Close()

	var client *clientcore.Client
	var startGet func()
	startedCount, finishedCount, failureCount, finished := 0, 0, 0, make(chan struct{})
	finishGet := func(_ *wire.GetReply, failure *wire.Error) {
		if failure != nil {
			failureCount++
		}
		if finishedCount++; finishedCount == b.N {
			close(finished)
		}
		startGet()
	}
	startGet = func() {
		if startedCount++; startedCount <= b.N {
			client.Get(&zephyrv1.GetRequest{Bucket: "web-000123", Key: "media/4f/0a1b2c3d-4e5f-6071-" + strconv.Itoa(startedCount)}, 0, finishGet)
		}
	}
	startCPU := readProcessCPU()
	b.ResetTimer()
	loop.Run(func() {
		client = clientcore.New(loop, clientcore.Config{CacheAddresses: addresses})
		for range concurrency {
			startGet()
		}
	})
	<-finished
	require.Zero(b, failureCount)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "gets/s")
	b.ReportMetric(float64(readProcessCPU()-startCPU)/1e3/float64(b.N), "client-µs/op")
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
