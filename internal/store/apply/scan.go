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
	listing.Progress
	startKey, summary []byte
	records           page.Reader
}

type scanProgress struct {
	scan *wire.Scan
	// keyOffset is the length of the bucket and its terminator in a storage key.
	keyOffset int
	// isNonBlocking is set by TryScan.
	isNonBlocking bool

	// cached, unless it is nil, takes the page.
	cached *listing.CachedPage

	readBytes                                                           int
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
	s.writer.Reset(buffer)
	span := storage.Span{Start: storage.GetMaxKey(scan.StartKey, scan.Prefix), End: storage.GetMinKey(prefixEnd, rangeEnd)}
	s.Progress = listing.Progress{NextKey: append(s.NextKey[:0], span.Start...)}
	var err error
	switch {
	case span.IsEmpty():
	case cache != nil:
		err = s.addCachedPage(m.engine, cache, span, prefixEnd)
	default:
		err = s.addPage(m.engine, nil, span, prefixEnd)
	}
	if err != nil {
		return nil, err
	}
	result := &wire.ScanPage{
		Items: s.writer.Finish(), ItemCount: uint32(s.ItemCount), DecodedBytes: uint32(s.DecodedBytes), Cost: uint32(s.getCost()),
	}
	if bytes.Compare(s.NextKey, prefixEnd) < 0 {
		result.ResumeKey = bytes.Clone(s.NextKey)
	}
	return result, nil
}

// addCachedPage is like addPage, and uses and updates cache.
func (s *scanner) addCachedPage(engine storage.Engine, cache *listing.PageCache, span storage.Span, prefixEnd []byte) error {
	query := &listing.Query{
		Watches: engine.GetPrefixWatches(), Prefix: s.scan.Prefix, PrefixEnd: prefixEnd, Delimiter: s.scan.Delimiter, IsSummary: s.scan.SummaryOnly,
		Start: span.Start, End: span.End, MaxItems: getMaxItems(s.scan), MaxDecodedBytes: maxPageBytes,
	}
	if cache.TryCopyPage(query, &s.writer, &s.Progress) {
		s.copiedObjectCount = s.ItemCount
		return nil
	}
	if s.cached = cache.BeginUpdate(query, &s.writer); s.cached != nil {
		defer cache.EndUpdate(s.cached, &s.writer)
	}
	return s.addPage(engine, query, span, prefixEnd)
}

func (s *scanner) openView(engine storage.Engine, span storage.Span) (storage.View, error) {
	if s.isNonBlocking {
		return engine.TryNewView(span)
	}
	return engine.NewView(span)
}

// addPage adds the items of span that fit, and advances s.NextKey from the start of span. query is that of s.cached.
func (s *scanner) addPage(engine storage.Engine, query *listing.Query, span storage.Span, prefixEnd []byte) error {
	view, err := s.openView(engine, span)
	if err != nil {
		return err
	}
	defer view.Close()
	if s.cached != nil {
		s.cached.Resume(query, &s.writer, &s.Progress)
		s.copiedObjectCount = s.ItemCount
	}
	s.startKey = append(s.startKey[:0], s.NextKey...)
	if span.Start = s.startKey; span.IsEmpty() {
		return nil
	}
	return s.addItems(view, span, prefixEnd)
}

// addItems continues the page with the items of span, which starts at s.NextKey.
func (s *scanner) addItems(view storage.View, span storage.Span, prefixEnd []byte) error {
	maxItems := getMaxItems(s.scan)
	options := storage.IteratorOptions{ExpectedKeyCount: max(maxItems-s.ItemCount, 1), MaxSkipCount: maxPageSteps}
	if s.isNonBlocking {
		options.MaxSkipCount = maxLoopSteps
	}
	iterator := view.NewIterator(span, options)
	pages, _ := iterator.(storage.PageIterator)
	key, value := iterator.Seek(span.Start)
	for value != nil && s.ItemCount < maxItems && s.DecodedBytes < maxPageBytes && s.readBytes < maxPageReadBytes && s.prefixCount < maxPagePrefixes {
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
		s.cached.AddCheckpoint(&s.writer, &s.Progress, false)
	}
	if s.isNonBlocking && key != nil && value == nil && s.ItemCount < maxItems {
		return cmp.Or(iterator.Close(), storage.ErrWouldBlock)
	}
	resumeKey := s.findResumeKey(key, value, span, prefixEnd)
	if err := iterator.Close(); err != nil {
		return err
	}
	s.writer.Flush()
	s.cached.AddCheckpoint(&s.writer, &s.Progress, true)
	if bytes.Compare(resumeKey, s.NextKey) > 0 {
		s.NextKey = append(s.NextKey[:0], resumeKey...)
		s.cached.AddCheckpoint(&s.writer, &s.Progress, true)
	}
	return nil
}

// findResumeKey returns a key that no further item precedes, or nil. key and value are the iterator's last result.
// A full page resumes directly after its last item, so that the next page includes a key that is written there in
// the meantime.
func (s *scanner) findResumeKey(key, value []byte, span storage.Span, prefixEnd []byte) []byte {
	switch isFull := s.ItemCount == getMaxItems(s.scan); {
	case key == nil && (!isFull || bytes.Equal(span.End, prefixEnd)):
		return span.End
	case key != nil && value == nil && !isFull:
		s.skippedKeyCount = maxPageSteps
		return bytes.Clone(key)
	default:
		return nil
	}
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
	s.ItemCount++
	s.encodedObjectCount++
	s.DecodedBytes += len(storageKey) + len(value)
	s.NextKey = append(append(s.NextKey[:0], storageKey...), 0)
}

// tryCopyPage adds a stored page, which may be nil, if addObject would add each of its records.
func (s *scanner) tryCopyPage(encodedPage []byte, maxItems int) bool {
	records := &s.records
	if encodedPage == nil || records.ResetLazily(encodedPage) != nil ||
		s.ItemCount+records.Len() > maxItems || s.DecodedBytes+records.GetDecodedBytes() > maxPageBytes {
		return false
	}
	if !s.passObjects(records) {
		return false
	}
	s.writer.AddPage(encodedPage)
	s.ItemCount += records.Len()
	s.copiedObjectCount += records.Len()
	s.DecodedBytes += records.GetDecodedBytes()
	s.readBytes += len(encodedPage)
	s.NextKey = append(append(s.NextKey[:0], records.Key()...), 0)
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
	s.ItemCount++
	s.prefixCount++
	s.DecodedBytes += len(storagePrefix)
	end := keys.GetPrefixEnd(storagePrefix)
	s.NextKey = append(s.NextKey[:0], end...)
	return end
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
