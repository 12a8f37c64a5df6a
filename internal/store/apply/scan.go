package apply

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/scratch"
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
	// maxPageOwnerBytes bounds the records of one key that a page of garbage compares with its entries. A longer
	// read could time out in every attempt, so a larger key takes several pages. See locationCheck.
	maxPageOwnerBytes = 32 << 20
	// maxPagePrefixes bounds the seeks of one page. Each visits every memtable and sorted run.
	maxPagePrefixes = 256
	// Copying maxLoopCopyBytes from memory costs an event loop as much as waking a worker.
	maxLoopCopyBytes = 32 << 10
)

// pageLimits bound the work of one page of any listing. Only tests use others than the default, to reach them with little data.
type pageLimits struct {
	// maxSteps is at least 2.
	maxSteps, maxBytes, maxReadBytes, maxOwnerBytes int
}

var defaultPageLimits = pageLimits{maxSteps: maxPageSteps, maxBytes: maxPageBytes, maxReadBytes: maxPageReadBytes, maxOwnerBytes: maxPageOwnerBytes}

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
	scan   *wire.Scan
	query  listing.Query
	limits pageLimits
	// keyOffset is the length of the bucket and its terminator in a storage key.
	keyOffset int
	// cached, unless it is nil, takes the page.
	cached *listing.CachedPage

	readBytes                                                           int
	prefixCount, encodedObjectCount, copiedObjectCount, skippedKeyCount int
}

var scanners scratch.Pool[scanner]

// Scan returns one page of a listing, from the range that ends at rangeEnd. The page's items,
// bytes and work are bounded, so it may be short or empty. Its resume key is empty if the prefix
// is exhausted. It is at or above rangeEnd if the listing continues in another range.
// The items overwrite buffer, which may be nil, if they fit. cache may be nil.
func (m *StateMachine) Scan(scan *wire.Scan, rangeEnd, buffer []byte, cache *listing.PageCache) (*wire.ScanPage, error) {
	if records := m.findRecordScan(scan); records != nil {
		return m.scanRecords(records, getMaxItems(scan), rangeEnd, buffer)
	}
	if scan.Filtered != nil {
		return m.scanFiltered(scan, rangeEnd, buffer)
	}
	if !isInBucket(scan.Prefix) {
		return nil, fmt.Errorf("scan prefix %q does not start with a bucket", scan.Prefix)
	}
	if scan.Versions != nil {
		return m.scanVersions(scan, rangeEnd, buffer)
	}
	s := m.acquireScanner(scan, rangeEnd, buffer)
	defer scanners.Put(s)
	if s.getSpan().IsEmpty() || cache != nil && s.tryCopyCachedPage(cache, math.MaxInt) {
		return s.finishPage(), nil
	}
	if err := s.addPage(m.engine, cache); err != nil {
		return nil, err
	}
	return s.finishPage(), nil
}

// TryScan is like Scan if cache has the whole page in at most maxLoopCopyBytes, and otherwise returns nil and leaves buffer as it is.
// It only copies memory, so an event loop may call it.
func (m *StateMachine) TryScan(scan *wire.Scan, rangeEnd, buffer []byte, cache *listing.PageCache) *wire.ScanPage {
	if m.findRecordScan(scan) != nil || scan.Versions != nil || scan.Filtered != nil || !isInBucket(scan.Prefix) {
		return nil
	}
	s := m.acquireScanner(scan, rangeEnd, buffer)
	defer scanners.Put(s)
	if !s.tryCopyCachedPage(cache, maxLoopCopyBytes) {
		return nil
	}
	return s.finishPage()
}

func isInBucket(prefix []byte) bool {
	return bytes.IndexByte(prefix, 0) >= 0 && string(prefix) >= keys.UserStart && string(prefix) < keys.UserEnd
}

