package apply

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Field numbers of the responses to ListGarbage and ListChanges, and of zephyr.v1.GarbageEntry.
const (
	entriesField                              = 1
	bucketField, objectField, replacedAtField = 1, 2, 3
	originalVersionField                      = 4
)

func (m *StateMachine) describeQueueScan(selection *wire.GarbageScan) *recordScan {
	scan := &recordScan{span: storage.Span{Start: selection.StartKey, End: selection.EndKey}, maxDecodedBytes: int(selection.MaxAckBytes)}
	if keys.FindKeyspace(selection.StartKey) == keys.Changes {
		scan.appendItem = new(changeEncoder).appendChange
	} else {
		encoder := &garbageEncoder{
			engine: m.engine, checks: &m.locationChecks, scan: scan, maxReplacedUnixNanoseconds: selection.MaxReplacedUnixNanoseconds, maxOwnerBytes: m.pageLimits.maxOwnerBytes,
		}
		scan.span.Start, encoder.progress = decodeCheckPosition(selection.StartKey)
		scan.appendItem, scan.encodePosition = encoder.appendEntry, encoder.encodePosition
	}
	return scan
}

type changeEncoder struct{ entry []byte }

func (e *changeEncoder) appendChange(items, changeKey, value []byte) (_ []byte, ackBytes int) {
	change := keys.DecodeChange(value)
	bucket, key := keys.Decode(keys.GetOwnerKey(changeKey))
	e.entry = appendBytesField(appendBytesField(e.entry[:0], keys.ChangeBucketField, bucket), keys.ChangeKeyField, key)
	e.entry = appendVarintField(appendVarintField(e.entry, keys.ChangeRevisionField, change.Revision), keys.ChangeKindField, uint64(change.Kind))
	if len(change.Object) > 0 {
		e.entry = keys.AppendObject(e.entry, keys.ChangeObjectField, key, change.Object)
	}
	if len(change.Previous) > 0 {
		e.entry = keys.AppendObject(e.entry, keys.ChangePreviousField, key, change.Previous)
	}
	if e.entry = appendBytesField(e.entry, keys.ChangeLabelField, change.Label); len(change.RemovedNullVersion) > 0 {
		e.entry = keys.AppendObject(e.entry, keys.ChangeRemovedNullField, key, change.RemovedNullVersion)
	}
	e.entry = keys.AppendTimestamp(e.entry, keys.ChangeCommittedAtField, keys.GetEnqueuedAt(value))
	return appendBytesField(items, entriesField, e.entry), keys.GetAckBytes(len(bucket) + len(key))
}

type garbageEncoder struct {
	engine                     storage.Engine
	checks                     *locationChecks
	scan                       *recordScan
	maxReplacedUnixNanoseconds int64
	maxOwnerBytes              int
	// retainedRevision is the result of findRetainedRevision for owner, the last key with an entry.
	owner            []byte
	retainedRevision uint64
	// liveLocations is the result of findLiveLocations for owner, if hasLiveLocations is set.
	liveLocations    []uint64
	hasLiveLocations bool
	// Otherwise check is that of owner, or nil. progress is that of the scan's start.
	check         *checkResult
	progress      checkProgress
	entry, object []byte
}

func (e *garbageEncoder) appendEntry(items, garbageKey, garbageValue []byte) (_ []byte, ackBytes int) {
	value, replacedAt := keys.DecodeGarbageValue(garbageValue)
	if replacedAt.UnixNano() > e.maxReplacedUnixNanoseconds {
		return items, 0
	}
	if owner := keys.GetOwnerKey(garbageKey); !bytes.Equal(owner, e.owner) {
		e.owner, e.retainedRevision, e.hasLiveLocations, e.check = owner, e.findRetainedRevision(owner), false, nil
		e.scan.extraReadEnd = keys.Garbage.GetBound(slices.Concat(owner, []byte{0}))
	}
	version, revision := keys.GetVersion(value), keys.GetRevision(value)
	if revision >= e.retainedRevision { // The later entries of the key have higher revisions.
		e.scan.skipUntil = e.scan.extraReadEnd
		return items, 0
	}
	if location := keys.GetLocation(value); len(location) > 0 && !e.isLocationFree(garbageKey, xxh3.Hash(location)) {
		return items, 0
	}
	bucket, key := keys.Decode(e.owner)
	// A collector acknowledges the version of the listed object, so that must be the revision in garbageKey.
	e.object = keys.AppendWithVersion(e.object[:0], value, revision)
	e.entry = keys.AppendObject(appendBytesField(e.entry[:0], bucketField, bucket), objectField, key, e.object)
	e.entry = keys.AppendTimestamp(e.entry, replacedAtField, replacedAt)
	if version != revision {
		e.entry = appendVarintField(e.entry, originalVersionField, version)
	}
	return appendBytesField(items, entriesField, e.entry), keys.GetAckBytes(len(bucket) + len(key))
}

