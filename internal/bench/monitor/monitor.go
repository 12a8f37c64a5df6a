// Package monitor observes a cluster from outside during a benchmark, through the nodes' metrics
// and the admin service.
package monitor

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/driver"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/workload"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// sampleTimeout keeps a paused node from delaying the next sample.
const sampleTimeout = 900 * time.Millisecond

// Node is a node whose metrics are read.
type Node struct {
	Role, HTTPAddress string
	Cell              int
}

// Monitor samples a cluster once per second.
type Monitor struct {
	admin                *Admin
	httpClient           *http.Client
	certificateDirectory string
	nodes                []Node

	// latest holds each node's last answer, and ranges the last list of ranges.
	latest []metrics
	ranges []*zephyrv1.RangeStatus
	// activeRangeStarts has the start keys of the ranges that have had load in the measured interval.
	activeRangeStarts map[string]bool
}

// New returns a monitor of nodes. An empty certificateDirectory means plaintext.
func New(admin *Admin, nodes []Node, certificateDirectory string) (*Monitor, error) {
	httpClient, err := adminclient.NewHTTPClient(certificateDirectory)
	if err != nil {
		return nil, err
	}
	return &Monitor{
		admin: admin, httpClient: httpClient, certificateDirectory: certificateDirectory,
		nodes: nodes, latest: make([]metrics, len(nodes)),
	}, nil
}

// OpenConnections keeps handshakes from delaying the first sample of Observe.
func (m *Monitor) OpenConnections(ctx context.Context) { m.takeSample(ctx) }

// Observe samples the measured interval of load, which starts at origin. What a node does while
// it cannot be reached is counted in the second in which it answers again.
func (m *Monitor) Observe(ctx context.Context, load *workload.Workload, origin time.Time) (*report.Server, error) {
	server := &report.Server{CPUSecondsByRole: map[string]float64{}, ResidentBytesByRole: map[string]float64{}}
	m.activeRangeStarts = map[string]bool{}
	if time.Now().Before(origin) {
		clear(m.latest) // If a node misses the first sample, its work before origin must not count.
	}
	for second := range load.CountSeconds() + 1 {
		if err := driver.SleepUntil(ctx, origin.Add(min(workload.Seconds(second), load.Duration).ToDuration())); err != nil {
			return nil, err
		}
		if previous := m.takeSample(ctx); second > 0 {
			m.addSecond(server, load, previous)
		}
	}
	for index, node := range m.nodes {
		server.ResidentBytesByRole[node.Role] += m.latest[index].values[metricResidentBytes]
		if len(m.ranges) > 0 {
			server.ReplicaBytes += m.latest[index].values[metricDataBytes] / float64(max(1, len(m.ranges[0].Voters)))
		}
	}
	m.describeCluster(server)
	return server, nil
}

// describeCluster records the shape of the cluster at the latest sample.
func (m *Monitor) describeCluster(server *report.Server) {
	shape, cells := &server.Cluster, map[int]bool{}
	shape.NodeCounts = map[string]int{}
	for index, node := range m.nodes {
		cells[node.Cell] = true
		shape.NodeCounts[node.Role]++
		if version := m.latest[index].version; version != "" && !slices.Contains(shape.Versions, version) {
			shape.Versions = append(shape.Versions, version)
		}
	}
	shape.CellCount, shape.UsesTLS = len(cells), m.certificateDirectory != ""
	server.RangeCount = len(m.ranges)
}

// takeSample updates whatever answers in time, and returns the metrics from before.
func (m *Monitor) takeSample(ctx context.Context) (previous []metrics) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	previous = slices.Clone(m.latest)
	var requests sync.WaitGroup
	for index, node := range m.nodes {
		requests.Go(func() {
			url := adminclient.GetBaseURL(node.HTTPAddress, m.certificateDirectory) + adminclient.MetricsPath
			if values, err := scrapeMetrics(ctx, m.httpClient, url); err == nil {
				m.latest[index] = values
			}
		})
	}
	if ranges, err := m.admin.ListRanges(ctx); err == nil {
		m.ranges = ranges
	}
	requests.Wait()
	return previous
}

func (m *Monitor) addSecond(server *report.Server, load *workload.Workload, previous []metrics) {
	var second report.ServerSecond
	// Stores on one machine may share a device.
	deviceReads := map[[2]string]float64{}
	for index, node := range m.nodes {
		if previous[index].values == nil {
			continue
		}
		getIncrease := func(name string) float64 { return m.latest[index].getIncrease(previous[index], name) }
		second.CPUSeconds += getIncrease(metricCPU)
		second.ElectionCount += int(getIncrease(metricElections))
		second.CompactionDebtBytes += m.latest[index].values[metricCompactionDebt]
		server.CPUSecondsByRole[node.Role] += getIncrease(metricCPU)
		server.MessageCount += getIncrease(metricSentMessages)
		server.SocketWriteCount += getIncrease(metricSocketWrites)
		second.CacheHitCount += getIncrease(metricCacheHits)
		second.CacheMissCount += getIncrease(metricCacheMisses)
		if node.Role == localcluster.RoleCache {
			server.CacheReceivedBytes += getIncrease(metricReceivedBytes)
		}
		if device := m.latest[index].device; node.Role == localcluster.RoleStore && device != "" && device == previous[index].device {
			host, _, _ := net.SplitHostPort(node.HTTPAddress) // The node has answered at this address.
			id := [2]string{host, device}
			// This counter does not restart with the process.
			deviceReads[id] = max(deviceReads[id], m.latest[index].values[metricDeviceReads]-previous[index].values[metricDeviceReads])
		}
	}
	for _, readCount := range deviceReads {
		server.DiskReadCount += readCount
		server.HasDiskReadCount = true
	}
	server.ActiveRangeCount = 0
	for _, r := range m.ranges {
		if r.ReadsPerSecond+r.WritesPerSecond > 0 {
			m.activeRangeStarts[string(r.StartKey)] = true
		}
		if m.activeRangeStarts[string(r.StartKey)] {
			server.ActiveRangeCount++
		}
	}
	for class := range load.Tenants {
		ranges, leaders := FilterRanges(m.ranges, &load.Tenants[class]), map[string]bool{}
		for _, r := range ranges {
			if r.Leader != "" {
				leaders[r.Leader] = true
			}
		}
		second.Placements = append(second.Placements, report.Placement{RangeCount: len(ranges), LeaderStoreCount: len(leaders)})
	}
	server.CPUSeconds += second.CPUSeconds
	server.Seconds = append(server.Seconds, second)
}