func (m *StateMachine) acquireScanner(scan *wire.Scan, rangeEnd, buffer []byte) *scanner {
	s, prefixEnd := scanners.Take(), keys.GetPrefixEnd(scan.Prefix)
	s.scanProgress = scanProgress{scan: scan, limits: m.pageLimits, keyOffset: bytes.IndexByte(scan.Prefix, 0) + 1, query: listing.Query{
		Watches: m.engine.GetPrefixWatches(), Prefix: scan.Prefix, PrefixEnd: prefixEnd, Delimiter: scan.Delimiter, IsSummary: scan.SummaryOnly,
		Start: storage.GetMaxKey(scan.StartKey, scan.Prefix), End: storage.GetMinKey(prefixEnd, rangeEnd),
		MaxItems: getMaxItems(scan), MaxDecodedBytes: m.pageLimits.maxBytes,
	}}
	s.Progress = listing.Progress{NextKey: append(s.NextKey[:0], s.query.Start...)}
	s.writer.Reset(buffer)
	return s
}

func (s *scanner) getSpan() storage.Span { return storage.Span{Start: s.query.Start, End: s.query.End} }

func (s *scanner) tryCopyCachedPage(cache *listing.PageCache, maxBytes int) bool {
	isCached := cache.TryCopyPage(&s.query, maxBytes, &s.writer, &s.Progress)
	s.copiedObjectCount = s.ItemCount
	return isCached
}

func (s *scanner) finishPage() *wire.ScanPage {
	result := &wire.ScanPage{
		Items: s.writer.Finish(), ItemCount: uint32(s.ItemCount), DecodedBytes: uint32(s.DecodedBytes), Cost: uint32(s.getCost()),
	}
	if bytes.Compare(s.NextKey, s.query.PrefixEnd) < 0 {
		result.ResumeKey = bytes.Clone(s.NextKey)
	}
	return result
}

// addPage adds the items that fit. It takes those that are still current from cache, which may be nil, and updates it.
func (s *scanner) addPage(engine storage.Engine, cache *listing.PageCache) error {
	if cache != nil {
		s.cached = cache.BeginUpdate(&s.query, &s.writer)
	}
	if s.cached != nil {
		defer cache.EndUpdate(s.cached, &s.writer)
	}
	view, err := engine.NewView(s.getSpan())
	if err != nil {
		return err
	}
	defer view.Close()
	if s.cached != nil {
		isComplete := s.cached.Resume(&s.query, &s.writer, &s.Progress)
		if s.copiedObjectCount = s.ItemCount; isComplete {
			return nil
		}
	}
	s.startKey = append(s.startKey[:0], s.NextKey...)
	if span := (storage.Span{Start: s.startKey, End: s.query.End}); !span.IsEmpty() {
		return s.addItems(view, span)
	}
	return nil
}

// addItems continues the page with the items of span, which starts at s.NextKey.
func (s *scanner) addItems(view storage.View, span storage.Span) error {
	maxItems := s.query.MaxItems
	iterator := view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: max(maxItems-s.ItemCount, 1), MaxSkipCount: s.limits.maxSteps})
	pages, _ := iterator.(storage.PageIterator)
	key, value := iterator.Seek(span.Start)
	for value != nil && s.ItemCount < maxItems && s.DecodedBytes < s.limits.maxBytes && s.readBytes < s.limits.maxReadBytes && s.prefixCount < maxPagePrefixes {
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
	resumeKey := s.findResumeKey(key, value)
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
func (s *scanner) findResumeKey(key, value []byte) []byte {
	switch isFull := s.ItemCount == s.query.MaxItems; {
	case key == nil && (!isFull || bytes.Equal(s.query.End, s.query.PrefixEnd)):
		return s.query.End
	case key != nil && value == nil && !isFull:
		s.skippedKeyCount = s.limits.maxSteps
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
		s.ItemCount+records.Len() > maxItems || s.DecodedBytes+records.GetDecodedBytes() > s.limits.maxBytes {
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
	if len(scan.Delimiter) == 0 || len(key) < len(scan.Prefix) {
		return nil
	}
	index := bytes.Index(key[len(scan.Prefix):], scan.Delimiter)
	if index < 0 {
		return nil
	}
	return key[:len(scan.Prefix)+index+len(scan.Delimiter)]
}
