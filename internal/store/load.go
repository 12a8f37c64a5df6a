package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/splitpolicy"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/readpath"
)

const (
	loadIntervalTicks = 10
	// Each interval estimates the size of up to maxSizeEstimates ranges: those that were written
	// or resized, and rotatingSizeEstimates others, whose size changes with compactions.
	maxSizeEstimates      = 256
	rotatingSizeEstimates = 8
	// Saturation does not make a range hot while it moves, nor for catchUpPeriod after it has got its leader. The
	// parts of a flood would otherwise split again as their siblings leave, and as the clients' backlog arrives.
	catchUpPeriod = 5 * time.Second
)

// rangeLoad is what a leader measures about its range.
type rangeLoad struct {
	tracker                         splitpolicy.Tracker
	readsPerSecond, writesPerSecond float64
	scanShare                       float64
	sizeBytes                       uint64
	// isActive and isSizeStale record membership in the monitor's lists.
	isActive, isSizeStale bool
	// hasSize is set by the first estimate, which is reported even if the range is empty and idle.
	// Otherwise the controller would keep the previous leader's last rates.
	hasSize bool
	// halving is the request that waits for the tracker's median key, or nil. If the leadership
	// ends first, the caller times out.
	halving *call
	// expectedShares is the LoadShares of the last decision to split.
	expectedShares []float64
	// startedAt is when the leadership began or the range last split.
	startedAt time.Duration
}

// loadMonitor measures the ranges that this store leads, and splits those that are hot or large. It passes the reads of
// the other ranges to their leaders.
type loadMonitor struct {
	*resources
	reporter *reporter
	changes  changeMonitor
	peers    *liveness.Tracker
	// followerReads collects the reads of the ranges that other stores lead.
	followerReads *readpath.LoadSampler

	// totalUsage is the recent usage of all stores, or nil if it is unknown.
	totalUsage  *wire.CellUsage
	saturation  saturationMeter
	lookupWaits readpath.WaitMeter

	active          []*leadership
	staleSizes      []*leadership
	lastEvaluatedAt time.Duration
	isEstimating    bool
	rotationKey     []byte
	// inherited holds, for one interval or two, a share of a split range's load per new range.
	inherited, olderInherited map[uint64]rangeLoad
}

func newLoadMonitor(shared *resources, reporter *reporter, disk *diskMonitor, peers *liveness.Tracker) *loadMonitor {
	m := &loadMonitor{
		resources: shared, reporter: reporter, changes: changeMonitor{resources: shared, reporter: reporter, disk: disk},
		peers: peers, lastEvaluatedAt: shared.loop.Now(), inherited: map[uint64]rangeLoad{},
	}
	m.followerReads = readpath.NewLoadSampler(shared.loop, m.sendToLeaders)
	return m
}

func (m *loadMonitor) startTracking(l *leadership) {
	rangeID := l.replica.GetRangeID()
	l.load.startedAt = m.loop.Now()
	m.changes.markUnknown(l)
	for _, shares := range []map[uint64]rangeLoad{m.inherited, m.olderInherited} {
		if share, ok := shares[rangeID]; ok {
			l.load.readsPerSecond, l.load.writesPerSecond, l.load.sizeBytes = share.readsPerSecond, share.writesPerSecond, share.sizeBytes
			m.markActive(l)
			m.reporter.markLoadChanged(rangeID)
		}
	}
	m.markResized(l)
}

// divide estimates the figures of the parts of a split until they have been measured. The
// controller moves parts at once, so equal shares would make it copy the cold ones.
func (m *loadMonitor) divide(parent *leadership, children []*wire.RangeState) {
	whole, partCount := parent.load, len(children)+1
	shares := whole.expectedShares
	if len(shares) != partCount {
		shares = slices.Repeat([]float64{1 / float64(partCount)}, partCount)
	}
	getPart := func(share float64) rangeLoad {
		return rangeLoad{
			readsPerSecond: whole.readsPerSecond * share, writesPerSecond: whole.writesPerSecond * share,
			sizeBytes: whole.sizeBytes / uint64(partCount), isActive: whole.isActive, isSizeStale: whole.isSizeStale, hasSize: whole.hasSize,
			startedAt: m.loop.Now(),
		}
	}
	parent.load = getPart(shares[0])
	m.reporter.markLoadChanged(parent.replica.GetRangeID())
	for index, child := range children {
		m.inherited[child.Range.RangeId] = getPart(shares[index+1])
	}
}

func (m *loadMonitor) recordWrite(l *leadership, key []byte) {
	l.load.tracker.RecordWrite(key)
	m.markActive(l)
	m.markResized(l)
}

// recordOwnRead is readpath.Config.OnLoad.
func (m *loadMonitor) recordOwnRead(rangeID uint64, key []byte, cost int, isShared bool) {
	m.monitor.Requests.Add(cost)
	m.recordRead(rangeID, key, cost, isShared)
}

func (m *loadMonitor) recordRead(rangeID uint64, key []byte, cost int, isShared bool) {
	switch r := m.replicas.get(rangeID); {
	case r == nil:
	case r.leader == nil:
		m.followerReads.Record(rangeID, key, cost)
	default:
		r.leader.load.tracker.RecordRead(key, cost, isShared)
		m.markActive(r.leader)
	}
}

