package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

func scrapeCounters(t *testing.T, device string, count int) metrics {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "%s{device=%q} %d\n%s %d\n", metricDeviceReads, device, count, metricReceivedBytes, count)
		fmt.Fprintf(writer, "%s{checksum=\"\",version=\"v1.2.3\"} 1\n", metricBuildInfo)
	}))
	defer server.Close()
	scraped, err := scrapeMetrics(t.Context(), server.Client(), server.URL)
	require.NoError(t, err)
	return scraped
}

func TestSecondCountsEachDeviceOnceAndOnlyBytesIntoCaches(t *testing.T) {
	m, server := &Monitor{}, &report.Server{CPUSecondsByRole: map[string]float64{}}
	var previous []metrics
	for _, node := range []struct {
		role, address, device string
		increase              int
	}{
		{"store", "first:1", "8:0", 1}, {"store", "first:2", "8:0", 1}, {"store", "first:3", "8:16", 10},
		{"store", "second:1", "8:0", 100}, {"cache", "third:1", "", 1000},
	} {
		m.nodes = append(m.nodes, Node{Role: node.role, HTTPAddress: node.address})
		previous = append(previous, scrapeCounters(t, node.device, 5000))
		m.latest = append(m.latest, scrapeCounters(t, node.device, 5000+node.increase))
	}
	m.addSecond(server, &workload.Workload{}, previous)
	m.describeCluster(server)
	require.Equal(t, 111.0, server.DiskReadCount)
	require.Equal(t, 1000.0, server.CacheReceivedBytes)
	require.Equal(t, []string{"v1.2.3"}, server.Cluster.Versions)
}

// The first request fails, like one whose handshake outlasts sampleTimeout.
func TestRunWithoutAWarmupHasItsFirstSample(t *testing.T) {
	require.Equal(t, 1.0, observeCacheHits(t, 1, 0))
}

func TestMissedFirstSampleDoesNotCountTheWarmup(t *testing.T) {
	require.Zero(t, observeCacheHits(t, 2, 5*time.Second))
}

// observeCacheHits returns the hits in the first second of a node that counts each scrape as one, and fails one of them.
func observeCacheHits(t *testing.T, failedRequestNumber int64, warmup time.Duration) float64 {
	var requestCount atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet || requestCount.Add(1) == failedRequestNumber {
			writer.WriteHeader(http.StatusBadRequest)
		}
		fmt.Fprintln(writer, metricCacheHits, requestCount.Load())
	}))
	defer node.Close()
	address := node.Listener.Addr().String()
	admin, err := NewAdmin([]string{address}, "")
	require.NoError(t, err)
	m, err := New(admin, []Node{{Role: "cache", HTTPAddress: address}}, "")
	require.NoError(t, err)
	m.OpenConnections(t.Context())
	server, err := m.Observe(t.Context(), &workload.Workload{Duration: 0.01}, time.Now().Add(warmup))
	require.NoError(t, err)
	return server.Seconds[0].CacheHitCount
}
