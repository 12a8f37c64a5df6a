package lsm

import (
	"bytes"
	"errors"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

const (
	// minPassedBytes is the shortest sequence of pages that is passed on after single records, whose
	// page then stays half empty on average.
	minPassedBytes = 16 * pageBytes
	// maxPaddingShare bounds the unused space in the passed pages. Without it, every merge of a few
	// scattered writes would add half-empty pages, and keep those of the earlier merges.
	maxPaddingShare = 0.04
)

// passingPolicy decides whether a copy passes on a page that it could, or packs its records anew.
type passingPolicy struct {
	// hasOpenPage means that the output ends with single records.
	hasOpenPage               bool
	outputBytes, paddingBytes int
}

func getPaddingBytes(encoded []byte) int {
	return (table.MaxPageBytes - len(encoded)) & (pageBytes - 1)
}

// choosePage returns the current page of c and counts it, or returns nil if its records are to be packed anew.
func (p *passingPolicy) choosePage(c *cursor) []byte {
	// A record that exceeds a block shares its page with no other, so packing would only produce that page again.
	if s := c.ordered[0]; !s.isMemTable && s.run.records.Len() == 1 && len(s.run.encoded) > table.MaxPageBytes {
		p.hasOpenPage = false
		return s.run.encoded
	}
	encoded := c.GetPage()
	if encoded == nil || !p.shouldPassPage(c, encoded) {
		return nil
	}
	p.countPage(encoded)
	return encoded
}

// shouldPassPage is about encoded, the current page of c.
func (p *passingPolicy) shouldPassPage(c *cursor, encoded []byte) bool {
	if float64(p.paddingBytes+getPaddingBytes(encoded)) > maxPaddingShare*float64(p.outputBytes)+pageBytes {
		return false
	}
	if !p.hasOpenPage {
		return true
	}
	size, err := c.ordered[0].run.extents[0].file.estimateSize(c.getUntouchedSpan())
	return err == nil && size >= minPassedBytes
}

func (p *passingPolicy) countPage(encoded []byte) {
	if p.hasOpenPage {
		p.paddingBytes += pageBytes / 2
	}
	p.hasOpenPage, p.outputBytes, p.paddingBytes = false, p.outputBytes+len(encoded), p.paddingBytes+getPaddingBytes(encoded)
}

// countRecord assumes that the encoding halves a record.
func (p *passingPolicy) countRecord(byteCount int) {
	p.hasOpenPage, p.outputBytes = true, p.outputBytes+byteCount/2
}

// recordSink takes ascending records, singly or as encoded pages.
type recordSink interface {
	// addRecord takes a nil value for a deletion.
	addRecord(key, value []byte) error
	addPage(firstKey, encoded []byte) error
	isFull() bool
}

// copyRecords copies from the start of the cursor's span until sink is full, and closes the cursor.
// resumeKey is the first key that it has not copied, or nil. The pages that no other source touches
// are passed on without decoding.
func copyRecords(c *cursor, sink recordSink, pacer *pacer) (resumeKey []byte, err error) {
	defer func() { err = errors.Join(err, c.Close()) }()
	var policy passingPolicy
	for key, value := c.Seek(c.span.Start); key != nil && err == nil; {
		if sink.isFull() {
			return bytes.Clone(key), nil
		}
		if encoded := policy.choosePage(c); encoded != nil {
			if err = sink.addPage(key, encoded); err == nil {
				err = pacer.reportWork(len(encoded) / 8)
			}
			key, value = c.SkipPage()
			continue
		}
		if err = sink.addRecord(key, value); err == nil {
			err = pacer.reportWork(len(key) + len(value))
		}
		policy.countRecord(len(key) + len(value))
		key, value = c.Next()
	}
	return nil, err
}

// getUntouchedSpan returns the keys from the current one on that only the first source, a run, can have.
func (c *cursor) getUntouchedSpan() storage.Span {
	span := storage.Span{Start: c.ordered[0].key, End: c.ordered[0].run.end}
	if len(c.ordered) > 1 {
		span.End = storage.GetMinKey(span.End, c.ordered[1].key)
	}
	return span
}

// GetPage implements storage.PageIterator.
func (c *cursor) GetPage() []byte {
	s := c.ordered[0]
	if s.isMemTable || s.run.records.Index() != 0 || !c.keepsDeletions && s.run.pages.HasDeletions() {
		return nil
	}
	// The cursor meets a damaged index again when it moves on.
	if isUntouched, err := s.run.pages.IsPageBelow(c.getUntouchedSpan().End); err != nil || !isUntouched {
		return nil
	}
	return s.run.encoded
}

// SkipPage implements storage.PageIterator.
func (c *cursor) SkipPage() (key, value []byte) {
	s := c.ordered[0]
	s.key = s.run.nextPage()
	c.restoreOrder(0)
	return c.findRecord()
}
