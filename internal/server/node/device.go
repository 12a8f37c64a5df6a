package node

import (
	"fmt"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

var deviceReadsMetric = prometheus.NewDesc("zephyr_device_reads_total",
	"Reads that the data directory's block device has completed, for all processes.", []string{"device"}, nil)

// deviceCollector reports the kernel's counter, which covers system calls, page faults and
// asynchronous reads alike. A file system without one block device, such as tmpfs, has no metric.
type deviceCollector struct{ dataDirectory string }

func (deviceCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- deviceReadsMetric
}

func (c deviceCollector) Collect(metrics chan<- prometheus.Metric) {
	var status unix.Stat_t
	if unix.Stat(c.dataDirectory, &status) != nil {
		return
	}
	device := fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	counters, err := os.ReadFile("/sys/dev/block/" + device + "/stat")
	if err != nil {
		return
	}
	var readCount float64
	if _, err := fmt.Sscan(string(counters), &readCount); err == nil {
		metrics <- prometheus.MustNewConstMetric(deviceReadsMetric, prometheus.CounterValue, readCount, device)
	}
}
