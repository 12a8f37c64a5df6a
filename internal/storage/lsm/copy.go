package lsm

import (
	"bytes"
	"errors"

	"github.com/zephyrline/zephyr/internal/storage"
)

// minPassedBytes is the shortest sequence of pages that is passed on after single records. The page
// of those records then stays half empty on average, which this bounds to 3% of the output.
const minPassedBytes = 16 * pageBytes

// recordSink takes ascending records, singly or as encoded pages.
type recordSink interface {
	// addRecord takes a nil value for a deletion.
	addRecord(key, value []byte) error
	addPage(firstKey, encoded []byte) error
	isFull() bool
}

// copyRecords copies from the start of the cursor's span until sink is full, and closes the cursor.
// resumeKey is the first key that it has not copied, or nil. Unless the cursor keeps deletions, the
// pages that no other source touches are passed on without decoding.
func copyRecords(c *cursor, sink recordSink, pacer *pacer) (resumeKey []byte, err error) {
	defer func() { err = errors.Join(err, c.Close()) }()
	hasOpenPage := false
	for key, value := c.Seek(c.span.Start); key != nil && err == nil; {
		if sink.isFull() {
			return bytes.Clone(key), nil
		}
		if encoded := c.findUntouchedPage(hasOpenPage); encoded != nil {
			if err = sink.addPage(key, encoded); err == nil {
				err = pacer.reportWork(len(encoded) / 8)
			}
			hasOpenPage = false
			key, value = c.SkipPage()
			continue
		}
		if err = sink.addRecord(key, value); err == nil {
			err = pacer.reportWork(len(key) + len(value))
		}
		hasOpenPage = true
		key, value = c.Next()
	}
	return nil, err
}

// findUntouchedPage returns the page that starts at the current key, if the cursor would return
// exactly its records next and passing it on is worthwhile.
func (c *cursor) findUntouchedPage(hasOpenPage bool) []byte {
	s := c.ordered[0]
	if s.isMemTable || s.run.records.Index() != 0 || c.keepsDeletions || s.run.pages.HasDeletions() {
		return nil
	}
	untouched := storage.Span{Start: s.key, End: s.run.end}
	if len(c.ordered) > 1 {
		untouched.End = storage.GetMinKey(untouched.End, c.ordered[1].key)
	}
	// The cursor meets a damaged index again when it moves on.
	if isUntouched, err := s.run.pages.IsPageBelow(untouched.End); err != nil || !isUntouched {
		return nil
	}
	if hasOpenPage {
		if size, err := s.run.extents[0].file.estimateSize(untouched); err != nil || size < minPassedBytes {
			return nil
		}
	}
	return s.run.encoded
}

// GetPage implements storage.PageIterator.
func (c *cursor) GetPage() []byte { return c.findUntouchedPage(false) }

// SkipPage implements storage.PageIterator.
func (c *cursor) SkipPage() (key, value []byte) {
	s := c.ordered[0]
	s.key = s.run.nextPage()
	c.restoreOrder(0)
	return c.findRecord()
}
