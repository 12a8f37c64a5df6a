package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const (
	diskMonitorTicks = int(time.Second / tickInterval)
	// Within nearReserveBytes of the reserve, the free space is measured in every tick.
	nearReserveBytes = 1 << 30
	// diskReserveBytes is kept free for the log and for compactions, without which no delete frees space.
	diskReserveBytes = 512 << 20
	// Copies of objects, in deletes and in new replicas, may use the reserve down to 1/copyReserveDivisor of it,
	// and the snapshot for an outdated replica down to 1/snapshotReserveDivisor. The store itself never gets
	// to 1/exhaustedReserveDivisor.
	copyReserveDivisor, snapshotReserveDivisor, exhaustedReserveDivisor = 2, 16, 32
	// logReserveDivisor bounds the growth of the log between two checkpoints, on a small or full disk.
	logReserveDivisor = 4
	// Something else may have taken most of the reserve. The up to three segments of the log then share a part of what is left.
	logFreeSpaceDivisor, minCheckpointBytes = 16, 128 << 10
	// A value of just over half a block takes a whole one.
	maxFlushExpansion = 2
	// recordExpansion converts dedup.GetRecordSize to the most bytes on disk.
	recordExpansion = 5
	// Below the reserve for copies, deletes that have yet to free their space take at most 1/tombstoneSpaceDivisor
	// of what is left. The compaction that frees it needs the rest.
	tombstoneSpaceDivisor = 8
)

// diskMonitor measures the free disk space, and decides which writes and snapshots it allows.
type diskMonitor struct {
	*resources
	peers               *liveness.Tracker
	countTombstoneBytes func() int

	// capacityBytes is 0 if the file system does not report its usage.
	capacityBytes, availableBytes uint64
	// shortage is nil, and isFull false, while the reserve would be intact after a flush.
	shortage     *wire.DiskShortage
	isFull       bool
	isRefreshing bool
	// hasAnyShortage is set if this store or a peer had one at the last tick.
	hasAnyShortage bool
}

func newDiskMonitor(shared *resources, peers *liveness.Tracker, countTombstoneBytes func() int) *diskMonitor {
	m := &diskMonitor{resources: shared, peers: peers, countTombstoneBytes: countTombstoneBytes}
	m.refresh()
	return m
}

