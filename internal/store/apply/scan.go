package apply

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

const (
	maxPageItems = keys.MaxListKeys
	maxPageBytes = keys.MaxPageBytes
	// maxPageSteps bounds the deleted keys that one page passes.
	maxPageSteps = 16 << 10
	// maxPageReadBytes bounds the records that one page reads, of which it may return little or nothing. It
	// leaves a full page of summaries to objects with S3's largest metadata.
	maxPageReadBytes = 5 << 19
	// maxPagePrefixes bounds the seeks of one page. Each visits every memtable and sorted run.
	maxPagePrefixes = 256
)

// A scan on an event loop gives up beyond these limits, which keep it near 100 µs.
const (
	maxLoopEncodedObjects = 256
	maxLoopPrefixes       = 16
	maxLoopSteps          = 1 << 10
	maxLoopReadBytes      = maxPageBytes
)

// The work of a scan is measured in point lookups.
const (
	scanBaseCost          = 4
	encodedObjectsPerCost = 8
	copiedObjectsPerCost  = 32
	skippedKeysPerCost    = 32
	// readBytesPerCost is what a lookup reads from the disk.
	readBytesPerCost = 4 << 10
)

// scanner builds one page of a listing.
type scanner struct {
	scanProgress
	writer listing.Writer
	// nextKey is the lowest key that the items do not cover.
	nextKey []byte
	summary []byte
	records page.Reader
}

