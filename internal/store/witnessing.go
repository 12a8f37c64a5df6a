package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/queue"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/witness"
)

// maxBaselinesPerTick spreads the ReadIndex rounds that follow the restart of a witness.
const maxBaselinesPerTick = 256

// witnessCoordinator keeps the witnesses able to prove where the log of a range ends. Package recovery
// describes the protocol.
type witnessCoordinator struct {
	*resources
	announcer        *witness.Announcer
	peers            *liveness.Tracker
	log              *logWriter
	scheduler        *scheduler
	readIndexBatcher *readIndexBatcher

	// baselineRangeIDs has the led ranges whose witnesses lack a baseline.
	baselineRangeIDs queue.Unique[uint64]
}

// announceEntry adds the entry of action to the commit gate of l.
func (w *witnessCoordinator) announceEntry(l *leadership, action *replica.Announce) {
	r, announcement := l.replica, action.Announcement
	position := r.GetLog().GetPosition(action.Index)
	affectsReads := announcement != nil && len(action.Witnesses) > 0
	if !affectsReads {
		announcement = &wire.Announcement{RangeId: r.GetRangeID(), Position: uint64(position)}
	}
	if position.Term() < l.GetTerm() {
		announcement.LeaderTerm = l.GetTerm()
	}
	if affectsReads {
		w.holdAnnouncements()
		w.announcer.Announce(r.GetRangeID(), l.gate, action.Index, announcement, action.Witnesses)
	} else {
		w.announcer.AnnouncePosition(r.GetRangeID(), l.gate, action.Index, announcement, recovery.GetWitnesses(r.GetDescriptorBefore(action.Index)))
	}
}

// holdAnnouncements makes a busy store announce its entries after their sync. From the announcement until a replica
// has applied the entry, every read of its keys waits there, and so does every LIST of its range.
func (w *witnessCoordinator) holdAnnouncements() {
	if !w.log.rounds.IsAligned() {
		return
	}
	if release := w.announcer.Hold(batching.MaxAnnouncementDelay); release != nil {
		w.log.runAfterSync(release)
	}
}

// waiveWitnesses opens the gate for the entries that no read and no proof depends on, and reports whether there were any.
// A proof cannot deny one that every voter has, or from version 5 on one whose witnesses are all revoked. l may be nil.
func (l *leadership) waiveWitnesses() bool {
	if l == nil || !l.gate.IsWaivable() {
		return false
	}
	if l.gate.HasOnlyRevokedWitnesses() && clusterversion.GetRangeVersion(l.replica.GetDescriptor()) >= clusterversion.V5 {
		return l.gate.Waive(l.gate.GetWitnessedIndex() + 1)
	}
	return l.gate.Waive(l.GetUnanimousIndex())
}

// listUnwitnessedVoters returns the silent voters that keep an entry of r without a witness quorum from committing.
func (w *witnessCoordinator) listUnwitnessedVoters(r *localReplica) (stores []*wire.Member) {
	if r.leader == nil || !r.leader.gate.IsWaivable() || !r.leader.gateMonitor.IsStalled() {
		return nil
	}
	for _, voter := range r.ListCountedVoters() {
		if voter.Store.Id != w.self.Id && !w.peers.IsLive(voter.Store.Id) {
			stores = append(stores, voter.Store)
		}
	}
	return stores
}

// discardAcknowledgements passes over the quiescent leaders, which have committed their whole logs.
func (w *witnessCoordinator) discardAcknowledgements() {
	for _, r := range slices.Clone(w.scheduler.ticking) {
		if r.leader != nil {
			r.execute(r.leader.DiscardAcknowledgements())
		}
	}
}

func (w *witnessCoordinator) scheduleBaselines(witness *wire.Member) {
	for _, r := range w.replicas.list() {
		if r.leader != nil && slices.ContainsFunc(recovery.GetWitnesses(r.GetDescriptor()), witness.EqualVT) {
			w.baselineRangeIDs.Push(r.GetRangeID())
		}
	}
	w.tickBaselines() // Until a witness has its baseline, a restart beside a silent voter needs an operator.
}

func (w *witnessCoordinator) tickBaselines() {
	for _, rangeID := range w.baselineRangeIDs.Pop(maxBaselinesPerTick) {
		if r := w.replicas.get(rangeID); r != nil && r.leader != nil {
			w.sendBaseline(r.leader, r.GetDescriptor())
		}
	}
}

// sendBaseline tells the witnesses of d where the log ends.
func (w *witnessCoordinator) sendBaseline(l *leadership, d *wire.Descriptor) {
	if l.readIndex.isFull() {
		w.baselineRangeIDs.Push(d.RangeId)
	} else if send := w.announcer.PrepareBaseline(d.RangeId, recovery.GetWitnesses(d)); send != nil {
		w.readIndexBatcher.confirm(l, func(round confirmation) {
			if round.isConfirmed() {
				send(round.LastPosition)
			}
		})
	}
}

func (w *witnessCoordinator) handleRosterChange() {
	w.announcer.RecheckRevocations()
	for _, r := range w.replicas.list() {
		if r.leader != nil && r.leader.gate.RecheckFences(w.peers.IsWitnessFenced) {
			w.handleGateAdvance(r.GetRangeID(), r.leader.gate)
		}
		r.execute(r.HandleRosterChange())
	}
}

func haveSameWitnesses(a, b *wire.Descriptor) bool {
	return slices.EqualFunc(recovery.GetWitnesses(a), recovery.GetWitnesses(b), (*wire.Member).EqualVT)
}

// isFenced reports whether a recovery may have superseded a local replica that has these witnesses.
func (w *witnessCoordinator) isFenced(witnesses []*wire.Member) bool {
	return len(witnesses) > 0 && w.peers.IsFenced() || w.announcer.IsFenced(witnesses)
}

func (w *witnessCoordinator) handleGateAdvance(rangeID uint64, gate *witness.Gate) {
	if r := w.replicas.getAndPrefetch(rangeID); r != nil && r.leader != nil && r.leader.gate == gate {
		r.execute(r.leader.HandleWitnessed(gate.GetWitnessedIndex()))
	}
}

// handleWitnessInit tells a witness the end of the log, unsynced and uncommitted entries
// included, if this store still leads in the same term after a ReadIndex round. Under an
// outdated tag that position is at or above the change that ended the tag, so it is safe too.
func (w *witnessCoordinator) handleWitnessInit(tag *wire.TagInit, reply func(position routing.Position, gate *witness.Gate)) {
	r := w.replicas.get(tag.RangeId)
	if r == nil || r.leader == nil || r.leader.readIndex.isFull() {
		return
	}
	l := r.leader
	w.readIndexBatcher.confirm(l, func(c confirmation) {
		if c.isConfirmed() {
			reply(max(c.LastPosition, l.GetReservedPosition()), l.gate)
		}
	})
}
