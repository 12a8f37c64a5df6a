package apply

import (
	"bytes"
	"errors"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// recordScan is a listing that turns each record of a span into at most one item. scanRecords does the paging.
type recordScan struct {
	// span is in one keyspace, and may end beyond the range.
	span storage.Span
	// The page ends with the item at which the results of appendItem reach maxDecodedBytes.
	maxDecodedBytes int
	// appendItem appends the item of a record to items. It returns items unchanged to leave the record out.
	appendItem func(items, key, value []byte) (_ []byte, decodedBytes int)
	// appendItem adds the bytes of any other records that it reads to extraReadBytes, and sets err if that fails.
	// Those reads serve all records below extraReadEnd, so they do not end the page before that key.
	extraReadBytes int
	extraReadEnd   []byte
	err            error
	// appendItem may raise skipUntil, to leave out all records below that key.
	skipUntil []byte
	// appendItem may set endsPage, so that the next page starts with its record. encodePosition, unless it is nil, converts the
	// key of that page's first record to a resume key that is above the start of this page.
	endsPage       bool
	encodePosition func(key []byte) []byte
}

// findRecordScan returns nil for a listing of objects, which has a faster path of its own.
func (m *StateMachine) findRecordScan(scan *wire.Scan) *recordScan {
	switch {
	case scan.Queue != nil:
		return m.describeQueueScan(scan.Queue)
	case scan.Attachments != nil:
		return describeAttachmentScan(scan)
	default:
		return nil
	}
}

// scanRecords returns a page of up to maxItems from the range that ends at rangeEnd. Its resume key is in the keyspace
// of the scan, and never empty.
func (m *StateMachine) scanRecords(scan *recordScan, maxItems int, rangeEnd, buffer []byte) (*wire.ScanPage, error) {
	span := scan.span
	span.End = storage.GetMinKey(span.End, keys.FindKeyspace(span.Start).GetBound(rangeEnd))
	view, err := m.engine.NewView(span)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	items := buffer[:0]
	var itemCount, omittedCount, decodedBytes, readBytes int
	isFull := func(nextKey []byte) bool {
		return itemCount >= maxItems || len(items) >= m.pageLimits.maxBytes || decodedBytes >= scan.maxDecodedBytes ||
			omittedCount >= m.pageLimits.maxSteps || readBytes >= m.pageLimits.maxReadBytes || scan.err != nil ||
			readBytes+scan.extraReadBytes >= m.pageLimits.maxReadBytes && bytes.Compare(nextKey, scan.extraReadEnd) >= 0
	}
	records := view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: maxItems, MaxSkipCount: m.pageLimits.maxSteps})
	key, value := records.Seek(span.Start)
	for value != nil && !isFull(key) {
		extended, itemBytes := scan.appendItem(items, key, value)
		if scan.endsPage {
			break
		} else if len(extended) > len(items) {
			itemCount++
		} else {
			omittedCount++
		}
		items, decodedBytes, readBytes = extended, decodedBytes+itemBytes, readBytes+len(value)
		// The next record is often beyond the skipped ones, and costs far less than a seek.
		if key, value = records.Next(); value != nil && bytes.Compare(key, scan.skipUntil) < 0 {
			key, value = records.Seek(scan.skipUntil)
			omittedCount += skippedKeysPerCost
		}
	}
	if key != nil && scan.encodePosition != nil {
		key = scan.encodePosition(key)
	}
	if key == nil {
		key = span.End
	} else if value == nil { // The iterator has passed its limit of deleted keys.
		omittedCount += m.pageLimits.maxSteps
	}
	page := &wire.ScanPage{
		Items: items, ItemCount: uint32(itemCount), DecodedBytes: uint32(decodedBytes), ResumeKey: bytes.Clone(storage.GetMaxKey(key, scan.skipUntil)),
		Cost: uint32(scanBaseCost + max(itemCount/encodedObjectsPerCost+omittedCount/skippedKeysPerCost, (readBytes+scan.extraReadBytes)/readBytesPerCost)),
	}
	return page, errors.Join(scan.err, records.Close())
}
