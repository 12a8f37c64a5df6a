package salvage

import (
	"bytes"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// This file merges two copies of a span. The base is the one with the later position, and the result keeps that
// position. The other copy adds only what follows both that position and the base's last write of the same key.
// So an older copy changes nothing, however it is damaged.

// spanCopy is what a disk or a previous part has of a span.
type spanCopy struct {
	// exact is the state of which the copy has every write. Its range ID is 0 if there is none.
	exact *zephyrv1.RangePosition
	// maxUnorderedVersion is the highest version among the records from states without a position, or 0 if it has none.
	maxUnorderedVersion uint64
	// storedPositions has the applied positions and counters that those states show, and the committed positions of
	// their logs, which have the counter 0.
	storedPositions []*zephyrv1.RangePosition
	// writes has the last logged write of each key after exact, in key order.
	writes []*zephyrv1.LoggedWrite
	// visitRecords visits the objects, which include the effect of writes, and then the garbage records.
	visitRecords func(visit func(key, value []byte) error) error
}

// getMaxTrueVersion returns a version below all that a replay has chosen for the records of c.
func (c spanCopy) getMaxTrueVersion() uint64 { return max(c.exact.LastVersion, c.maxUnorderedVersion) }

// mayFollow reports whether c may have a write that the state at position lacks.
func (c spanCopy) mayFollow(position *zephyrv1.RangePosition) bool {
	return c.maxUnorderedVersion > 0 || slices.ContainsFunc(c.writes, func(write *zephyrv1.LoggedWrite) bool { return !precedesPosition(write, position) })
}

// listStoredPositions returns the storedPositions of one range, and those of them that have a counter.
func (c spanCopy) listStoredPositions(rangeID uint64) (all, applied []*zephyrv1.RangePosition) {
	for _, stored := range c.storedPositions {
		if stored.RangeId != rangeID {
			continue
		}
		if all = append(all, stored); stored.LastVersion > 0 {
			applied = append(applied, stored)
		}
	}
	return all, applied
}

// isCommitted reports whether c shows that the entry of the logged write is committed.
func (c spanCopy) isCommitted(write *zephyrv1.LoggedWrite) bool {
	return slices.ContainsFunc(c.storedPositions, func(stored *zephyrv1.RangePosition) bool {
		return stored.RangeId == write.Position.RangeId && stored.Position >= write.Position.Position &&
			routing.Position(stored.Position).Term() == routing.Position(write.Position.Position).Term()
	})
}

const (
	// minRestoreVersionGap is the least by which a restore raises the version counters. A recovery raises one by far less.
	minRestoreVersionGap = 1 << 48
	// legacyRestoreVersionGap is that of the second release. A recovery adds as much, but gives its range a new ID.
	legacyRestoreVersionGap = 1 << 40
)

// mayFollowRestore reports whether a restore may lie between the state at position and that of c.
func (c spanCopy) mayFollowRestore(position *zephyrv1.RangePosition) bool {
	_, applied := c.listStoredPositions(position.RangeId)
	return position.LastVersion < minRestoreVersionGap && c.maxUnorderedVersion >= minRestoreVersionGap ||
		position.LastVersion < legacyRestoreVersionGap && len(applied) > 0 && slices.MinFunc(applied, comparePositions).LastVersion >= legacyRestoreVersionGap
}

type spanMerge struct {
	base, other spanCopy
	// engine has the records of base.
	engine storage.Engine
	// includedVersion is the version up to which base has each object, or the write that has replaced it.
	includedVersion uint64
	// hasLaterObject is set if the state of other has, or has had, an object above includedVersion.
	hasLaterObject bool
	// changes has the objects, deletes and garbage records that base lacks, by key.
	changes map[string]*zephyrv1.LoggedWrite
}

// mergeCopies writes the records of the result to engine, which must be empty. isChanged is set if other adds any.
func mergeCopies(engine storage.Engine, base, other spanCopy) (merged spanCopy, isChanged bool, err error) {
	commitRecord := func(key, value []byte) error {
		return engine.Commit(storage.Batch{Writes: []storage.Write{{Key: key, Value: value, IsDelete: len(value) == 0}}})
	}
	m := &spanMerge{base: base, other: other, engine: engine, changes: map[string]*zephyrv1.LoggedWrite{}}
	// A restore between the two states would have created objects with low versions.
	if base.exact.RangeId != 0 && !other.mayFollowRestore(base.exact) {
		m.includedVersion = base.exact.LastVersion
	}
	// The counter of base is a lower bound, and so is that of any earlier position in its range.
	for _, stored := range other.storedPositions {
		if m.includedVersion > 0 && stored.RangeId == base.exact.RangeId && stored.Position <= base.exact.Position {
			m.includedVersion = max(m.includedVersion, stored.LastVersion)
		}
	}
	if err = base.visitRecords(commitRecord); err == nil {
		err = m.findChanges()
	}
	if err != nil || len(m.changes) == 0 {
		return base, false, err
	}
	merged = spanCopy{exact: base.exact, maxUnorderedVersion: max(base.maxUnorderedVersion, other.maxUnorderedVersion)}
	merged.storedPositions = slices.Concat(base.storedPositions, other.storedPositions)
	merged.writes = slices.DeleteFunc(slices.Clone(base.writes), func(write *zephyrv1.LoggedWrite) bool { return m.changes[string(write.Key)] != nil })
	for _, key := range slices.Sorted(maps.Keys(m.changes)) {
		change := m.changes[key]
		if err := commitRecord(change.Key, change.Value); err != nil {
			return base, false, err
		}
		if change.Position != nil {
			merged.writes = append(merged.writes, change)
		}
	}
	slices.SortFunc(merged.writes, func(a, b *zephyrv1.LoggedWrite) int { return bytes.Compare(a.Key, b.Key) })
	return merged, true, deleteLiveGarbage(engine, func(key, garbageKey []byte) bool {
		return m.changes[string(key)] != nil || m.changes[string(garbageKey)] != nil
	})
}

func (m *spanMerge) findChanges() (err error) {
	if m.other.maxUnorderedVersion > 0 {
		err = m.other.visitRecords(func(key, value []byte) error {
			if keys.IsGarbage(key) {
				return m.addGarbage(key, value)
			}
			if keys.GetVersion(value) <= m.includedVersion || findWrite(m.other.writes, key) != nil {
				return nil
			}
			m.hasLaterObject = true
			return m.addWrite(newStoredWrite(bytes.Clone(key), bytes.Clone(value)))
		})
	}
	for _, write := range m.other.writes {
		if err == nil && !precedesPosition(write, m.base.exact) {
			err = m.addWrite(write)
		}
	}
	for _, write := range m.base.writes {
		if change := m.changes[string(write.Key)]; err == nil && change != nil && change.Position == nil {
			err = m.deleteReplayedGarbage(write.Key)
		}
	}
	return err
}

// deleteReplayedGarbage deletes the garbage records of key whose versions come from the replay of base. Without
// the logged write of key, a later merge would take those for true versions.
func (m *spanMerge) deleteReplayedGarbage(key []byte) error {
	_, err := visitIntactRecords(m.engine, getGarbageSpan(key), func(garbageKey, value []byte) bool {
		if keys.GetVersion(value) > m.base.exact.LastVersion && m.changes[string(garbageKey)] == nil {
			m.changes[string(garbageKey)] = &zephyrv1.LoggedWrite{Key: bytes.Clone(garbageKey)}
		}
		return true
	})
	return err
}

// readBaseWrite returns the logged write or the object that base has for key, or nil.
func (m *spanMerge) readBaseWrite(key []byte) (*zephyrv1.LoggedWrite, error) {
	if write := findWrite(m.base.writes, key); write != nil {
		return write, nil
	}
	value, _, err := readValue(m.engine, key)
	if len(value) == 0 {
		return nil, err
	}
	return newStoredWrite(key, value), err
}

// addWrite adds write, which is not known to precede the position of base, if it is the later one of its key.
func (m *spanMerge) addWrite(write *zephyrv1.LoggedWrite) error {
	current, err := m.readBaseWrite(write.Key)
	// A change of the key comes from a garbage record, which shows that other has replaced current.
	if err != nil || m.changes[string(write.Key)] == nil && !m.isLaterThanBase(write, current) {
		return err
	}
	if len(write.Value) > 0 {
		if isOutdated, err := isReplaced(m.engine, write, m.base.getMaxTrueVersion()); err != nil || isOutdated {
			return err
		}
	}
	m.changes[string(write.Key)] = write
	return nil
}

// isLaterThanBase reports whether write follows the position of base, and current unless that is nil.
func (m *spanMerge) isLaterThanBase(write, current *zephyrv1.LoggedWrite) bool {
	objectCopy := m.base
	switch {
	case write.Position == nil:
		objectCopy = m.other
	case followsPosition(write, m.base.exact):
		if current.GetPosition() == nil && (m.base.maxUnorderedVersion == 0 || keys.GetVersion(current.GetValue()) <= m.includedVersion) {
			return true // current belongs to the state at that position.
		}
	// The position of write decides nothing, so it takes a version to show that its copy is the later one.
	case write.Position.LastVersion < m.includedVersion && !m.hasLaterObject:
		// A write of an older disk can follow an object of the state too, if it was never committed.
		mayBeOlder := write.Position.RangeId != 0 && (len(write.Value) == 0 || m.hasOlderCounter(write) || m.mayBeDiscarded(write))
		return current != nil && (current.Position != nil || !mayBeOlder) && isProvenLater(write, current, objectCopy)
	}
	return current == nil || isLaterWrite(write, current, objectCopy)
}

// hasOlderCounter reports whether base has issued the version that follows the logged write.
func (m *spanMerge) hasOlderCounter(write *zephyrv1.LoggedWrite) bool {
	return write.NextVersion != 0 && write.NextVersion <= m.includedVersion
}

// mayBeDiscarded reports whether the logged write has no generation, and may be an uncommitted one of an older disk.
// Its NextVersion proves nothing then, because it counts the uncommitted puts before it. Only the exact counter of an
// applied record shows that the disk is older. Otherwise write may be all that remains of its key's committed writes.
func (m *spanMerge) mayBeDiscarded(write *zephyrv1.LoggedWrite) bool {
	_, applied := m.other.listStoredPositions(write.Position.RangeId)
	hasExactCounter := len(applied) > 0 || write.NextVersion != 0 &&
		slices.ContainsFunc(m.other.storedPositions, func(stored *zephyrv1.RangePosition) bool { return stored.LastVersion > 0 })
	return hasExactCounter && write.HasUnknownOrder && write.Position.RangeId != 0 && !followsPosition(write, m.base.exact) &&
		write.Position.LastVersion < m.includedVersion && !m.hasLaterObject && !m.other.isCommitted(write)
}

// addGarbage adds a garbage record of other unless base may have acknowledged it, and deletes the object that it outdates.
func (m *spanMerge) addGarbage(garbageKey, garbageValue []byte) error {
	key := keys.DecodeGarbageKey(garbageKey)
	replaced, replacedAt := keys.DecodeGarbageValue(garbageValue)
	write := findWrite(m.other.writes, key)
	mayBeReplayed := write != nil && replacedAt.UnixNano() <= write.UnixNanoseconds
	if mayBeReplayed && (precedesPosition(write, m.base.exact) || m.hasOlderCounter(write)) {
		return nil // The record may come from an entry that was never committed.
	}
	replacedVersion := keys.GetVersion(replaced)
	m.hasLaterObject = m.hasLaterObject || m.includedVersion < replacedVersion && replacedVersion <= m.other.maxUnorderedVersion
	if mayBeReplayed && m.mayBeDiscarded(write) {
		return nil
	}
	current, err := m.readBaseWrite(key)
	isOutdated := len(current.GetValue()) > 0 && isSameOrLaterObject(replaced, current, m.other.getMaxTrueVersion())
	if isOutdated && m.changes[string(key)] == nil {
		m.changes[string(key)] = &zephyrv1.LoggedWrite{Key: key}
	}
	// The bytes of an object that stays must not be collected.
	isLive := len(current.GetValue()) > 0 && isSameObject(replaced, current.Value) && m.changes[string(key)] == nil && (write == nil || !m.isLaterThanBase(write, current))
	if isOutdated || replacedVersion > m.includedVersion && !isLive {
		m.changes[string(garbageKey)] = &zephyrv1.LoggedWrite{Key: bytes.Clone(garbageKey), Value: bytes.Clone(garbageValue)}
	}
	return err
}
