package store

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// maxReportedRanges bounds each list of one heartbeat. The rest follows in the next.
const maxReportedRanges = 2000

// reporter keeps the cell controller informed about the local replicas, by deltas.
type reporter struct {
	store                       *Store
	changedRanges, changedLoads rangeIDQueue
	blockingWitnessIDs          []uint32

	hasReachedController bool
	hasRemovedQuarantine bool
	lastReportAt         time.Duration
	lastShedCount        int
}

// rangeIDQueue is a queue without duplicates. The zero value is empty.
type rangeIDQueue struct {
	ids      []uint64
	isQueued map[uint64]bool
}

func (q *rangeIDQueue) push(rangeID uint64) {
	if q.isQueued == nil {
		q.isQueued = map[uint64]bool{}
	}
	if !q.isQueued[rangeID] {
		q.isQueued[rangeID], q.ids = true, append(q.ids, rangeID)
	}
}

func (q *rangeIDQueue) pop(limit int) []uint64 {
	ids := q.ids[:min(limit, len(q.ids))]
	if q.ids = q.ids[len(ids):]; len(q.ids) == 0 {
		*q = rangeIDQueue{}
	}
	for _, id := range ids {
		delete(q.isQueued, id)
	}
	return ids
}

// markChanged reports a replica that is new, gone, or has another descriptor or leader.
func (r *reporter) markChanged(rangeID uint64) {
	r.changedRanges.push(rangeID)
	r.store.link.Expedite()
}

func (r *reporter) markLoadChanged(rangeID uint64) { r.changedLoads.push(rangeID) }

// markBlocking reports witnesses for which a write is waiting, so that the controller probes them.
func (r *reporter) markBlocking(witnessIDs []uint32) {
	for _, id := range witnessIDs {
		if !slices.Contains(r.blockingWitnessIDs, id) {
			r.blockingWitnessIDs = append(r.blockingWitnessIDs, id)
			r.store.link.Expedite()
		}
	}
}

func (r *reporter) fillHeartbeat(heartbeat *wire.Heartbeat, isFirst bool) {
	s := r.store
	if isFirst {
		for _, replica := range s.replicas.list() {
			r.changedRanges.push(replica.getRangeID())
			r.changedLoads.push(replica.getRangeID())
		}
	}
	report := &wire.StoreReport{
		IsFirst: isFirst, IsStopping: s.isStopping, ShedPerSecond: r.measureShedRate(),
		DiskCapacityBytes: s.disk.capacityBytes, DiskAvailableBytes: s.disk.availableBytes, RefusesImports: s.receiver.refusesImports(),
	}
	report.BlockingWitnessIds, r.blockingWitnessIDs = r.blockingWitnessIDs, nil
	for _, rangeID := range r.changedRanges.pop(maxReportedRanges) {
		if replica := s.replicas.get(rangeID); replica != nil {
			report.Replicas = append(report.Replicas, replica.getRoute())
		} else {
			report.RemovedRangeIds = append(report.RemovedRangeIds, rangeID)
		}
	}
	for _, rangeID := range r.changedLoads.pop(maxReportedRanges) {
		if replica := s.replicas.get(rangeID); replica != nil && replica.leader != nil {
			load := &replica.leader.load
			report.Loads = append(report.Loads, &wire.RangeLoad{
				RangeId: rangeID, ReadsPerSecond: load.readsPerSecond, WritesPerSecond: load.writesPerSecond, SizeBytes: load.sizeBytes,
			})
		}
	}
	if report.IsComplete = len(r.changedRanges.ids) == 0; !report.IsComplete {
		s.link.Expedite()
	}
	heartbeat.Store = report
}

func (r *reporter) measureShedRate() float64 {
	now, shedCount := r.store.loop.Now(), r.store.metrics.shedCount
	rate := float64(shedCount-r.lastShedCount) / max(now-r.lastReportAt, tickInterval).Seconds()
	r.lastReportAt, r.lastShedCount = now, shedCount
	return rate
}

func (r *reporter) handleResponse(response *wire.HeartbeatResponse, _ time.Duration, _ time.Time) {
	s := r.store
	if response.IsRetired {
		// The controller has yet to see the unreported replicas, for which it may readmit the ID.
		if len(r.changedRanges.ids) == 0 {
			s.retire("the cell's controller has replaced it")
		}
		return
	}
	if response.IsFullyReplicated && s.engine.IsCorrupt() {
		s.retire("a data file is corrupt") // only now, when no range depends on the rest of the data
		return
	}
	if s.self.Id == 0 {
		s.adoptIdentity()
	}
	s.peers.learnRoster(response.Roster)
	s.receiver.acceptsImports = !response.RefusesImports
	s.load.totalUsage = cmp.Or(response.Total, s.load.totalUsage)
	// The first response can predate the controller's knowledge of this store's old ID.
	if r.hasReachedController && response.IsFullyReplicated && !r.hasRemovedQuarantine {
		r.hasRemovedQuarantine = true
		s.removeQuarantinedData()
	}
	r.hasReachedController = true
}
