package apply

import (
	"bytes"
	"encoding/binary"
	"errors"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// versionSuffixBytes is the length of the result of keys.AppendVersionSuffix.
const versionSuffixBytes = 1 + 8

// timedSuffixBytes is the length of the suffix of a position with a time, and without the key's latest version.
const timedSuffixBytes = versionSuffixBytes + 1 + 8

// versionCursor iterates over the versions of some keys, newest first within a key. It merges the objects and the
// histories of one view, so all versions of a key are of the same state.
//
// A position is a key of keys.History, where an object has that of its version. A version therefore keeps its position
// when it becomes noncurrent or is promoted between two pages. A position between two versions of a key may end with a
// zero byte, the modified_at of the newer one and the key's latest version. A cursor without the history has the keys of objects
// as its positions.
type versionCursor struct {
	// key and value are the current version, until the next move. noncurrentUnixNanoseconds is set unless isLatest is.
	key, value                []byte
	isLatest                  bool
	noncurrentUnixNanoseconds int64
	// stepCount is the work of passing other records, in deleted keys. readBytes counts all values.
	stepCount, readBytes int

	limits  pageLimits
	records viewReader
	end     []byte
	objects lookahead
	// history has no iterator in a cursor without the history. historyOwner and historySuffix are the parts of its key.
	history                     lookahead
	historyOwner, historySuffix []byte
	// source is the one of objects and history that has the current version, or nil.
	source *lookahead
	owner  ownerState
}

// lookahead is an iterator with the result of its last move.
type lookahead struct {
	storage.Iterator
	key, value []byte
}

// ownerState describes the last key with records in the history that the cursor has reached.
type ownerState struct {
	key []byte
	// latestVersion is 0 until it is known. objectVersion is that of the key's object, once that has been the current version.
	latestVersion, objectVersion uint64
	// successorUnixNanoseconds is the modified_at of the last version that the cursor has passed, if hasSuccessor is set.
	successorUnixNanoseconds int64
	hasSuccessor             bool
}

// openVersionCursor returns a cursor before the first version at or after start, of the keys below end. It has the history
// if start is a position in keys.History.
func (m *StateMachine) openVersionCursor(start, end []byte, options storage.IteratorOptions) (*versionCursor, error) {
	keyspace := keys.FindKeyspace(start)
	owner, suffix := keyspace.DecodeKey(start)
	owners := storage.Span{Start: owner, End: end}
	reader, err := m.NewReader(owners, storage.Span{Start: keys.History.GetBound(owner), End: keys.History.GetBound(end)})
	if err != nil {
		return nil, err
	}
	c := &versionCursor{limits: m.pageLimits, records: viewReader{Reader: reader}, end: end}
	options.MaxSkipCount = c.limits.maxSteps
	c.objects.Iterator = reader.view.NewIterator(owners, options)
	if c.objects.key, c.objects.value = c.objects.Seek(owner); keyspace != keys.History {
		return c, nil
	}
	c.history.Iterator = reader.view.NewIterator(storage.Span{Start: start, End: keys.History.GetBound(end)}, options)
	if c.setRecord(c.history.Seek(start)); len(suffix) > 0 {
		c.resumeOwner(start, owner)
	}
	return c, nil
}

// resumeOwner sets c.owner for a start among the records of owner, and passes an object that precedes start.
func (c *versionCursor) resumeOwner(start, owner []byte) {
	history := c.records.openHistory(owner)
	c.owner = ownerState{key: bytes.Clone(owner), latestVersion: history.GetLatestVersion()}
	if len(history.Current) > 0 && c.objects.value != nil && c.precedesPosition(c.owner.latestVersion, start) {
		c.source = &c.objects
	}
}

// precedesPosition reports whether version, of c.owner, precedes position.
func (c *versionCursor) precedesPosition(version uint64, position []byte) bool {
	return bytes.Compare(keys.AppendVersionKey(nil, c.owner.key, version), position) < 0
}

// resumeSuccessor makes noncurrentUnixNanoseconds valid for the first version of a cursor that has been opened at start.
//
// The time in start outlives the version that had it, because a lifecycle rule removes that version before it asks for the
// next page. That time is void if the next version has been promoted since, which requires the removal of all that were above it.
func (c *versionCursor) resumeSuccessor(start []byte) {
	if c.owner.latestVersion == 0 || !c.precedesPosition(c.owner.latestVersion, start) {
		return
	}
	history := c.records.openHistory(c.owner.key)
	_, suffix := keys.History.DecodeKey(start)
	isTimeValid := false
	switch len(suffix) {
	case timedSuffixBytes + 8:
		survivor := min(binary.BigEndian.Uint64(suffix[timedSuffixBytes:]), c.owner.latestVersion)
		isTimeValid = survivor != 0 && c.precedesPosition(survivor, start) && len(history.FindVersion(&wire.VersionSelector{Version: survivor})) > 0
	case timedSuffixBytes: // A promotion would have changed the revision of an object.
		nextVersion := ^binary.BigEndian.Uint64(suffix[1:]) - 1
		next := c.records.GetRecord(keys.AppendVersionKey(nil, c.owner.key, nextVersion))
		isTimeValid = len(next) > 0 && keys.GetRevision(next) == nextVersion && !keys.DecodeVersionFields(next).IsDeleteMarker
	}
	if isTimeValid {
		c.owner.successorUnixNanoseconds, c.owner.hasSuccessor = int64(binary.BigEndian.Uint64(suffix[versionSuffixBytes+1:])), true
		return
	}
	c.owner.setSuccessor(history.FindVersion(&wire.VersionSelector{}))
	c.findSuccessor(storage.Span{Start: keys.AppendVersionKey(nil, c.owner.key, c.owner.latestVersion), End: start})
}

// findSuccessor makes the oldest version in span the successor. If span has more than a page may read, the latest version
// remains the successor, which only delays an expiry.
func (c *versionCursor) findSuccessor(span storage.Span) {
	if end := append(keys.History.AppendKeyPrefix(nil, c.owner.key), keys.HistorySourceKind); bytes.Compare(span.End, end) >= 0 {
		return
	}
	versions, found := c.records.view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: 1, MaxSkipCount: maxPageSteps}), c.owner
	key, value := versions.Seek(span.Start)
	for readBytes := 0; value != nil && readBytes < maxPageReadBytes; key, value = versions.Next() {
		found.setSuccessor(value)
		readBytes += len(key) + len(value)
	}
	if c.records.err = errors.Join(c.records.err, versions.Close()); key == nil {
		c.owner = found
	}
}