// sendToLeaders drops the samples of a range whose leader is unknown or down.
func (m *loadMonitor) sendToLeaders(samples []*wire.ReadSample) {
	for _, sample := range samples {
		switch r := m.replicas.get(sample.RangeId); {
		case r == nil:
		case r.leader == nil:
			m.peers.SendReadSample(r.GetRoute().LeaderStoreId, sample)
		default:
			m.recordRead(sample.RangeId, sample.Key, int(sample.Cost), true)
		}
	}
}

// recordFollowerSamples forwards nothing, because two stores can each take the other for the leader.
func (m *loadMonitor) recordFollowerSamples(samples []*wire.ReadSample) {
	for _, sample := range samples {
		if r := m.replicas.get(sample.RangeId); r != nil && r.leader != nil {
			m.recordRead(sample.RangeId, sample.Key, int(sample.Cost), true)
		}
	}
}

func (m *loadMonitor) markActive(l *leadership) {
	if !l.load.isActive {
		l.load.isActive = true
		m.active = append(m.active, l)
	}
}

func (m *loadMonitor) markResized(l *leadership) {
	if !l.load.isSizeStale {
		l.load.isSizeStale = true
		m.staleSizes = append(m.staleSizes, l)
	}
}

func (m *loadMonitor) tick() {
	if m.tickCount%loadIntervalTicks != 0 {
		return
	}
	m.changes.finishInterval()
	elapsed := m.loop.Now() - m.lastEvaluatedAt
	m.lastEvaluatedAt += elapsed
	m.saturation.finishInterval(elapsed, m.loop.Now())
	m.reporter.meanWriteWait, m.reporter.meanLookupWait = m.saturation.meanWait, m.lookupWaits.TakeMean()
	m.olderInherited, m.inherited = m.inherited, map[uint64]rangeLoad{}
	active := m.active
	m.active = nil
	for _, l := range active {
		switch l.load.isActive = false; {
		case l.HasEnded():
		case l.isPaused(m.loop.Now()): // Its rates stand for the writes that wait.
			m.markActive(l)
		default:
			m.evaluate(l, elapsed)
		}
	}
	if !m.isEstimating {
		m.estimateSizes()
	}
}

func (m *loadMonitor) evaluate(l *leadership, elapsed time.Duration) {
	d := l.replica.GetDescriptor()
	environment := splitpolicy.Environment{Total: m.totalUsage}
	if routing.IsSettled(d) && m.loop.Now()-l.load.startedAt >= catchUpPeriod {
		environment.SaturatedWriteRate = m.saturation.getSaturatedWriteRate()
	}
	decision := l.load.tracker.Evaluate(elapsed, d, environment)
	l.load.readsPerSecond, l.load.writesPerSecond, l.load.scanShare = decision.ReadsPerSecond, decision.WritesPerSecond, decision.ScanShare
	m.reporter.markLoadChanged(d.RangeId)
	if l.writes.runningCost == 0 { // The rate counts proposals, so it also falls while writes wait.
		l.execute(l.HandleRate(decision.ReadsPerSecond + decision.WritesPerSecond))
	}
	if decision.ReadsPerSecond > 0 || decision.WritesPerSecond > 0 || l.load.halving != nil || l.IsMoving() {
		m.markActive(l)
	}
	if decision.LoadShares != nil {
		l.load.expectedShares = decision.LoadShares
	}
	if decision.EndsHalving {
		m.finishHalving(l, decision.SplitKeys)
	} else if len(decision.SplitKeys) > 0 && !m.config.areLoadSplitsDisabled() {
		m.splitForLoad(l, decision.SplitKeys)
	}
}

func (m *loadMonitor) estimateSizes() {
	rotating := m.replicas.listFrom(m.rotationKey, rotatingSizeEstimates)
	m.rotationKey = nil
	for _, r := range rotating {
		if r.leader != nil {
			m.markResized(r.leader)
		}
		if len(rotating) == rotatingSizeEstimates {
			m.rotationKey = r.GetDescriptor().EndKey
		}
	}
	count := min(len(m.staleSizes), maxSizeEstimates)
	if count == 0 {
		return
	}
	leaders := slices.Clone(m.staleSizes[:count])
	m.staleSizes = slices.Delete(m.staleSizes, 0, count)
	descriptors, sizes := make([]*wire.Descriptor, count), make([]uint64, count)
	for index, l := range leaders {
		descriptors[index], l.load.isSizeStale = l.replica.GetDescriptor(), false
	}
	m.isEstimating = true
	m.workers.Run(func() (err error) {
		for index := 0; index < count && err == nil; index++ {
			sizes[index], err = m.machine.EstimateSize(descriptors[index])
		}
		return err
	}, func(err error) {
		if m.isEstimating = false; err != nil {
			m.logger.Warn("estimating range sizes failed", "error", err)
			return
		}
		for index, l := range leaders {
			if !l.HasEnded() && l.replica.GetDescriptor() == descriptors[index] {
				m.setSize(l, sizes[index])
			}
		}
	})
}

func (m *loadMonitor) setSize(l *leadership, sizeBytes uint64) {
	d := l.replica.GetDescriptor()
	if sizeBytes != l.load.sizeBytes || !l.load.hasSize {
		l.load.sizeBytes, l.load.hasSize = sizeBytes, true
		m.reporter.markLoadChanged(d.RangeId)
	}
	if sizeBytes > m.config.getMaxRangeBytes() && !routing.IsSystem(d) && l.CanPropose() {
		l.execute(l.Split(call{}, nil))
	}
}
