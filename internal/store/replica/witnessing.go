package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// This file has what a leader contributes to the proof with which a restarted replica skips a silent
// voter. Package recovery describes the protocol.

// GetDescriptorBefore returns the descriptor under which the unapplied entry at index will be applied.
func (r *Replica) GetDescriptorBefore(index uint64) *wire.Descriptor {
	d := r.GetDescriptor()
	for _, change := range r.log.changes {
		if change.index < index && change.BaseGeneration == d.Generation {
			d = change.Range
		}
	}
	return d
}

// ListCountedVoters returns the voters of the applied descriptor that can be part of a quorum. An
// absence counts only once it is applied.
func (r *Replica) ListCountedVoters() (voters []*wire.Replica) {
	for _, member := range r.GetDescriptor().Replicas {
		if routing.IsVoter(member) && (!member.IsAbsent || !r.isIgnored(member.Id)) && !r.env.IsLost(member.Store) {
			voters = append(voters, member)
		}
	}
	return voters
}

// GetUnanimousIndex returns the index up to which every counted voter has acknowledged the log.
func (l *Leader) GetUnanimousIndex() uint64 {
	index := l.replica.log.GetLastIndex()
	for _, voter := range l.replica.ListCountedVoters() {
		index = min(index, l.replica.raft.GetMatchIndex(voter.Id))
	}
	return index
}

// DiscardAcknowledgements makes the followers acknowledge the uncommitted entries again.
func (l *Leader) DiscardAcknowledgements() Actions {
	l.replica.raft.DiscardAcknowledgements()
	return l.replica.getActions()
}

// An entry that no witness has acknowledged needs every voter, because the witnesses of its descriptor might
// otherwise deny it. A range whose witnesses are all gone could then not even record the absence of a voter.
// So it removes them from its descriptor while its voters are complete. That allows no proof, and needs none.

// SetRecoveryWitnesses takes the witnesses that the controller has for a system range. Fewer than three
// replace nothing.
func (l *Leader) SetRecoveryWitnesses(witnesses []*wire.Member) Actions {
	r := l.replica
	current := r.GetDescriptor().RecoveryWitnesses
	if len(witnesses) < routing.WitnessCount {
		if slices.ContainsFunc(current, func(witness *wire.Member) bool { return slices.ContainsFunc(witnesses, witness.EqualVT) }) {
			return r.getActions()
		}
		witnesses = nil
	}
	if l.canChangeWitnesses() && !slices.EqualFunc(witnesses, current, (*wire.Member).EqualVT) {
		next := l.newDescriptor()
		next.RecoveryWitnesses = witnesses
		l.proposeChange(rpc.IncomingCall{}, &wire.Change{Range: next})
	}
	return r.getActions()
}

// HandleRosterChange lets an idle leader remove its revoked witnesses.
func (r *Replica) HandleRosterChange() Actions {
	if r.leader != nil && r.hasOnlyRevokedWitnesses() {
		r.wake()
	}
	return r.getActions()
}

func (l *Leader) removeRevokedWitnesses() {
	if l.replica.hasOnlyRevokedWitnesses() && l.canChangeWitnesses() {
		next := l.newDescriptor()
		next.Witnesses = nil
		next.WitnessEpoch++
		l.proposeChange(rpc.IncomingCall{}, &wire.Change{Range: next})
	}
}

func (r *Replica) hasOnlyRevokedWitnesses() bool {
	witnesses := r.GetSummary().Witnesses
	return len(witnesses) > 0 && r.env.IsWitnessRevoked(r.index.firstWitnessID) &&
		!slices.ContainsFunc(witnesses, func(witness *wire.Member) bool { return !r.env.IsWitnessRevoked(witness.Id) })
}

// needsDeadVoter reports whether an entry needs every voter under any leader, and no store reaches one of them.
func (r *Replica) needsDeadVoter() bool {
	return r.hasOnlyRevokedWitnesses() && clusterversion.GetRangeVersion(r.GetDescriptor()) < clusterversion.V5 &&
		slices.ContainsFunc(r.ListCountedVoters(), func(voter *wire.Replica) bool { return r.env.Peers.HasExceededAbsenceTimeout(voter.Store.Id) })
}

func (l *Leader) canChangeWitnesses() bool {
	return l.CanPropose() && l.reconfiguration == nil && l.replica.index.isSettled
}