func (r *viewReader) openHistory(key []byte) writeop.History {
	return writeop.History{Key: key, Current: r.GetRecord(key), Records: r, Head: keys.DecodeHistoryHead(r.GetRecord(keys.AppendHistoryHeadKey(nil, key)))}
}

func (o *ownerState) setSuccessor(value []byte) {
	o.successorUnixNanoseconds, _ = keys.SplitValue(value)
	o.hasSuccessor = true
}

func (c *versionCursor) setRecord(key, value []byte) {
	if c.history.key, c.history.value = key, value; key != nil {
		c.historyOwner, c.historySuffix = keys.History.DecodeKeyInto(c.historyOwner, key)
	}
}

// isObjectNext reports whether the next key of c.objects precedes the next record of the history.
func (c *versionCursor) isObjectNext() bool {
	return c.objects.key != nil && (c.history.key == nil || bytes.Compare(c.objects.key, c.historyOwner) <= 0)
}

// advance moves to the next version. It returns false at the end, and at the limit of the other records that a page may pass.
func (c *versionCursor) advance() bool {
	switch c.source {
	case &c.objects:
		c.objects.key, c.objects.value = c.objects.Next()
	case &c.history:
		c.owner.setSuccessor(c.value)
		c.setRecord(c.history.Next())
	}
	for c.source = nil; !c.isObjectNext(); {
		if c.history.value == nil || c.stepCount >= c.limits.maxSteps {
			return false
		} else if c.readRecord() {
			return true
		}
	}
	if c.objects.value == nil {
		return false
	}
	c.source, c.key, c.value, c.isLatest, c.readBytes = &c.objects, c.objects.key, c.objects.value, true, c.readBytes+len(c.objects.value)
	if c.history.key != nil && bytes.Equal(c.key, c.historyOwner) {
		version := keys.GetVersion(c.value)
		c.owner = ownerState{key: append(c.owner.key[:0], c.key...), latestVersion: version, objectVersion: version}
		c.owner.setSuccessor(c.value)
	}
	return true
}

