package replica

import (
	"bytes"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// maxSplitKeys bounds the new ranges of one split.
const maxSplitKeys = 256

// Split starts a new range at each of splitKeys, or with no keys in the middle by size. It requires CanPropose.
func (l *Leader) Split(call rpc.IncomingCall, splitKeys [][]byte) Actions {
	r, d := l.replica, l.replica.GetDescriptor()
	switch {
	case routing.IsSystem(d):
		r.outbox.addError(call, wire.Code_CODE_INVALID_ARGUMENT, "range %d is a system range and cannot split", d.RangeId)
	case len(splitKeys) > maxSplitKeys:
		r.outbox.addError(call, wire.Code_CODE_INVALID_ARGUMENT, "a split has %d keys, and the limit is %d", len(splitKeys), maxSplitKeys)
	case !routing.IsSettled(d) || l.reconfiguration != nil:
		r.outbox.addError(call, wire.Code_CODE_UNAVAILABLE, "range %d is being moved or merged", d.RangeId)
	case len(splitKeys) == 0:
		r.outbox.add(FindSplitKey{call})
	case !areSplitKeysValid(d, splitKeys):
		r.outbox.add(Redirect{call, splitKeys})
	default:
		if firstRangeID := r.env.AllocateRangeIDs(len(splitKeys)); firstRangeID != 0 {
			l.proposeChange(call, l.newSplit(splitKeys, firstRangeID))
		} else {
			r.outbox.addError(call, wire.Code_CODE_UNAVAILABLE, "the store has yet to reserve range IDs for the split of range %d", d.RangeId)
		}
	}
	return r.getActions()
}

func areSplitKeysValid(d *wire.Descriptor, splitKeys [][]byte) bool {
	previous := d.StartKey
	for _, key := range splitKeys {
		if bytes.Compare(previous, key) >= 0 {
			return false
		}
		previous = key
	}
	return routing.ContainsKey(d, previous)
}

func (l *Leader) newSplit(splitKeys [][]byte, firstRangeID uint64) *wire.Change {
	left := l.newDescriptor()
	left.WitnessEpoch++
	change := &wire.Change{Range: left}
	for index, key := range splitKeys {
		right := left.CloneVT()
		right.RangeId, right.StartKey, right.WitnessEpoch = firstRangeID+uint64(index), slices.Clone(key), 1
		right.OriginalRangeId = 0
		right.SkipPositions = nil
		left.EndKey, left.NextRangeId = right.StartKey, right.RangeId
		change.Children = append(change.Children, right)
		left = right
	}
	for _, child := range change.Children {
		change.Range.PendingChildIds = append(change.Range.PendingChildIds, child.RangeId)
	}
	for _, part := range append([]*wire.Descriptor{change.Range}, change.Children...) {
		routing.SetLineage(part, l.replica.GetDescriptor())
		part.AbsorbedRanges = slices.DeleteFunc(part.AbsorbedRanges, func(a *wire.AbsorbedRange) bool { return !routing.ContainsKey(part, a.StartKey) })
	}
	return change
}
