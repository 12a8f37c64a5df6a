package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// ImportFiles proposes load, which names an upload. The entry also ends the generation, so no duplicate
// of it can take effect, and the replicas delete the files that it does not install. It requires CanPropose.
func (l *Leader) ImportFiles(call rpc.IncomingCall, load *wire.Import) Actions {
	change := &wire.Change{BaseGeneration: load.Generation, Range: l.newDescriptor()}
	return l.ProposeAdminCommand(call, &wire.Command{Change: change, Import: load})
}

// OpenRange lets a range that replaces keys of a lost cell serve. It requires CanPropose.
func (l *Leader) OpenRange(call rpc.IncomingCall) Actions {
	next := l.newDescriptor()
	next.RestoringCell = 0
	l.proposeChange(call, &wire.Change{Range: next})
	return l.replica.getActions()
}

// HandleImportRefused precedes HandleAdminEntryApplied for files that were not installed.
func (r *Replica) HandleImportRefused() {
	if r.leader != nil && r.leader.adminEntry != nil {
		entry := r.leader.adminEntry
		entry.onApplied = Reply{entry.call, rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION,
			"range %d has applied writes that conflict with the upload", r.GetRangeID())}
	}
}

// RequestSnapshot asks a random live member for a snapshot, because the replica lacks the files of its
// next entry. The replica keeps voting and acknowledging, because the member that has the files may
// need it to learn that the entry is committed. If it is elected, the store transfers the leadership.
func (r *Replica) RequestSnapshot() Actions {
	r.needsSnapshot = true
	var sources []*wire.Replica
	for d := range r.log.listDescriptors(r.GetDescriptor()) { // Only a member that has joined since may have the state.
		for _, member := range d.Replicas {
			if member.Id != r.id && r.isLive(member) && !slices.ContainsFunc(sources, func(known *wire.Replica) bool { return known.Id == member.Id }) {
				sources = append(sources, member)
			}
		}
	}
	// The members of the applied descriptor may all have been replaced since.
	if storeID := r.unlistedSenders[r.leaderID]; storeID != 0 {
		sources = append(sources, &wire.Replica{Id: r.leaderID, Store: &wire.Member{Id: storeID}})
	}
	if len(sources) > 0 {
		source := sources[r.env.Random.IntN(len(sources))]
		r.outbox.add(SendNotice{source.Store.Id, &wire.RaftMessage{RangeId: r.GetRangeID(), From: r.id, To: source.Id, IsMissing: true}})
	}
	return r.getActions()
}

// NeedsSnapshot reports whether the replica cannot apply its log. See RequestSnapshot.
func (r *Replica) NeedsSnapshot() bool { return r.needsSnapshot }
