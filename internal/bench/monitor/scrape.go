package monitor

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// The metrics that the monitor reads.
const (
	metricStartTime      = "zephyr_process_start_time_seconds"
	metricCPU            = "zephyr_process_cpu_seconds_total"
	metricResidentBytes  = "zephyr_process_resident_memory_bytes"
	metricElections      = "zephyr_store_elections_total"
	metricDataBytes      = "zephyr_store_data_bytes"
	metricCompactionDebt = "zephyr_store_compaction_debt_bytes"
	metricSentMessages   = "zephyr_transport_sent_messages_total"
	metricSocketWrites   = "zephyr_transport_writes_total"
	metricReceivedBytes  = "zephyr_transport_received_bytes_total"
	metricCacheHits      = "zephyr_cache_hits_total"
	metricCacheMisses    = "zephyr_cache_misses_total"
	metricDeviceReads    = "zephyr_device_reads_total"
	metricBuildInfo      = "zephyr_go_build_info"
)

// metrics is one answer of a node. The zero value means that it has not answered.
type metrics struct {
	// values maps a metric's name to its sum over all label values.
	values map[string]float64
	// device is the block device of the node's data, or empty.
	device, version string
}

// scrapeMetrics reads a page in Prometheus's text format.
func scrapeMetrics(ctx context.Context, client *http.Client, url string) (metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return metrics{}, err
	}
	request.Header.Set("Accept-Encoding", "identity") // Compression would count as server CPU.
	response, err := client.Do(request)
	if err != nil {
		return metrics{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return metrics{}, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	scraped, lines := metrics{values: map[string]float64{}}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		if nameEnd := strings.IndexAny(line, "{ "); nameEnd > 0 && line[0] != '#' {
			if value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64); err == nil {
				scraped.values[line[:nameEnd]] += value
			}
			switch line[:nameEnd] {
			case metricDeviceReads:
				scraped.device = getLabel(line, "device")
			case metricBuildInfo:
				scraped.version = getLabel(line, "version")
			}
		}
	}
	return scraped, lines.Err()
}

// getLabel returns the value of a label that needs no escapes.
func getLabel(line, name string) string {
	_, rest, _ := strings.Cut(line, name+`="`)
	value, _, _ := strings.Cut(rest, `"`)
	return value
}

// getIncrease returns how much a counter has risen since previous. The counters of a process
// that has restarted began at 0.
func (m metrics) getIncrease(previous metrics, name string) float64 {
	if m.values[metricStartTime] != previous.values[metricStartTime] || m.values[name] < previous.values[name] {
		return m.values[name]
	}
	return m.values[name] - previous.values[name]
}
