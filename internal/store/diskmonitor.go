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
	store *Store

	capacityBytes, availableBytes uint64
	// isFull means that availableBytes is below the reserve.
	isFull       bool
	isRefreshing bool
}

func newDiskMonitor(s *Store) *diskMonitor {
	m := &diskMonitor{store: s}
	m.refresh()
	return m
}

func (m *diskMonitor) tick() {
	if m.store.tickCount%diskMonitorTicks == 0 && !m.isRefreshing {
		m.refresh()
	}
}

func (m *diskMonitor) refresh() {
	s := m.store
	now, wallTime := s.loop.Now(), s.loop.WallTime()
	var capacity, available uint64
	m.isRefreshing = true
	s.workers.Run(func() error {
		if usage, err := s.config.FS.GetDiskUsage(s.config.Directory); err == nil { // Some file systems do not report it.
			capacity, available = usage.TotalBytes, usage.AvailBytes
		}
		s.config.borrowMemory(s.engine, s.machine.GetRequestMemoryBytes())
		return s.machine.ExpireRequests(now, wallTime)
	}, func(err error) {
		m.isRefreshing = false
		if err != nil {
			s.logger.Warn("expiring request records failed", "error", err)
		}
		m.capacityBytes, m.availableBytes = capacity, available
		if isFull := available < min(diskReserveBytes, capacity/8); isFull != m.isFull {
			m.isFull = isFull
			s.logger.Warn("the free disk space crossed the reserve", "refuses_puts", isFull, "available_bytes", available)
		}
		s.metrics.replicas.Set(float64(len(s.replicas.byID)))
		s.metrics.diskAvailableBytes.Set(float64(available))
		s.metrics.diskCapacityBytes.Set(float64(capacity))
	})
}
