package store

import "time"

const (
	diskMonitorTicks = int(time.Second / tickInterval)
	// diskReserveBytes is kept free for the log and for compactions. Below it the store refuses
	// puts and snapshots, and still serves deletes and reads.
	diskReserveBytes = 512 << 20
)

// diskMonitor measures the free disk space. The same periodic job expires request records.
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
	now, wallTime := m.loop.Now(), m.loop.WallTime()
	var capacity, available uint64
	m.isRefreshing = true
	m.workers.Run(func() error {
		if usage, err := m.config.FS.GetDiskUsage(m.config.Directory); err == nil { // Some file systems do not report it.
			capacity, available = usage.TotalBytes, usage.AvailBytes
		}
		m.config.borrowMemory(m.engine, m.machine.GetRequestMemoryBytes())
		return m.machine.ExpireRequests(now, wallTime)
	}, func(err error) {
		m.isRefreshing = false
		if err != nil {
			m.logger.Warn("expiring request records failed", "error", err)
		}
		m.capacityBytes, m.availableBytes = capacity, available
		if isFull := available < min(diskReserveBytes, capacity/8); isFull != m.isFull {
			m.isFull = isFull
			m.logger.Warn("the free disk space crossed the reserve", "refuses_puts", isFull, "available_bytes", available)
		}
		m.metrics.replicas.Set(float64(m.replicas.byID.Len()))
		m.metrics.diskAvailableBytes.Set(float64(available))
		m.metrics.diskCapacityBytes.Set(float64(capacity))
	})
}
