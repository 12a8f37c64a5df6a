package health

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// The states of a link or a disk.
const (
	StatusUp   = wire.HealthStatus_HEALTH_STATUS_UP
	StatusSlow = wire.HealthStatus_HEALTH_STATUS_SLOW
	StatusDown = wire.HealthStatus_HEALTH_STATUS_DOWN
)

const (
	// TickInterval separates the calls of [Monitor.Tick].
	TickInterval = 50 * time.Millisecond
	// HeartbeatTicks is the longest interval between two heartbeats to a store.
	HeartbeatTicks = 3
	// maxClockOffset leaves most of the deduplication window, outside which a leader refuses writes.
	maxClockOffset = 10 * time.Second
	maxRoundTrip   = 100 * time.Millisecond
	// A store hands off after handOffDelay with a fault, and accepts leadership again minDegradationHold after it.
	handOffDelay       = 1350 * time.Millisecond
	minDegradationHold = 3 * time.Second
	// A store that is catching up keeps its leaderships, but accepts none until backlogHold later.
	backlogHold = 600 * time.Millisecond
	// replicationStallHold is long, because only a large write would reveal that entries still do not arrive.
	replicationStallHold = 5 * time.Minute
)

// Monitor rates the links, the disk and the clock of one store. It notices that the store answers and still makes a bad
// leader: its clock, round trips, syncs or the lag of its loop set it apart from a majority of the stores, its process is paused most of the
// time, or it has a corrupt file.
//
// Such a degradation is only a preference among stores that can lead, so a cell in which all stores are degraded works as if none were.
//
// The monitor of a cache or witness rates only the clock. Their pauses and slow links are left to the hedges of their callers.
type Monitor struct {
	Disk   DiskMeter
	links  []*Link
	pauses pauseMeter
	// Requests counts the work that a hand-off would pass on.
	Requests RequestMeter

	// uptime advances by TickInterval per tick, so it omits the pauses of the process.
	uptime        time.Duration
	backlogEndsAt time.Duration
	exclusion     Exclusion
	// faults are the current ones, and causes all that the store has had during the active exclusion.
	faults, causes []wire.StoreFault
}

// NewMonitor returns a monitor without links.
func NewMonitor() *Monitor {
	return &Monitor{exclusion: NewExclusion(handOffDelay, minDegradationHold)}
}

// AddLink returns a link that is down.
func (m *Monitor) AddLink(storeID uint32) *Link {
	link := &Link{storeID: storeID, timer: silenceTimer{intervalTicks: HeartbeatTicks}}
	m.links = append(m.links, link)
	return link
}

// RemoveLink undoes AddLink.
func (m *Monitor) RemoveLink(link *Link) {
	m.links = slices.DeleteFunc(m.links, func(other *Link) bool { return other == link })
}

// Tick advances all timeouts, and reports whether the store should hand off its leaderships.
func (m *Monitor) Tick(now time.Duration, isCorrupt, isLeader func() bool) (mustHandOff bool) {
	m.uptime += TickInterval
	m.pauses.recordTick(now)
	m.Disk.tick()
	for _, link := range m.links {
		link.timer.tick()
	}
	isUrgent := (m.Disk.runningTicks >= urgentSyncTicks && m.HasSlowDisk() || m.pauses.lateTickCount >= urgentLateTicks && m.isStarved()) && isLeader()
	isIntervalEnd := m.uptime%(HeartbeatTicks*TickInterval) == 0
	if isIntervalEnd {
		m.Requests.endInterval(now - m.pauses.intervalStartedAt)
		m.pauses.recordInterval(now)
		for _, link := range m.links {
			link.delays.endInterval(m.pauses.isLate(now))
		}
	} else if !isUrgent {
		return false
	}
	m.updateFaults(isCorrupt())
	if isUrgent {
		m.exclusion.Start(m.uptime, 0)
	}
	if !slices.ContainsFunc(m.links, func(link *Link) bool { return link.isConnected() && !link.heartbeat.IsDegraded }) {
		m.exclusion.CancelRelapseHold()
	}
	m.exclusion.Update(len(m.faults) > 0, m.uptime)
	if !m.exclusion.IsActive() {
		m.causes = nil
		return false
	}
	m.addCauses(m.faults...)
	return len(m.faults) > 0
}

func (m *Monitor) updateFaults(isCorrupt bool) {
	m.faults = m.faults[:0]
	addFault := func(fault wire.StoreFault, isPresent bool) {
		if isPresent {
			m.faults = append(m.faults, fault)
		}
	}
	addFault(wire.StoreFault_STORE_FAULT_SLOW_DISK, m.HasSlowDisk())
	addFault(wire.StoreFault_STORE_FAULT_SLOW_LINKS, m.holdsForMajority(func(link *Link) bool { return link.GetStatus() == StatusSlow }))
	addFault(wire.StoreFault_STORE_FAULT_WRONG_CLOCK, m.holdsForMajority(func(link *Link) bool {
		return link.hasClock() && link.getClockOffset().Abs() > maxClockOffset
	}))
	addFault(wire.StoreFault_STORE_FAULT_PAUSES, m.pauses.isMostlyPaused() || m.isStarved())
	addFault(wire.StoreFault_STORE_FAULT_CORRUPT_FILE, isCorrupt)
}

