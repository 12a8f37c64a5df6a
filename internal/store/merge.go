package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// This file is the store's part of a merge. Package replica describes the protocol.

// confirmGeneration asks the store of action until its deadline.
func (s *Store) confirmGeneration(l *leadership, action replica.ConfirmGeneration) {
	if l.HasEnded() || s.loop.Now() >= action.Deadline {
		return
	}
	request := wrapStoreRequest(&wire.StoreRequest{
		RangeId: action.RangeID, Operation: &wire.StoreRequest_InspectReplica{InspectReplica: &wire.InspectReplica{MinGeneration: action.Generation}},
	})
	s.calls.GetMember(action.Store).Call(request, action.Deadline-s.loop.Now(), func(reply *wire.Message) {
		if reply.GetError() != nil {
			s.loop.After(tickInterval, func() { s.confirmGeneration(l, action) })
		} else if reply.GetRangeState().GetRange().GetGeneration() == action.Generation {
			l.execute(l.HandleGenerationConfirmed(action))
		}
	})
}

// findAbsorbed returns the right replica if change is a merge that will take effect on left. It is not
// ready while that replica is still applying, as it may be during replay after a boot.
func (s *replicaSet) findAbsorbed(left *localReplica, change *wire.Change) (absorbed *localReplica, isReady bool) {
	if change.GetAbsorbed() == nil || change.BaseGeneration != left.GetDescriptor().Generation {
		return nil, true
	}
	right := s.get(change.Absorbed.RangeId)
	if right == nil || right.IsStopped() || right.lacksKeys || right.apply.phase == applyRunning || right.GetDescriptor().Generation != change.Absorbed.Generation {
		return nil, false
	}
	return right, true
}

// lacksAbsorbedReplica reports whether the next entry of left is a merge whose right replica is not ready.
func (s *replicaSet) lacksAbsorbedReplica(left *localReplica) bool {
	entries := left.GetLog().GetEntriesAfter(left.GetApplied().Index())
	if left.IsStopped() || len(entries) == 0 || !replica.IsAdminEntry(entries[0]) {
		return false
	}
	_, isReady := s.findAbsorbed(left, replica.MustDecodeCommand(entries[0]).GetChange())
	return !isReady
}

// findAbsorber returns the replica that may yet need the keys of right for a merge, or nil. While the
// store is replaying, nil proves nothing: that replica may be the child of a split that is not replayed.
func (s *replicaSet) findAbsorber(right *localReplica) *localReplica {
	intent := right.GetDescriptor().FrozenFor
	if left := s.get(intent.GetLeftRangeId()); left != nil && left.GetDescriptor().Generation <= intent.LeftGeneration {
		return left
	}
	return nil
}
