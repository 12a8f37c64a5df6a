package lsm

import (
	"bytes"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/page"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// runCursor reads the records of one run up to a key, deletions included. Its moves return the
// current key, or nil at the end and after an error.
type runCursor struct {
	// extents starts with the current one.
	extents []*extent
	spanEnd []byte
	options table.ScanOptions
	// end is the lower one of spanEnd and the current extent's end. It is nil while pages is closed.
	end   []byte
	pages table.PageIterator
	// encoded is the current page, and records is positioned in it.
	encoded []byte
	records page.Reader
	// loadedBytes counts the pages that all runs of a cursor have loaded.
	loadedBytes *int
	// err is that of extents[0].
	err error
}

func (c *runCursor) reset(extents []*extent, spanEnd []byte, options table.ScanOptions) {
	c.extents, c.spanEnd, c.options, c.err = extents, spanEnd, options, nil
}

func (c *runCursor) close() {
	if c.end != nil {
		c.pages.Close()
		c.end, c.encoded = nil, nil
	}
}

// seek moves to the first record at or after target, which is above the current key.
func (c *runCursor) seek(target []byte) []byte {
	if c.encoded != nil && c.records.SeekGE(target) {
		return c.checkEnd()
	}
	if target = c.openExtent(target); target == nil {
		return nil
	}
	if !c.loadPage(c.pages.Seek(target)) {
		return c.openNextExtent()
	}
	if !c.records.SeekGE(target) {
		return c.nextPage()
	}
	return c.checkEnd()
}

// prepareSeek precedes the first seek, which has the same target.
func (c *runCursor) prepareSeek(target []byte) {
	if target = c.openExtent(target); target != nil {
		c.pages.PrepareSeek(target)
	}
}

// openExtent moves to the first extent that ends after target. It returns its lowest key from target on, or nil at the end.
func (c *runCursor) openExtent(target []byte) []byte {
	if count := searchExtents(c.extents, target); count > 0 {
		c.close()
		c.extents = c.extents[count:]
	}
	if len(c.extents) == 0 {
		return nil
	}
	e := c.extents[0]
	if c.end == nil {
		c.end = storage.GetMinKey(e.End, c.spanEnd)
		c.pages.Open(e.file.File, c.end, c.options)
	}
	return storage.GetMaxKey(target, e.Start)
}

func (c *runCursor) next() []byte {
	if !c.records.Next() {
		return c.nextPage()
	}
	return c.checkEnd()
}

// nextPage moves to the first record of the next page.
func (c *runCursor) nextPage() []byte {
	if c.err = c.records.Err(); c.err != nil || !c.loadPage(c.pages.Next()) {
		return c.openNextExtent()
	}
	return c.next()
}

func (c *runCursor) loadPage(encoded []byte, err error) bool {
	if err == nil && encoded != nil {
		err = c.records.ResetLazily(encoded)
		*c.loadedBytes += len(encoded)
	}
	c.encoded, c.err = encoded, err
	return err == nil && encoded != nil
}

func (c *runCursor) checkEnd() []byte {
	if key := c.records.Key(); bytes.Compare(key, c.end) < 0 {
		return key
	}
	return c.openNextExtent()
}

func (c *runCursor) openNextExtent() []byte {
	if c.close(); c.err != nil {
		return nil
	}
	if c.extents = c.extents[1:]; len(c.extents) == 0 {
		return nil
	}
	return c.seek(c.extents[0].Start)
}
