package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// startHalving samples the range's load, and then splits the range at the median key.
func (m *loadMonitor) startHalving(l *leadership, c call) {
	l.load.halving = &c
	l.load.tracker.StartHalving()
	m.markActive(l)
}

func (m *loadMonitor) finishHalving(l *leadership, splitKeys [][]byte) {
	c, rangeID := *l.load.halving, l.replica.GetRangeID()
	switch l.load.halving = nil; {
	case len(splitKeys) == 0:
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "no key divides the load of range %d", rangeID)
	case !l.CanPropose():
		c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d changed during the split", rangeID)
	default:
		l.execute(l.Split(c, splitKeys))
	}
}

// splitForLoad splits as soon as the range allows it. It abandons a move, which could take much
// longer than the small new ranges will.
func (m *loadMonitor) splitForLoad(l *leadership, splitKeys [][]byte) {
	l.execute(l.AbandonMove("it is hot and splits first"))
	canSplit := func() bool { return l.CanPropose() && routing.IsSettled(l.replica.GetDescriptor()) }
	m.replicas.changed.Wait(m.loop.Now()+loadIntervalTicks*tickInterval, canSplit, func(canSplit bool) {
		if canSplit {
			l.execute(l.Split(call{}, splitKeys))
		}
	})
}

func (m *loadMonitor) splitInMiddle(l *leadership, c call) {
	d := l.replica.GetDescriptor()
	var key []byte
	m.workers.Run(func() (err error) {
		key, err = m.machine.FindSplitKey(d)
		return err
	}, func(err error) {
		switch {
		case err != nil:
			c.Fail(wire.Code_CODE_UNAVAILABLE, "find the middle of range %d: %v", d.RangeId, err)
		case key == nil:
			c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d is too small to split by size", d.RangeId)
		case !l.CanPropose() || l.replica.GetDescriptor() != d:
			c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d changed during the split", d.RangeId)
		default:
			l.execute(l.Split(c, [][]byte{key}))
		}
	})
}

// hasHadLeader reports whether the range has committed an entry, so that a quorum has had its keys.
func (s *replicaSet) hasHadLeader(rangeID uint64) bool {
	r := s.get(rangeID)
	return s.tombstones[rangeID] != 0 || r != nil && r.GetApplied() > routing.InitialPosition
}