// readRecord makes the next record of the history the current version, or else passes it and returns false.
func (c *versionCursor) readRecord() (isVersion bool) {
	if !bytes.Equal(c.historyOwner, c.owner.key) {
		c.owner = ownerState{key: append(c.owner.key[:0], c.historyOwner...)}
	}
	c.readBytes += len(c.history.value)
	switch c.historySuffix[0] {
	case keys.HistoryVersionKind:
		c.source, c.key, c.value = &c.history, c.historyOwner, c.history.value
		if c.isLatest = keys.GetVersion(c.value) == c.owner.latestVersion; !c.owner.hasSuccessor {
			c.owner.setSuccessor(c.value)
		}
		c.noncurrentUnixNanoseconds = c.owner.successorUnixNanoseconds
		return true
	case keys.HistoryHeadKind:
		if c.owner.latestVersion == 0 {
			c.owner.latestVersion = keys.DecodeHistoryHead(c.history.value).LatestMarker
		}
		c.setRecord(c.history.Next())
	default:
		if c.setRecord(c.history.Next()); bytes.Equal(c.historyOwner, c.owner.key) {
			c.seekHistory(append(c.owner.key, 0))
		}
	}
	c.stepCount++
	return false
}

// seekKey passes all versions of the keys below target, which is above the current key.
func (c *versionCursor) seekKey(target []byte) {
	if c.source = nil; c.objects.value != nil && bytes.Compare(c.objects.key, target) < 0 {
		c.objects.key, c.objects.value = c.objects.Seek(target)
	}
	c.seekHistory(target)
}

func (c *versionCursor) seekHistory(target []byte) {
	if c.history.value != nil && bytes.Compare(c.historyOwner, target) < 0 {
		c.setRecord(c.history.Seek(keys.History.GetBound(target)))
		c.stepCount += skippedKeysPerCost
	}
}

// getResumePosition returns the start of a cursor that continues at the current version, or where advance has returned false.
func (c *versionCursor) getResumePosition() []byte {
	nextKey := c.end
	if c.source == &c.history && c.isLatest { // The next page also has the versions that this key gets meanwhile.
		nextKey = c.key
	} else if c.isObjectNext() {
		nextKey = c.objects.key
	} else if c.history.key != nil {
		return c.getHistoryPosition()
	}
	if c.history.Iterator == nil {
		return bytes.Clone(nextKey)
	}
	return keys.History.GetBound(nextKey)
}

// getHistoryPosition returns a position after all versions that the cursor has passed.
func (c *versionCursor) getHistoryPosition() []byte {
	if !bytes.Equal(c.historyOwner, c.owner.key) || c.historySuffix[0] >= keys.HistorySourceKind {
		return bytes.Clone(c.history.key)
	}
	// The iterator may have stopped at a deleted head, or at a deleted version above a promoted object. Both precede that object.
	passedVersion := c.owner.objectVersion
	if len(c.historySuffix) == versionSuffixBytes {
		nextVersion := ^binary.BigEndian.Uint64(c.historySuffix[1:])
		if passedVersion == 0 || nextVersion < passedVersion {
			passedVersion = nextVersion + 1
		}
	}
	if !c.owner.hasSuccessor || passedVersion == 0 {
		return bytes.Clone(c.history.key)
	}
	position := append(keys.AppendVersionKey(nil, c.owner.key, passedVersion), 0)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(position, uint64(c.owner.successorUnixNanoseconds)), c.owner.latestVersion)
}

// GetVersion5Position returns position without the key's latest version, with which a store of version 5 would ignore its time.
func GetVersion5Position(position []byte) []byte {
	if keys.FindKeyspace(position) != keys.History {
		return position
	}
	if _, suffix := keys.History.DecodeKey(position); len(suffix) == timedSuffixBytes+8 {
		return position[:len(position)-8]
	}
	return position
}

// getCost returns the work so far in point lookups, if that for the versions has been itemCost.
func (c *versionCursor) getCost(itemCost int) uint32 {
	stepCount := c.stepCount
	if c.objects.key != nil && c.objects.value == nil || c.history.key != nil && c.history.value == nil {
		stepCount += c.limits.maxSteps
	}
	return uint32(scanBaseCost + max(itemCost+stepCount/skippedKeysPerCost, c.readBytes/readBytesPerCost))
}

// close returns the error that has ended the iteration, if any.
func (c *versionCursor) close() error {
	defer c.records.Close()
	err := errors.Join(c.records.err, c.objects.Close())
	if c.history.Iterator != nil {
		err = errors.Join(err, c.history.Close())
	}
	return err
}