func (m *Monitor) addCauses(faults ...wire.StoreFault) {
	for _, fault := range faults {
		if !slices.Contains(m.causes, fault) {
			m.causes = append(m.causes, fault)
		}
	}
}

// HasSlowDisk reports whether the latest sync is an outlier. The store must then keep syncing, even without writes, to notice a recovery.
func (m *Monitor) HasSlowDisk() bool {
	latency := m.Disk.GetLatency() - lagsPerSync*max(m.pauses.meanLag, 0)
	return latency >= slowSyncLatency && m.holdsForMajority(func(link *Link) bool {
		other := link.heartbeat.SyncLatencyNanoseconds
		return other != nil && latency >= slowSyncFactor*time.Duration(*other)
	})
}

// holdsForMajority reports whether the links that satisfy isDistant are a majority of this store and those that it is connected to.
func (m *Monitor) holdsForMajority(isDistant func(link *Link) bool) bool {
	storeCount, distantCount := 1, 0
	for _, link := range m.links {
		if link.isConnected() {
			if storeCount++; isDistant(link) {
				distantCount++
			}
		}
	}
	return 2*distantCount > storeCount
}

// RecordControllerClock replaces Tick in a cache or witness, which has no links to compare its clock with. The controller's
// clock showed controllerTime between the local times sentAt and receivedAt.
func (m *Monitor) RecordControllerClock(controllerTime, sentAt, receivedAt time.Time) {
	m.causes = nil
	if sentAt.Sub(controllerTime) > maxClockOffset || controllerTime.Sub(receivedAt) > maxClockOffset {
		m.addCauses(wire.StoreFault_STORE_FAULT_WRONG_CLOCK)
	}
}

// HasReportedFault reports whether [Monitor.NewReport] has a fault.
func (m *Monitor) HasReportedFault() bool { return len(m.causes) > 0 }

// RecordBacklog notes that a replica is far behind its commit index.
func (m *Monitor) RecordBacklog() { m.backlogEndsAt = m.uptime + backlogHold }

// RecordReplicationStall excludes the store because connected followers have not received its entries.
func (m *Monitor) RecordReplicationStall() {
	m.exclusion.Start(m.uptime, replicationStallHold)
	m.addCauses(wire.StoreFault_STORE_FAULT_UNDELIVERED_ENTRIES)
}

// IsDegraded reports whether other stores should pass no leadership to this one.
func (m *Monitor) IsDegraded() bool { return m.exclusion.IsSuspected() || m.uptime < m.backlogEndsAt }

// GetFaults returns the current faults. The slice is valid until the next tick.
func (m *Monitor) GetFaults() []wire.StoreFault { return m.faults }

// FillHeartbeat sets the measurements in a heartbeat for the store behind link.
func (m *Monitor) FillHeartbeat(heartbeat *wire.StoreHeartbeat, link *Link, now time.Duration, wallTime time.Time) {
	heartbeat.IsDegraded, heartbeat.HasReceivedHeartbeat = m.IsDegraded(), link.heartbeat != nil
	heartbeat.UnixNanoseconds, heartbeat.ReceiverLagNanoseconds = wallTime.UnixNano(), int64(link.lag)
	heartbeat.PeakReceiverLagNanoseconds = link.delays.takePeakLag(link.lag, m.pauses.isLate(now))
	heartbeat.SyncLatencyNanoseconds = new(int64(m.Disk.GetLatency()))
	heartbeat.LoopLagMicroseconds, heartbeat.RequestsPerSecond = new(uint32(max(m.pauses.meanLag, 0).Microseconds())), uint32(m.Requests.perSecond)
}

// NewReport returns what the controller needs. It has the links for which isNeeded holds, because other stores need not answer.
func (m *Monitor) NewReport(isNeeded func(storeID uint32) bool) *wire.HealthReport {
	report := &wire.HealthReport{Faults: slices.Clone(m.causes), SyncLatencyNanoseconds: int64(m.Disk.GetLatency())}
	report.HasRunWithoutPause = m.pauses.intervalStartedAt >= m.pauses.pauseForgottenAt
	for _, link := range m.links {
		if isNeeded(link.storeID) {
			report.Links = append(report.Links, &wire.LinkHealth{StoreId: link.storeID, Status: link.GetStatus(), IsStoreUnhealthy: link.isConnected() && !link.heartbeat.IsHealthy})
		}
	}
	return report
}
