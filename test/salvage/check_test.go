package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/unproven"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/test/simulation"
)

// check compares the result of one salvage with the oracle.
type check struct {
	*history
	*simulation.Salvaged
	capture *capture
	disks   []*givenDisk
	// hasFewOldDisks means that at most a minority of each range's disks is old, which a current span assumes.
	hasFewOldDisks bool
	// isIntact means that no disk has ever lost data.
	isIntact bool
	counts   *counts

	records map[string]string
	lines   map[string]*unproven.Line
}

func (c *check) run() error {
	c.records, c.lines = map[string]string{}, map[string]*unproven.Line{}
	for _, line := range c.Unproven {
		c.lines[string(keys.Encode(line.Bucket, line.Key))] = line
	}
	for _, part := range c.Manifest.Parts {
		if err := c.checkPart(part); err != nil {
			return fmt.Errorf("%s, at %s: %w", backup.FormatBounds(backup.GetBounds(part)), getPartID(part), err)
		}
	}
	return cmp.Or(c.checkLoggedWrites(), c.checkStoredRecords(), c.checkLines(), c.checkCompleteness())
}

func getPartID(part *zephyrv1.BackupPart) entryID {
	return entryID{part.RangeId, routing.Position(part.Position)}
}

func (c *check) isCurrent(part *zephyrv1.BackupPart) bool {
	return part != nil && part.IncompleteUntil == nil && part.BackupNumber == c.Manifest.Number
}

func (c *check) findPart(key []byte) *zephyrv1.BackupPart {
	for _, part := range c.Manifest.Parts {
		if backup.GetEngineSpan(part, keys.FindKeyspace(key)).Contains(key) {
			return part
		}
	}
	return nil
}

// includes reports whether part has the given state of one of its keys, or a later one.
func includes(part *zephyrv1.BackupPart, generation uint64, id entryID) bool {
	if part.GetRangeId() == id.rangeID {
		return part.Position >= uint64(id.position)
	}
	return part.GetGeneration() > generation
}

func (c *check) checkPart(part *zephyrv1.BackupPart) error {
	actual := map[string]string{}
	err := backup.VisitParts(context.Background(), c.Files, []*zephyrv1.BackupPart{part}, nil, func(key, value []byte) error {
		actual[string(key)] = string(value)
		return nil
	})
	if err := cmp.Or(err, c.checkCurrency(part)); err != nil {
		return err
	}
	maps.Copy(c.records, actual)
	state, err := c.getState(getPartID(part))
	if errors.Is(err, apply.ErrUploadMissing) || errors.Is(err, errUnknownEntry) && c.lacksStart {
		c.counts.uncheckedParts.Add(1)
		return nil
	}
	if err := cmp.Or(err, c.checkCommit(getPartID(part))); err != nil {
		return err
	}
	c.counts.parts.Add(1)
	if objects := backup.GetEngineSpan(part, keys.Objects); part.Generation != state.Range.Generation || part.LastVersion != state.LastVersion ||
		bytes.Compare(objects.Start, state.Range.StartKey) < 0 || bytes.Compare(objects.End, state.Range.EndKey) > 0 {
		return fmt.Errorf("the part has generation %d and last version %d, but the range was %v", part.Generation, part.LastVersion, state.RangeState)
	}
	for key, value := range state.records {
		keyspace := keys.FindKeyspace([]byte(key))
		if _, isPresent := actual[key]; !backup.GetEngineSpan(part, keyspace).Contains([]byte(key)) || !isPresent && keyspace == keys.Garbage && part.LacksGarbage {
			continue
		}
		if actual[key] != value {
			return fmt.Errorf("%q is %.40x, expected %.40x", key, actual[key], value)
		}
		delete(actual, key)
	}
	if len(actual) > 0 {
		return fmt.Errorf("the range did not have %q", slices.Sorted(maps.Keys(actual)))
	}
	return nil
}

// checkCommit requires the cluster to commit id, sooner or later. It may have discarded id only if the disks of all
// voters could elect its log, or if a later fault has undone an acknowledgement.
func (c *check) checkCommit(id entryID) error {
	base, isKnown := id, true
	for isKnown && !c.finallyCommitted[base] {
		base, isKnown = c.getPrevious(base)
	}
	if base == id || !c.hasFewOldDisks || !isKnown && c.lacksStart {
		return nil
	}
	c.counts.electedParts.Add(1)
	state, err := c.getState(base)
	if err != nil {
		return err
	}
	for committed := range c.capture.committed {
		if committed.rangeID == base.rangeID && committed.position > base.position {
			return fmt.Errorf("the range had committed %s instead", committed)
		}
	}
	for _, member := range state.Range.Replicas {
		isGiven := slices.ContainsFunc(c.disks, func(d *givenDisk) bool { return d.storeID == member.Store.Id })
		if routing.IsVoter(member) && !isGiven && c.capture.lossCount == c.lossCount {
			return fmt.Errorf("the range never commits it, and salvage lacks the voter %s", member.Store.Address)
		}
	}
	return nil
}

func (c *check) checkCurrency(part *zephyrv1.BackupPart) error {
	if !c.isCurrent(part) || !c.hasFewOldDisks {
		return nil
	}
	c.counts.currentParts.Add(1)
	if part.LacksGarbage {
		return errors.New("the part is current and lacks garbage records")
	}
	for id := range c.capture.committed {
		d := c.findDescriptor(id)
		if d != nil && apply.GetSpan(d).Overlaps(backup.GetEngineSpan(part, keys.Objects)) && !includes(part, d.Generation, id) {
			return fmt.Errorf("the part is called current, but %s was committed", id)
		}
	}
	return nil
}