func (m *diskMonitor) tick() {
	m.hasAnyShortage = m.peers.HasDiskShortage()
	isNearReserve := m.capacityBytes > 0 && m.availableBytes < m.getReserveBytes()+nearReserveBytes
	if (isNearReserve || m.tickCount%diskMonitorTicks == 0) && !m.isRefreshing {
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
	if shortage := m.computeShortage(); !shortage.EqualVT(m.shortage) {
		m.shortage, m.hasAnyShortage = shortage, true
		m.peers.AnnounceDiskShortage(shortage)
	}
	if isFull := m.shortage != nil; isFull != m.isFull {
		m.isFull = isFull
		m.logger.Warn("the free disk space crossed the reserve", "refuses_puts", isFull, "available_bytes", m.availableBytes)
	}
	m.machine.SetRecordLimits(m.computeRecordLimits())
	m.metrics.diskAvailableBytes.Set(float64(m.availableBytes))
	m.metrics.diskCapacityBytes.Set(float64(m.capacityBytes))
}

// computeRecordLimits leaves the results of DeleteVersion as much of a full disk as the tombstones, and the memory that the
// index of the records may take and does not need.
func (m *diskMonitor) computeRecordLimits() *apply.RecordLimits {
	if !m.isFull {
		return nil
	}
	recordBytes, _ := m.machine.GetRequestSizes()
	return &apply.RecordLimits{
		MaxStoredBytes:   int64(m.availableBytes / tombstoneSpaceDivisor / recordExpansion),
		MaxBufferedBytes: getMaxRecordBytes(m.config.MemoryBytes) - recordBytes,
	}
}

func (m *diskMonitor) getReserveBytes() uint64 { return min(diskReserveBytes, m.getMaxReserveBytes()) }

func (m *diskMonitor) getMaxReserveBytes() uint64 { return m.capacityBytes / 8 }

func (m *diskMonitor) computeShortage() *wire.DiskShortage {
	reserveBytes := m.getReserveBytes()
	freeBytes := m.availableBytes - min(m.availableBytes, uint64(maxFlushExpansion*m.engine.GetStatus().UnflushedBytes))
	if freeBytes >= reserveBytes {
		return nil
	}
	shortage := &wire.DiskShortage{IsExhausted: m.availableBytes < reserveBytes/exhaustedReserveDivisor}
	switch recordBytes, _ := m.machine.GetRequestSizes(); {
	case freeBytes >= reserveBytes/copyReserveDivisor:
		shortage.Pressure = wire.DiskPressure_DISK_PRESSURE_REFUSES_PUTS
	case uint64(recordExpansion*recordBytes)+uint64(tombstoneSpaceDivisor*m.countTombstoneBytes()) <= m.availableBytes:
		shortage.Pressure = wire.DiskPressure_DISK_PRESSURE_REFUSES_COPIES
	default:
		shortage.Pressure = wire.DiskPressure_DISK_PRESSURE_REFUSES_DELETES
	}
	return shortage
}

// getRangePressure returns the highest pressure among the live voters of r, because each of them stores every
// write. It leaves out a minority of exhausted followers, which have failed like any other machine.
func (m *diskMonitor) getRangePressure(r *localReplica) wire.DiskPressure {
	pressure := m.shortage.GetPressure()
	if !m.hasAnyShortage {
		return pressure
	}
	var exhaustedPressure wire.DiskPressure
	voterCount, exhaustedCount := 0, 0
	for _, member := range r.GetDescriptor().Replicas {
		if !routing.IsVoter(member) {
			continue
		}
		voterCount++
		if shortage := m.peers.GetDiskShortage(member.Store.Id); shortage.GetIsExhausted() || !m.peers.IsLive(member.Store.Id) {
			exhaustedPressure, exhaustedCount = max(exhaustedPressure, shortage.GetPressure()), exhaustedCount+1
		} else {
			pressure = max(pressure, shortage.GetPressure())
		}
	}
	if 2*exhaustedCount >= voterCount {
		return max(pressure, exhaustedPressure)
	}
	return pressure
}

func hasSpaceFor(write *wire.Write, pressure wire.DiskPressure) bool {
	switch cost := writeop.Decode(write).GetCost(); {
	case !cost.FreesSpace && !writeop.IsRevisionUpdate(write):
		return pressure < wire.DiskPressure_DISK_PRESSURE_REFUSES_PUTS
	case cost.CopiesPrevious && !writeop.IsPlainVersionDeletion(write):
		return pressure < wire.DiskPressure_DISK_PRESSURE_REFUSES_COPIES
	default:
		return pressure < wire.DiskPressure_DISK_PRESSURE_REFUSES_DELETES
	}
}

// hasSpaceForSnapshot reports whether a snapshot of d may start, or continue if hasStarted. One that replaces a
// replica may use the reserve, because nothing else frees the objects whose deletes that replica has missed.
func (m *diskMonitor) hasSpaceForSnapshot(d *wire.Descriptor, hasStarted bool) bool {
	switch {
	case !m.isFull:
		return true
	case len(m.replicas.findOverlapping(d)) > 0:
		return m.availableBytes >= m.getReserveBytes()/snapshotReserveDivisor
	default:
		return hasStarted && m.shortage.Pressure < wire.DiskPressure_DISK_PRESSURE_REFUSES_COPIES
	}
}

// getCheckpointBytes returns the most that the log may grow between two checkpoints.
func (m *diskMonitor) getCheckpointBytes() int {
	switch {
	case m.capacityBytes == 0:
		return m.config.CheckpointBytes
	case m.isFull:
		freeShareBytes := max(m.availableBytes/logFreeSpaceDivisor, minCheckpointBytes)
		return min(m.config.CheckpointBytes, int(m.getReserveBytes()/logReserveDivisor), int(freeShareBytes))
	default:
		return min(m.config.CheckpointBytes, int(m.getMaxReserveBytes()/logReserveDivisor))
	}
}

// needsFlush reports whether the disk is full and a notable part of the reserve is set aside for a flush.
func (m *diskMonitor) needsFlush() bool {
	return m.isFull && uint64(m.engine.GetStatus().UnflushedBytes) > m.getReserveBytes()/exhaustedReserveDivisor
}
