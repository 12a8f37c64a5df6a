package store

import (
	"bytes"
	"slices"

	"github.com/zephyrline/zephyr/internal/store/apply"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// maxSplitKeys bounds the new ranges of one split.
const maxSplitKeys = 256

// handleSplit starts a new range at each of splitKeys, or with no keys in the middle by size.
// It requires canPropose.
func (l *leadership) handleSplit(c call, splitKeys [][]byte) {
	r := l.replica
	d := r.descriptor()
	switch {
	case routing.IsSystem(d):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "range %d is a system range and cannot split", d.RangeId)
	case len(splitKeys) > maxSplitKeys:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "a split has %d keys, and the limit is %d", len(splitKeys), maxSplitKeys)
	case !routing.IsSettled(d) || l.reconfiguration != nil || !r.store.rangeIDs.canAllocate(len(splitKeys)):
		c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is being moved or merged", d.RangeId)
	case len(splitKeys) == 0:
		l.splitInMiddle(c)
	case !areSplitKeysValid(d, splitKeys):
		r.store.redirect(c, wire.Code_CODE_RANGE_MISMATCH, d.RangeId, splitKeys...)
	default:
		l.proposeChange(c, l.newSplit(splitKeys))
	}
}

// startHalving samples the range's load, and then splits the range at the median key.
func (l *leadership) startHalving(c call) {
	l.load.halving = &c
	l.load.tracker.StartHalving()
	l.replica.store.load.markActive(l)
}

func (l *leadership) finishHalving(splitKeys [][]byte) {
	c, rangeID := *l.load.halving, l.replica.getRangeID()
	switch l.load.halving = nil; {
	case len(splitKeys) == 0:
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "no key divides the load of range %d", rangeID)
	case !l.canPropose():
		c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d changed during the split", rangeID)
	default:
		l.handleSplit(c, splitKeys)
	}
}

// splitForLoad splits as soon as the range allows it. It abandons a move, which could take much
// longer than the small new ranges will, unless that move is a repair.
func (l *leadership) splitForLoad(splitKeys [][]byte) {
	r := l.replica
	if l.reconfiguration != nil && !l.isRepairing() {
		l.abortReconfiguration(wire.Code_CODE_UNAVAILABLE, "it is hot and splits first")
	}
	r.store.pollUntil(r.store.loop.Now()+loadIntervalTicks*tickInterval, func() bool {
		isReady := l.canPropose() && routing.IsSettled(r.descriptor())
		if isReady {
			l.handleSplit(call{}, splitKeys)
		}
		return isReady || l.hasEnded
	}, func() {})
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

func (l *leadership) newSplit(splitKeys [][]byte) *wire.Change {
	left := l.newDescriptor()
	left.WitnessEpoch++
	change := &wire.Change{Range: left}
	for _, key := range splitKeys {
		right := left.CloneVT()
		right.RangeId, right.StartKey, right.WitnessEpoch = l.replica.store.rangeIDs.allocate(), slices.Clone(key), 1
		left.EndKey, left.NextRangeId = right.StartKey, right.RangeId
		change.Children = append(change.Children, right)
		left = right
	}
	for _, part := range append([]*wire.Descriptor{change.Range}, change.Children...) {
		routing.SetLineage(part, l.replica.descriptor())
	}
	return change
}

func (l *leadership) splitInMiddle(c call) {
	s, d := l.replica.store, l.replica.descriptor()
	var key []byte
	s.workers.Run(func() (err error) {
		key, err = s.engine.FindSplitKey(apply.GetSpan(d))
		return err
	}, func(err error) {
		switch {
		case err != nil:
			c.Fail(wire.Code_CODE_UNAVAILABLE, "find the middle of range %d: %v", d.RangeId, err)
		case key == nil:
			c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d is too small to split by size", d.RangeId)
		case !l.canPropose() || l.replica.descriptor() != d:
			c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d changed during the split", d.RangeId)
		default:
			l.handleSplit(c, [][]byte{key})
		}
	})
}

// startChildren starts the replicas of an applied split. The parent's leader campaigns for them
// at once, and the other stores give it time to win.
func (r *replica) startChildren(children []*wire.RangeState) {
	s := r.store
	if r.leader != nil {
		s.metrics.splits.Inc()
		s.logger.Info("split a range", "range", r.getRangeID(), "at", keys.Format(r.descriptor().EndKey), "new_ranges", len(children))
		s.load.divide(r.leader, children)
		s.announcer.OfferHistory(r.descriptor())
	}
	for _, childState := range children {
		child := s.addReplica(childState, nil, s.getFenceOfNewReplica(childState.Range))
		if r.leader != nil {
			child.election.isPlanned = true
			child.campaign()
		} else if r.leaderID != 0 {
			child.setElectionTimeout(4 * retryTicks)
		}
		s.preVotes.deliverTo(child)
	}
}