// findDescriptor returns that of a user range after the committed entry id, or nil. A store applies each change alone.
func (c *check) findDescriptor(id entryID) *wire.Descriptor {
	for rangeID, isKnown := id.rangeID, true; isKnown && id.rangeID == rangeID; id, isKnown = c.getPrevious(id) {
		if state := c.applied[id]; state != nil {
			return state.Range
		}
	}
	return nil
}

func listWrittenKeys(command *wire.Command) (written [][]byte) {
	for _, write := range command.GetWrites() {
		written = append(written, write.Key)
	}
	_ = apply.VisitImportedRecords(command.GetImport().GetRecords(), func(key, _ []byte) { written = append(written, key) }) // A leader has validated them.
	return written
}

func (c *check) hasUnproven(key []byte, isMatch func(write unproven.Write) bool) bool {
	line := c.lines[string(keys.GetOwnerKey(key))]
	return line != nil && slices.ContainsFunc(line.Writes, isMatch)
}

// checkLoggedWrites requires each write in an intact frame to be in the backup or in the separate file, if the range
// commits it or is still in its term. It must not be in both, unless damage hides their order.
func (c *check) checkLoggedWrites() error {
	var frames []byte
	for _, d := range c.disks {
		frames = append(frames, d.readIntactFrames()...)
	}
	for id, logged := range c.entries {
		d, isCommitted := c.findDescriptor(id), c.finallyCommitted[id]
		if d == nil || d.WitnessEpoch != logged.command.GetWitnessEpoch() || !isCommitted && id.position.Term() != c.capture.lastTerms[id.rangeID] {
			continue
		}
		for _, key := range listWrittenKeys(logged.command) {
			part := c.findPart(key)
			isIncluded := c.isCurrent(part) || includes(part, d.Generation, id)
			isUnproven := c.hasUnproven(key, func(write unproven.Write) bool { return write.Source == id.String() })
			switch {
			case isUnproven && isIncluded && (c.isIntact && isCommitted || part.RangeId == id.rangeID):
				return fmt.Errorf("the write of %q in %s is unproven, although %s follows it", key, id, getPartID(part))
			case isUnproven:
				c.counts.unprovenWrites.Add(1)
			case !isIncluded && bytes.Contains(frames, logged.data):
				return fmt.Errorf("the write of %q in %s is readable, and dropped", key, id)
			}
		}
	}
	return nil
}

// checkStoredRecords requires the same of each stored record that an intact page has.
func (c *check) checkStoredRecords() error {
	for _, d := range c.disks {
		for text, value := range d.listReadableRecords() {
			key, version := []byte(text), keys.GetVersion([]byte(value))
			part, isObject := c.findPart(key), keys.FindKeyspace(key) == keys.Objects
			switch {
			case c.isCurrent(part), c.records[text] == value, isObject && version <= part.GetLastVersion():
			case !isObject && part != nil && c.isAcknowledged(text, part):
			case c.hasUnproven(key, func(write unproven.Write) bool {
				isAcknowledgement := !isObject && write.Operation == unproven.Other && write.IfVersion == version
				return isObject && write.Version == version || bytes.Equal(write.RawKey, key) || isAcknowledgement
			}):
				c.counts.unprovenRecords.Add(1)
			default:
				return fmt.Errorf("version %d of %q on store %d is readable, and dropped", version, key, d.storeID)
			}
		}
	}
	return nil
}

// isAcknowledged reports whether a state before that of part has had the garbage record with key, and part's has not.
func (c *check) isAcknowledged(key string, part *zephyrv1.BackupPart) bool {
	if state, _ := c.getState(getPartID(part)); state != nil && state.records[key] != "" {
		return false
	}
	for id, state := range c.applied {
		if state.records[key] != "" && includes(part, state.Range.Generation, id) {
			return true
		}
	}
	return false
}

func (c *check) checkLines() error {
	if len(c.lines) != len(c.Unproven) {
		return errors.New("a key has several lines")
	}
	for key, line := range c.lines {
		part := c.findPart([]byte(key))
		if expected := keys.GetVersion([]byte(c.records[key])); line.BackupVersion != expected || c.isCurrent(part) {
			return fmt.Errorf("the line of %q has backup_version %d, expected %d and a span that is not current", key, line.BackupVersion, expected)
		}
		if slices.ContainsFunc(line.Writes, func(write unproven.Write) bool { return write.Version != 0 && write.Version <= part.GetLastVersion() }) {
			return fmt.Errorf("the line of %q has an object that %s has superseded", key, getPartID(part))
		}
	}
	return nil
}

// checkCompleteness requires the intact disks of all stores to give a whole backup.
func (c *check) checkCompleteness() error {
	if !c.isIntact || len(c.disks) < len(c.capture.stores) {
		return nil
	}
	c.counts.wholeBackups.Add(1)
	if len(backup.ListGaps(c.Manifest.Parts)) > 0 || slices.ContainsFunc(c.Manifest.Parts, func(part *zephyrv1.BackupPart) bool { return !c.isCurrent(part) }) {
		return errors.New("the intact disks of all stores give an incomplete backup")
	}
	return nil
}
