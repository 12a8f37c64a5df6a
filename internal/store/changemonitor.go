package store

import (
	"slices"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const (
	// Each interval measures up to maxBacklogProbes queues.
	maxBacklogProbes = 1024
	// By default, the ranges that a store leads may have 1/backlogCapacityDivisor of its disk in their queues, so three
	// replicas take about a tenth. unknownDiskBacklogBytes applies if the file system does not report its size.
	backlogCapacityDivisor  = 32
	unknownDiskBacklogBytes = 16 << 30
)

// changeBacklog is what a leader knows about its range's change queue.
type changeBacklog struct {
	// report is nil if the queue is known to be empty. It is replaced and never modified.
	report *wire.ChangeBacklog
	// isStale records membership in changeMonitor.stale.
	isStale bool
	// Since the last probe has started, writes of addedBytes have added records, and hasRemovals means that some may be gone.
	addedBytes  uint64
	hasRemovals bool
	count       backlogCount
}

// changeMonitor tells the controller which of the ranges that this store leads have changes, and limits their size.
// A range costs nothing while its queue stays as it is.
type changeMonitor struct {
	*resources
	reporter *reporter
	disk     *diskMonitor

	// nonempty has the leaderships with a report, and some that have ended. stale has those that wait for a probe.
	nonempty, stale []*leadership
	isProbing       bool
	// countThresholdBytes is half of the size from which a range can be full.
	countThresholdBytes uint64
}

// markUnknown follows any change of the range of l whose effect on its queue is unknown.
func (m *changeMonitor) markUnknown(l *leadership) {
	if !routing.IsSystem(l.replica.GetSummary()) {
		l.changes.hasRemovals, l.changes.count.isCurrent = true, false
		m.markStale(l)
	}
}

// recordApplied follows the application of a write with arguments that l has proposed.
func (m *changeMonitor) recordApplied(l *leadership, write *wire.Write) {
	switch {
	case writeop.HasChangeLabel(write):
		if l.changes.report == nil {
			m.reporter.markLoadChanged(l.replica.GetRangeID())
			m.reporter.link.ScheduleHeartbeat() // Consumers wait for it.
		}
		l.changes.addedBytes += uint64(writeop.CountBytes(write))
		m.markStale(l)
	case writeop.IsAcknowledgement(write) && l.changes.report != nil:
		m.markUnknown(l)
	}
}

func (m *changeMonitor) markStale(l *leadership) {
	if l.changes.report == nil {
		m.nonempty, l.changes.report = append(m.nonempty, l), &wire.ChangeBacklog{}
	}
	if !l.changes.isStale {
		l.changes.isStale = true
		m.stale = append(m.stale, l)
	}
}

func (m *changeMonitor) setReport(l *leadership, report *wire.ChangeBacklog) {
	if !proto.Equal(report, l.changes.report) {
		l.changes.report = report
		m.reporter.markLoadChanged(l.replica.GetRangeID())
	}
}

func (m *changeMonitor) finishInterval() {
	m.applyLimit()
	if !m.isProbing && len(m.stale) > 0 {
		m.startProbes()
	}
}

// applyLimit stops only the ranges with more than an equal share of the limit, so that the buckets
// whose consumers work are not stopped by one whose consumer does not.
func (m *changeMonitor) applyLimit() {
	m.nonempty = slices.DeleteFunc(m.nonempty, func(l *leadership) bool { return l.HasEnded() || l.changes.report == nil })
	var totalBytes uint64
	for _, l := range m.nonempty {
		totalBytes += l.changes.report.SizeBytes
	}
	maxBytes := uint64(unknownDiskBacklogBytes)
	if m.disk.capacityBytes > 0 {
		maxBytes = m.disk.capacityBytes / backlogCapacityDivisor
	}
	maxBytes = settings.MaxChangeBacklogBytes.Get(m.config.Identity.Get().Settings, maxBytes)
	m.countThresholdBytes = maxBytes / 2 / uint64(max(1, len(m.nonempty)))
	for _, l := range m.nonempty {
		report, count := l.changes.report, &l.changes.count
		if !count.isCurrent && (report.SizeBytes > m.countThresholdBytes || !count.pass.Remaining.IsEmpty()) {
			m.markStale(l)
		}
		if isFull := totalBytes > maxBytes && report.SizeBytes > maxBytes/uint64(len(m.nonempty)); isFull != report.IsFull {
			m.setReport(l, &wire.ChangeBacklog{SizeBytes: report.SizeBytes, OldestUnixNanoseconds: report.OldestUnixNanoseconds, IsFull: isFull})
		}
	}
}

func (m *changeMonitor) startProbes() {
	var probes []backlogProbe
	count := min(len(m.stale), maxBacklogProbes)
	for _, l := range m.stale[:count] {
		if d := l.replica.GetDescriptor(); !l.HasEnded() {
			span := storage.Span{Start: keys.Changes.GetBound(d.StartKey), End: keys.Changes.GetBound(d.EndKey)}
			probes = append(probes, backlogProbe{leader: l, span: span, before: l.changes})
			l.changes = changeBacklog{report: l.changes.report, count: l.changes.count}
		}
	}
	m.stale, m.isProbing = slices.Delete(m.stale, 0, count), true
	countThresholdBytes := m.countThresholdBytes
	m.workers.Run(func() error {
		runProbes(probes, m.engine, countThresholdBytes)
		return nil
	}, func(error) {
		m.isProbing = false
		for index := range probes {
			m.finishProbe(&probes[index])
		}
		m.applyLimit()
	})
}

func (m *changeMonitor) finishProbe(p *backlogProbe) {
	l := p.leader
	if p.err == nil && !l.HasEnded() {
		l.changes.count = p.count
		l.changes.count.isCurrent = p.count.isCurrent && !l.changes.hasRemovals
	}
	switch {
	case l.HasEnded():
	case p.err != nil: // The engine reports damage itself.
		m.markUnknown(l)
	case p.result != nil:
		p.result.IsFull = l.changes.report.IsFull
		m.setReport(l, p.result)
	case l.changes.isStale: // A record may have been added after the probe has had its view.
		m.setReport(l, &wire.ChangeBacklog{})
	default:
		m.setReport(l, nil)
	}
}