type scanProgress struct {
	scan *wire.Scan
	// keyOffset is the length of the bucket and its terminator in a storage key.
	keyOffset int
	// isNonBlocking is set by TryScan.
	isNonBlocking bool

	itemCount, decodedBytes, readBytes                                  int
	prefixCount, encodedObjectCount, copiedObjectCount, skippedKeyCount int
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// Scan returns one page of a listing, from the range that ends at rangeEnd. The page's items,
// bytes and work are bounded, so it may be short or empty. Its resume key is empty if the prefix
// is exhausted. It is at or above rangeEnd if the listing continues in another range.
// The items overwrite buffer, which may be nil, if they fit. cache may be nil.
func (m *StateMachine) Scan(scan *wire.Scan, rangeEnd, buffer []byte, cache *listing.PageCache) (*wire.ScanPage, error) {
	if records := findRecordScan(scan); records != nil {
		return m.scanRecords(records, getMaxItems(scan), rangeEnd, buffer)
	}
	return m.scanObjects(scanProgress{scan: scan}, rangeEnd, buffer, cache)
}

// TryScan is like Scan, for an event loop. It fails with storage.ErrWouldBlock where Scan would wait for the
// disk or for a commit, or take long. buffer may then have been overwritten.
func (m *StateMachine) TryScan(scan *wire.Scan, rangeEnd, buffer []byte, cache *listing.PageCache) (*wire.ScanPage, error) {
	if findRecordScan(scan) != nil {
		return nil, storage.ErrWouldBlock
	}
	return m.scanObjects(scanProgress{scan: scan, isNonBlocking: true}, rangeEnd, buffer, cache)
}

func (m *StateMachine) openScanView(span storage.Span, isNonBlocking bool) (storage.View, error) {
	if isNonBlocking {
		return m.engine.TryNewView(span)
	}
	return m.engine.NewView(span)
}

func (m *StateMachine) scanObjects(progress scanProgress, rangeEnd, buffer []byte, cache *listing.PageCache) (*wire.ScanPage, error) {
	scan := progress.scan
	if bytes.IndexByte(scan.Prefix, 0) < 0 || string(scan.Prefix) < keys.UserStart || string(scan.Prefix) >= keys.UserEnd {
		return nil, fmt.Errorf("scan prefix %q does not start with a bucket", scan.Prefix)
	}
	prefixEnd := keys.GetPrefixEnd(scan.Prefix)
	s := scanners.Get().(*scanner)
	defer scanners.Put(s)
	s.scanProgress = progress
	s.keyOffset = bytes.IndexByte(scan.Prefix, 0) + 1
	s.writer.Reset(buffer, cache)
	span := storage.Span{Start: storage.GetMaxKey(scan.StartKey, scan.Prefix), End: storage.GetMinKey(prefixEnd, rangeEnd)}
	s.nextKey = append(s.nextKey[:0], span.Start...)
	if !span.IsEmpty() {
		view, err := m.openScanView(span, s.isNonBlocking)
		if err != nil {
			return nil, err
		}
		defer view.Close()
		if err := s.addItems(view, span, prefixEnd); err != nil {
			return nil, err
		}
	}
	result := &wire.ScanPage{
		Items: s.writer.Finish(), ItemCount: uint32(s.itemCount), DecodedBytes: uint32(s.decodedBytes), Cost: uint32(s.getCost()),
	}
	if bytes.Compare(s.nextKey, prefixEnd) < 0 {
		result.ResumeKey = bytes.Clone(s.nextKey)
	}
	return result, nil
}

// addItems adds the items of span that fit, and advances s.nextKey from the start of span.
func (s *scanner) addItems(view storage.View, span storage.Span, prefixEnd []byte) error {
	maxItems := getMaxItems(s.scan)
	options := storage.IteratorOptions{ExpectedKeyCount: maxItems, MaxSkipCount: maxPageSteps}
	if s.isNonBlocking {
		options.MaxSkipCount = maxLoopSteps
	}
	iterator := view.NewIterator(span, options)
	pages, _ := iterator.(storage.PageIterator)
	key, value := iterator.Seek(span.Start)
	for value != nil && s.itemCount < maxItems && s.decodedBytes < maxPageBytes && s.readBytes < maxPageReadBytes && s.prefixCount < maxPagePrefixes {
		if s.isNonBlocking && (s.encodedObjectCount >= maxLoopEncodedObjects || s.prefixCount >= maxLoopPrefixes || s.readBytes >= maxLoopReadBytes) {
			return cmp.Or(iterator.Close(), storage.ErrWouldBlock)
		}
		if commonPrefix := findCommonPrefix(key, s.scan); commonPrefix != nil {
			s.readBytes += len(value)
			key, value = iterator.Seek(s.addCommonPrefix(commonPrefix))
		} else if pages != nil && !s.scan.SummaryOnly && s.tryCopyPage(pages.GetPage(), maxItems) {
			key, value = pages.SkipPage()
		} else {
			s.addObject(key, value)
			key, value = iterator.Next()
		}
	}

	// A full page resumes directly after its last item, so that the next page includes a key that
	// is written there in the meantime.
	isFull := s.itemCount == maxItems
	switch {
	case key == nil && (!isFull || bytes.Equal(span.End, prefixEnd)):
		s.skipTo(span.End)
	case key != nil && value == nil && !isFull && s.isNonBlocking:
		return cmp.Or(iterator.Close(), storage.ErrWouldBlock)
	case key != nil && value == nil && !isFull:
		s.skipTo(key)
		s.skippedKeyCount = maxPageSteps
	}
	return iterator.Close()
}

func getMaxItems(scan *wire.Scan) int {
	return int(min(cmp.Or(scan.MaxItems, maxPageItems), maxPageItems))
}

func (s *scanner) addObject(storageKey, value []byte) {
	s.readBytes += len(value)
	if s.scan.SummaryOnly {
		s.summary = listing.AppendSummary(s.summary[:0], value)
		value = s.summary
	}
	s.writer.AddObject(storageKey, value)
	s.itemCount++
	s.encodedObjectCount++
	s.decodedBytes += len(storageKey) + len(value)
	s.nextKey = append(append(s.nextKey[:0], storageKey...), 0)
}

// tryCopyPage adds a stored page, which may be nil, if addObject would add each of its records.
func (s *scanner) tryCopyPage(encodedPage []byte, maxItems int) bool {
	records := &s.records
	if encodedPage == nil || records.ResetLazily(encodedPage) != nil ||
		s.itemCount+records.Len() > maxItems || s.decodedBytes+records.GetDecodedBytes() > maxPageBytes {
		return false
	}
	if !s.passObjects(records) {
		return false
	}
	s.writer.AddPage(encodedPage)
	s.itemCount += records.Len()
	s.copiedObjectCount += records.Len()
	s.decodedBytes += records.GetDecodedBytes()
	s.readBytes += len(encodedPage)
	s.nextKey = append(append(s.nextKey[:0], records.Key()...), 0)
	return true
}

// passObjects moves records from their start to the last one, unless any belongs to a common prefix.
func (s *scanner) passObjects(records *page.Reader) bool {
	if delimiter := s.scan.Delimiter; len(delimiter) == 0 || !records.MayKeysContain(delimiter[0], len(s.scan.Prefix)) {
		return records.SeekLast()
	}
	for range records.Len() {
		if !records.Next() || findCommonPrefix(records.Key(), s.scan) != nil {
			return false
		}
	}
	return true
}

// addCommonPrefix returns the lowest key above all those with storagePrefix.
func (s *scanner) addCommonPrefix(storagePrefix []byte) []byte {
	s.writer.AddCommonPrefix(storagePrefix[s.keyOffset:])
	s.itemCount++
	s.prefixCount++
	s.decodedBytes += len(storagePrefix)
	end := keys.GetPrefixEnd(storagePrefix)
	s.nextKey = append(s.nextKey[:0], end...)
	return end
}

// skipTo records that no item precedes key.
func (s *scanner) skipTo(key []byte) {
	s.nextKey = append(s.nextKey[:0], storage.GetMaxKey(s.nextKey, key)...)
}

func (p *scanProgress) getCost() int {
	itemCost := p.prefixCount + p.encodedObjectCount/encodedObjectsPerCost + p.copiedObjectCount/copiedObjectsPerCost
	return scanBaseCost + max(itemCost, p.readBytes/readBytesPerCost) + p.skippedKeyCount/skippedKeysPerCost
}

// findCommonPrefix returns key up to and including the first delimiter after the prefix, or nil.
func findCommonPrefix(key []byte, scan *wire.Scan) []byte {
	if len(scan.Delimiter) == 0 {
		return nil
	}
	index := bytes.Index(key[len(scan.Prefix):], scan.Delimiter)
	if index < 0 {
		return nil
	}
	return key[:len(scan.Prefix)+index+len(scan.Delimiter)]
}
