package health

import "time"

const (
	// A disk is slow if its syncs take slowSyncLatency, and slowSyncFactor times as long as those of most stores.
	slowSyncLatency = 20 * time.Millisecond
	slowSyncFactor  = 4
	// A sync also waits for a worker's CPU and for the loop. So lagsPerSync times the loop's mean lag does not count.
	lagsPerSync = 8
	// A single such sync of urgentSyncTicks excludes a store that leads a range, because all its writes are waiting. Busy disks have
	// lone syncs of 200 to 300 ms, which end before a hand-off would. A silent store is replaced one tick later.
	urgentSyncTicks = 7
	// After stalledSyncTicks, the disk is down.
	stalledSyncTicks = 20
	// StalledSyncLatency is the duration of stalledSyncTicks.
	StalledSyncLatency = stalledSyncTicks * TickInterval
)

// DiskMeter measures the syncs of a store's log. It counts a running one in ticks, so that a pause of the
// process is not held against the disk.
type DiskMeter struct {
	isSyncing    bool
	runningTicks int
	startedAt    time.Duration
	lastLatency  time.Duration
}

// StartSync must alternate with FinishSync.
func (m *DiskMeter) StartSync(now time.Duration) { m.isSyncing, m.startedAt = true, now }

// FinishSync returns the duration of the sync.
func (m *DiskMeter) FinishSync(now time.Duration) time.Duration {
	m.lastLatency = min(now-m.startedAt, time.Duration(m.runningTicks+1)*TickInterval)
	m.isSyncing, m.runningTicks = false, 0
	return now - m.startedAt
}

// IsStalled reports whether the running sync has exceeded stalledSyncTicks.
func (m *DiskMeter) IsStalled() bool { return m.runningTicks >= stalledSyncTicks }

func (m *DiskMeter) tick() {
	if m.isSyncing {
		m.runningTicks++
	}
}

// GetLatency returns the duration of the last sync, or of the running one if that is longer.
func (m *DiskMeter) GetLatency() time.Duration {
	return max(m.lastLatency, time.Duration(m.runningTicks-1)*TickInterval)
}
