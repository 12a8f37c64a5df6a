package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/queue"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// maxReportedRanges bounds each list of one heartbeat. The rest follows in the next.
const maxReportedRanges = 2000

// reporter keeps the cell controller informed about the local replicas, by deltas.
type reporter struct {
	*resources
	link *member.Link

	changedRanges, changedLoads        queue.Unique[uint64]
	blockingWitnessIDs, soleBlockerIDs []uint32

	// wasReplaying means that the last report may lack replicas that the replay of the log creates.
	wasReplaying bool
	// isDraining is from the response with the highest membershipVersion.
	isDraining        bool
	membershipVersion uint64
	// acceptsMigrations is from the same response, and false before the first. See isMigration.
	acceptsMigrations bool
	// hasRecovered is set once no replica has a recovery attempt, and at the latest after the dead timeout.
	hasRecovered bool
	// hasDivergedReplica includes the quarantined data.
	hasDivergedReplica bool
	isStopping         bool
	// awaitedRestoreVersion is for the next report. publishedRestoreVersion is the highest of any response.
	awaitedRestoreVersion, publishedRestoreVersion uint64

	meanWriteWait, meanLookupWait time.Duration
	lastReportAt                  time.Duration
	lastShedCount                 int
}

// newReporter resumes a drain, because a late move can arrive before the first response of the controller.
func newReporter(shared *resources, link *member.Link) *reporter {
	version := shared.config.Identity.Get().DrainRosterVersion
	return &reporter{resources: shared, link: link, isDraining: version > 0, membershipVersion: version}
}

// markChanged reports a replica that is new, gone, stopped, or has another descriptor or leader.
func (r *reporter) markChanged(rangeID uint64) {
	r.changedRanges.Push(rangeID)
	r.link.ScheduleHeartbeat()
}

func (r *reporter) markLoadChanged(rangeID uint64) { r.changedLoads.Push(rangeID) }

// markBlocking reports witnesses for which a write is waiting, so that the controller probes them.
func (r *reporter) markBlocking(witnessIDs []uint32, isStuck bool) {
	// With several blocking witnesses, the store is more likely at fault itself.
	if isStuck && len(witnessIDs) == 1 && !slices.Contains(r.soleBlockerIDs, witnessIDs[0]) {
		r.soleBlockerIDs = append(r.soleBlockerIDs, witnessIDs[0])
	}
	for _, id := range witnessIDs {
		if !slices.Contains(r.blockingWitnessIDs, id) {
			r.blockingWitnessIDs = append(r.blockingWitnessIDs, id)
			r.link.ScheduleHeartbeat()
		}
	}
}

func (r *reporter) takeReport(isFirst bool) *wire.StoreReport {
	if isFirst {
		for _, replica := range r.replicas.list() {
			r.changedRanges.Push(replica.GetRangeID())
			r.changedLoads.Push(replica.GetRangeID())
		}
	}
	r.wasReplaying = r.replicas.isReplaying()
	report := &wire.StoreReport{IsFirst: isFirst, ShedPerSecond: r.measureShedRate(), CpuCount: uint32(r.config.CPUCount)}
	if r.config.GetStealPercent != nil {
		report.StealPercent = uint32(r.config.GetStealPercent())
	}
	report.WriteWaitMilliseconds = uint32(r.meanWriteWait.Milliseconds())
	report.LookupWaitMilliseconds = uint32(r.meanLookupWait.Milliseconds())
	report.BlockingWitnessIds, r.blockingWitnessIDs = r.blockingWitnessIDs, nil
	report.AwaitedRestoreVersion, r.awaitedRestoreVersion = r.awaitedRestoreVersion, 0
	report.SoleBlockerIds, r.soleBlockerIDs = r.soleBlockerIDs, nil
	for _, rangeID := range r.changedRanges.Pop(maxReportedRanges) {
		if replica := r.replicas.get(rangeID); replica != nil {
			report.Replicas = append(report.Replicas, replica.GetRoute())
			report.RestoreVersion = max(report.RestoreVersion, replica.GetState().GetImportHistory().GetRestore().GetVersion())
			if replica.IsStopped() || replica.NeedsSnapshot() {
				report.StoppedRangeIds = append(report.StoppedRangeIds, rangeID)
			}
		} else {
			report.RemovedRangeIds = append(report.RemovedRangeIds, rangeID)
		}
	}
	for _, rangeID := range r.changedLoads.Pop(maxReportedRanges) {
		if replica := r.replicas.get(rangeID); replica != nil && replica.leader != nil {
			load := &replica.leader.load
			report.Loads = append(report.Loads, &wire.RangeLoad{
				RangeId: rangeID, ReadsPerSecond: load.readsPerSecond, WritesPerSecond: load.writesPerSecond,
				ScanShare: load.scanShare, SizeBytes: load.sizeBytes, BusyBuckets: load.tracker.ListBusyBuckets(),
				ChangeBacklog: replica.leader.changes.report, HasLaggingVoter: replica.leader.reportsLaggingVoter,
			})
		}
	}
	if report.IsComplete = r.changedRanges.Len() == 0; !report.IsComplete {
		r.link.ScheduleHeartbeat()
	}
	return report
}

func (r *reporter) measureShedRate() float64 {
	now, shedCount := r.loop.Now(), int(r.metrics.shedCount.Load())
	rate := float64(shedCount-r.lastShedCount) / max(now-r.lastReportAt, tickInterval).Seconds()
	r.lastReportAt, r.lastShedCount = now, shedCount
	return rate
}
