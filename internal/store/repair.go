package store

import (
	"bytes"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
)

const (
	// repairOfferTicks is how long a stopped replica waits for its snapshot to start.
	repairOfferTicks = int(3 * time.Second / tickInterval)
	// repairRetryTicks lets the range work with all its voters between two attempts.
	repairRetryTicks = int(2 * time.Second / tickInterval)
	// After maxRepairFailures in a row, the store gives up its ID and is rebuilt as a whole.
	maxRepairFailures = 6
)

// repairer replaces the keys of the replicas that a damaged file covers, one replica at a time.
//
// The replica keeps its ID, because it keeps every promise: its term, vote and log stay, and its
// state only moves forward. To that end it stops, as if its store were down, and asks another voter
// for a snapshot at or after its applied position. If none comes, it continues as it was.
type repairer struct {
	*resources
	peers          *liveness.Tracker
	receiver       *snapshot.Receiver
	restartReplica func(r *localReplica)

	// stopped is the replica under repair, or nil.
	stopped *localReplica
	// waitTicks counts down to the end of the current attempt, or else to the next.
	waitTicks    int
	failureCount int
}

// hasLocalRecords reports whether span has keys that belong to no range.
func hasLocalRecords(span storage.Span) bool {
	return bytes.Compare(span.Start, []byte{keys.LocalPrefix + 1}) < 0
}

// hasDamagedKeys reports whether a damaged file covers keys of r.
func (s *resources) hasDamagedKeys(r *localReplica) bool {
	return slices.ContainsFunc(s.engine.GetStatus().DamagedSpans, func(damaged storage.Span) bool {
		return apply.GetOwnerSpan(damaged).Overlaps(apply.GetSpan(r.GetDescriptor()))
	})
}

// needsRebuild reports whether the store has damage that no repair removes.
func (p *repairer) needsRebuild() bool {
	spans := p.engine.GetStatus().DamagedSpans
	return len(spans) > 0 && p.failureCount >= maxRepairFailures || slices.ContainsFunc(spans, hasLocalRecords)
}

func (p *repairer) tick() {
	p.waitTicks = max(0, p.waitTicks-1)
	if p.stopped != nil {
		p.watchAttempt()
	} else if p.waitTicks == 0 && !p.replicas.isReplaying() {
		p.startAttempt()
	}
}

func (p *repairer) startAttempt() {
	var spans []storage.Span
	for _, damaged := range p.engine.GetStatus().DamagedSpans {
		spans = append(spans, apply.GetOwnerSpan(damaged))
	}
	if len(spans) == 0 || slices.ContainsFunc(spans, hasLocalRecords) {
		return
	}
	for _, span := range spans {
		if d := (&wire.Descriptor{StartKey: span.Start, EndKey: span.End}); len(p.replicas.findOverlapping(d)) == 0 && !p.replicas.isReserved(d) {
			// A file can cover the gap between two replicas.
			p.replicas.reserve(d)
			p.workers.MustRun("delete a damaged span", func() error { return p.machine.ClearSpan(span) }, func() { p.replicas.endReservation(d) })
			return
		}
	}
	for _, r := range p.replicas.list() {
		// A leader first hands its range off, because its store is degraded.
		if r.leader == nil && slices.ContainsFunc(spans, apply.GetSpan(r.GetDescriptor()).Overlaps) && p.tryRepair(r) {
			return
		}
	}
}

// tryRepair starts an attempt, if r can stop. No other attempt may be running.
func (p *repairer) tryRepair(r *localReplica) bool {
	sources := p.listSources(r)
	if len(sources) == 0 || !r.canStopForRepair() {
		return false
	}
	source := sources[p.failureCount%len(sources)]
	p.logger.Warn("replacing a replica's damaged data", "range", r.GetRangeID(), "source", source.Store.Address)
	r.stop()
	p.peers.SendNotice(source.Store.Id, &wire.RaftMessage{RangeId: r.GetRangeID(), From: r.GetID(), To: source.Id, IsMissing: true})
	p.stopped, p.waitTicks = r, repairOfferTicks
	return true
}

// listSources returns the other voters of r's range, or none unless all of them are live.
func (p *repairer) listSources(r *localReplica) (sources []*wire.Replica) {
	for _, member := range r.GetDescriptor().Replicas {
		if member.Id == r.GetID() || !routing.IsVoter(member) {
			continue
		}
		if member.IsAbsent || !p.peers.IsLive(member.Store.Id) {
			return nil
		}
		sources = append(sources, member)
	}
	return sources
}

// canStopForRepair leaves splits and merges to a running replica.
func (r *localReplica) canStopForRepair() bool {
	return r.IsServing() && r.apply.phase != applyRunning && r.GetDescriptor().FrozenFor == nil &&
		!slices.ContainsFunc(r.GetLog().GetEntriesAfter(r.GetApplied().Index()), replica.IsAdminEntry)
}

func (p *repairer) watchAttempt() {
	r := p.stopped
	switch {
	case p.replicas.get(r.GetRangeID()) != r:
		p.logger.Info("replaced a replica's damaged data", "range", r.GetRangeID())
		p.failureCount = 0
		p.endAttempt(0)
	case p.replicas.isReserved(r.GetDescriptor()):
	case len(p.listSources(r)) == 0 || p.waitTicks == 0 && !p.receiver.IsReceivingRange(r.GetRangeID()):
		p.logger.Warn("no snapshot has replaced a replica's damaged data", "range", r.GetRangeID())
		p.failureCount++
		p.restartReplica(r)
		p.endAttempt(repairRetryTicks)
	}
}

func (p *repairer) endAttempt(waitTicks int) { p.stopped, p.waitTicks = nil, waitTicks }
