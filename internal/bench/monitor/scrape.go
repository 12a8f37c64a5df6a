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
	metricMappedBytes    = "zephyr_store_mapped_bytes"
	metricElections      = "zephyr_store_elections_total"
	metricDataBytes      = "zephyr_store_data_bytes"
	metricCompactionDebt = "zephyr_store_compaction_debt_bytes"
	metricSentMessages   = "zephyr_transport_sent_messages_total"
	metricSocketWrites   = "zephyr_transport_writes_total"
)

// metrics maps a metric's name to its sum over all label values.
type metrics map[string]float64

// scrapeMetrics reads a page in Prometheus's text format.
func scrapeMetrics(ctx context.Context, client *http.Client, url string) (metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity") // Compression would count as server CPU.
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	values, lines := metrics{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		if nameEnd := strings.IndexAny(line, "{ "); nameEnd > 0 && line[0] != '#' {
			if value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64); err == nil {
				values[line[:nameEnd]] += value
			}
		}
	}
	return values, lines.Err()
}

// getIncrease returns how much a counter has risen since previous. The counters of a process
// that has restarted began at 0.
func (m metrics) getIncrease(previous metrics, name string) float64 {
	if m[metricStartTime] != previous[metricStartTime] || m[name] < previous[name] {
		return m[name]
	}
	return m[name] - previous[name]
}
