package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	diskMonitorTicks = int(time.Second / tickInterval)
	// diskReserveBytes is kept free for the log and for compactions. Below it the store refuses
	// puts and snapshots, and still serves deletes and reads.
	diskReserveBytes = 512 << 20
)

// diskMonitor measures the free disk space.
type diskMonitor struct {
	*resources

	capacityBytes, availableBytes uint64
	// isFull means that availableBytes is below the reserve.
	isFull       bool
	isRefreshing bool
}

func newDiskMonitor(shared *resources) *diskMonitor {
	m := &diskMonitor{resources: shared}
	m.refresh()
	return m
}

func (m *diskMonitor) tick() {
	if m.tickCount%diskMonitorTicks == 0 && !m.isRefreshing {
		m.refresh()
	}
}

func (m *diskMonitor) refresh() {
	var usage vfs.DiskUsage
	m.isRefreshing = true
	m.workers.Run(func() (err error) {
		usage, err = m.config.FS.GetDiskUsage(m.config.Directory)
		return err
	}, func(err error) {
		if m.isRefreshing = false; err == nil { // Some file systems do not report their usage.
			m.setUsage(usage)
		}
	})
}

func (m *diskMonitor) setUsage(usage vfs.DiskUsage) {
	m.capacityBytes, m.availableBytes = usage.TotalBytes, usage.AvailBytes
	if isFull := m.availableBytes < min(diskReserveBytes, m.capacityBytes/8); isFull != m.isFull {
		m.isFull = isFull
		m.logger.Warn("the free disk space crossed the reserve", "refuses_puts", isFull, "available_bytes", m.availableBytes)
	}
	m.metrics.diskAvailableBytes.Set(float64(m.availableBytes))
	m.metrics.diskCapacityBytes.Set(float64(m.capacityBytes))
}