// isLocationFree reports whether e.owner lacks the location with hash, which is that of the entry with garbageKey. While that
// is unknown, it ends the page at the entry, or else skips the entries of e.owner.
func (e *garbageEncoder) isLocationFree(garbageKey []byte, hash uint64) bool {
	if !e.hasLiveLocations && e.check == nil && !e.isResumed() {
		e.liveLocations, e.hasLiveLocations = e.findLiveLocations(e.liveLocations[:0], e.owner)
	}
	if e.hasLiveLocations {
		_, isLive := slices.BinarySearch(e.liveLocations, hash)
		return !isLive
	}
	if e.check == nil {
		result, err := e.checks.advance(e, garbageKey, hash)
		e.check, e.scan.extraReadBytes, e.scan.err = &result, e.scan.extraReadBytes+result.readBytes, errors.Join(e.scan.err, err)
	}
	switch isLive, isKnown := e.check.isLive[hash]; {
	case isKnown:
		return !isLive
	case e.check.hasFailed || e.countSteps(garbageKey) > maxCheckSteps:
		e.scan.skipUntil = e.scan.extraReadEnd
	case e.check.isLive == nil || !e.check.hasAllEntries: // Otherwise the entry is newer than the check, and a busy key always has one.
		e.scan.endsPage = true
	}
	return false
}

// isResumed reports whether the last page of the pass has ended within a check of e.owner.
func (e *garbageEncoder) isResumed() bool {
	return e.progress.stepCount > 0 && bytes.Equal(keys.GetOwnerKey(e.scan.span.Start), e.owner)
}

// countSteps returns how many pages, with this one, have ended at the entry with garbageKey if this one does.
func (e *garbageEncoder) countSteps(garbageKey []byte) int {
	if bytes.Equal(garbageKey, e.scan.span.Start) {
		return e.progress.stepCount + 1
	}
	return 1
}

// encodePosition returns the position of the next page, whose first record is garbageKey.
func (e *garbageEncoder) encodePosition(garbageKey []byte) []byte {
	if owner, suffix := keys.Garbage.DecodeKey(garbageKey); e.check == nil || len(suffix) != revisionBytes || !bytes.Equal(owner, e.owner) {
		return garbageKey
	}
	return checkProgress{e.countSteps(garbageKey), e.check.passID}.encodePosition(garbageKey)
}

// findRetainedRevision returns the lowest revision of owner whose bytes an unacknowledged change may refer to. A garbage
// record has the last revision with its location, so every record below the result is safe to free. The result is 0
// if the changes are more than a page may read.
//
// Its view is newer than that of the garbage, so it has each unacknowledged change up to the write that enqueued any of it.
func (e *garbageEncoder) findRetainedRevision(owner []byte) uint64 {
	span := storage.Span{Start: keys.AppendChangeKey(nil, owner, 0), End: keys.AppendChangeKey(nil, owner, math.MaxUint64)}
	view, err := e.engine.NewView(span)
	if err != nil {
		e.scan.err = err
		return 0
	}
	defer view.Close()
	revision, readBytes := uint64(math.MaxUint64), 0
	// Acknowledged changes must withhold nothing, so their number has no limit. The engine remembers a long run of them for the next page.
	changes := view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: 1})
	key, value := changes.Seek(span.Start)
	for ; value != nil && readBytes < maxPageReadBytes; key, value = changes.Next() {
		change := keys.DecodeChange(value)
		revision, readBytes = min(revision, change.GetOldestRevision()), readBytes+len(key)+len(value)
	}
	if key != nil {
		revision, readBytes = 0, maxPageReadBytes
	}
	e.scan.extraReadBytes, e.scan.err = e.scan.extraReadBytes+readBytes, changes.Close()
	return revision
}

// findLiveLocations fills the empty slice hashes with the sorted hashes of the locations of the object, the versions and the
// attachments of owner. They are of one view, because a write can pass a location between them. isComplete is false if
// those records exceed e.maxOwnerBytes.
func (e *garbageEncoder) findLiveLocations(hashes []uint64, owner []byte) (_ []uint64, isComplete bool) {
	spans := getLocatedSpans(owner)
	view, err := e.engine.NewView(spans...)
	if err != nil {
		e.scan.err = err
		return hashes, false
	}
	defer view.Close()
	budgetBytes := e.maxOwnerBytes
	for _, span := range spans {
		records := view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: 1})
		_, err := visitLocations(records, span.Start, &budgetBytes, func(hash uint64) { hashes = append(hashes, hash) })
		e.scan.err = errors.Join(e.scan.err, err)
	}
	if e.scan.extraReadBytes += e.maxOwnerBytes - budgetBytes; budgetBytes < 0 {
		return hashes, false
	}
	slices.Sort(hashes)
	return hashes, true
}

func appendBytesField(buffer []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), data)
}

func appendVarintField(buffer []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}
