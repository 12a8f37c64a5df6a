package apply

import (
	"bytes"
	"math"
	"math/bits"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Field numbers of zephyr.v1.ScanResponse and zephyr.v1.Usage.
const (
	scannedObjectsField, usageField                                          = 1, 2
	usageBucketField, attributeClassField, objectCountField, totalBytesField = 1, 2, 3, 4
)

// maxSummaryFieldBytes bounds every field of an object but its location and its entries of user_metadata.
const maxSummaryFieldBytes = max(keys.MaxAttributesBytes, keys.MaxChecksumBytes, keys.MaxSourceVersionBytes)

// filteredScanner builds one page for the call Scan.
type filteredScanner struct {
	scan      *wire.Scan
	filter    objectFilter
	items     []byte
	itemCount int
	value     []byte
	// bucketPrefix is the bucket of totals in storage encoding. classes lists the indexes in totals that are in use.
	bucketPrefix []byte
	classes      []int
	// totals has the objects without attributes at index 0, and the others at their first byte plus 1.
	totals [1 + 256]struct{ objectCount, totalBytes uint64 }
}

// scanFiltered answers a scan with wire.FilteredScan, from the range that ends at rangeEnd. It reads past the engine's cache.
func (m *StateMachine) scanFiltered(scan *wire.Scan, rangeEnd, buffer []byte) (*wire.ScanPage, error) {
	selection, maxItems := scan.Filtered, getMaxItems(scan)
	var options storage.IteratorOptions
	if (selection.Aggregate || scan.SummaryOnly) && len(selection.Filter.GetMetadataEquals()) == 0 {
		options.MaxFieldBytes = maxSummaryFieldBytes
	}
	c, err := m.openVersionCursor(selection.StartKey, storage.GetMinKey(keys.GetOwnerKey(selection.EndKey), rangeEnd), options)
	if err != nil {
		return nil, err
	}
	s, versionCount := &filteredScanner{scan: scan, filter: newObjectFilter(selection.Filter), items: buffer[:0]}, 0
	isFull := func() bool {
		return s.itemCount >= maxItems || len(s.items) >= c.limits.maxBytes || versionCount >= c.limits.maxSteps || versionCount > 0 && c.readBytes >= c.limits.maxReadBytes
	}
	for c.resumeSuccessor(selection.StartKey); c.advance() && !isFull(); versionCount++ {
		switch size, attributes, isSelected := s.filter.evaluate(c); {
		case !isSelected:
		case selection.Aggregate:
			s.countObject(c.key, size, attributes)
		default:
			s.addObject(c)
		}
	}
	s.addTotals()
	page := &wire.ScanPage{
		Items: s.items, ItemCount: uint32(s.itemCount), DecodedBytes: uint32(len(s.items)), ResumeKey: c.getResumePosition(),
		Cost: c.getCost(s.itemCount/encodedObjectsPerCost + versionCount/skippedKeysPerCost),
	}
	return page, c.close()
}

func (s *filteredScanner) addObject(c *versionCursor) {
	if s.scan.SummaryOnly {
		s.value = listing.AppendSummary(s.value[:0], c.value)
	} else {
		s.value = append(s.value[:0], keys.OmitEnqueuedLocations(c.value)...)
	}
	bucket, key := keys.Decode(c.key)
	if s.value = appendBytesField(s.value, keys.BucketField, bucket); !c.isLatest {
		s.value = keys.AppendTimestamp(s.value, keys.NoncurrentAtField, time.Unix(0, c.noncurrentUnixNanoseconds))
	}
	s.items, s.itemCount = keys.AppendObject(s.items, scannedObjectsField, key, s.value), s.itemCount+1
}

func (s *filteredScanner) countObject(key []byte, size uint64, attributes []byte) {
	if len(s.classes) == 0 || !bytes.HasPrefix(key, s.bucketPrefix) {
		s.addTotals()
		s.bucketPrefix = append(s.bucketPrefix[:0], key[:bytes.IndexByte(key, 0)+1]...)
	}
	class := 0
	if len(attributes) > 0 {
		class = 1 + int(attributes[0])
	}
	total := &s.totals[class]
	if total.objectCount++; total.objectCount == 1 {
		s.classes, s.itemCount = append(s.classes, class), s.itemCount+1
	}
	sum, carry := bits.Add64(total.totalBytes, size, 0)
	total.totalBytes = sum | -carry
}

// addTotals moves the totals of the current bucket to the page.
func (s *filteredScanner) addTotals() {
	bucket, _ := keys.Decode(s.bucketPrefix)
	for _, class := range s.classes {
		total := &s.totals[class]
		if s.value = appendBytesField(s.value[:0], usageBucketField, bucket); class > 0 {
			s.value = appendBytesField(s.value, attributeClassField, []byte{byte(class - 1)})
		}
		s.value = appendVarintField(appendVarintField(s.value, objectCountField, total.objectCount), totalBytesField, total.totalBytes)
		s.items, total.objectCount, total.totalBytes = appendBytesField(s.items, usageField, s.value), 0, 0
	}
	s.classes = s.classes[:0]
}

// objectFilter is a zephyr.v1.ScanFilter whose times are in Unix nanoseconds, or nil.
type objectFilter struct {
	modifiedBefore, noncurrentBefore *int64
	minSize, maxSize                 uint64
	metadata                         map[string]string
}

// newObjectFilter accepts nil.
func newObjectFilter(filter *zephyrv1.ScanFilter) objectFilter {
	f := objectFilter{
		modifiedBefore: keys.EncodeOptionalTime(filter.GetModifiedBefore()), noncurrentBefore: keys.EncodeOptionalTime(filter.GetNoncurrentBefore()),
		minSize: filter.GetMinSize(), maxSize: math.MaxUint64, metadata: filter.GetMetadataEquals(),
	}
	if filter != nil && filter.MaxSize != nil {
		f.maxSize = *filter.MaxSize
	}
	return f
}

// evaluate reports whether f selects the current version of c, and if so returns two of its fields.
func (f *objectFilter) evaluate(c *versionCursor) (size uint64, attributes []byte, isSelected bool) {
	if f.noncurrentBefore != nil && (c.isLatest || c.noncurrentUnixNanoseconds >= *f.noncurrentBefore) || !isModifiedBefore(c.value, f.modifiedBefore) {
		return 0, nil, false
	}
	matchCount := 0
	fields := keys.FieldReader{Rest: c.value} // As a loop variable it would be copied in each iteration, at a quarter of the cost of an aggregate.
	for fields.ReadNext() {
		switch fields.Number {
		case keys.SizeField:
			size = fields.Integer
		case keys.AttributesField:
			attributes = fields.Data
		case keys.UserMetadataField:
			if len(f.metadata) > 0 && f.hasEntry(fields.Data) {
				matchCount++
			}
		}
	}
	return size, attributes, f.minSize <= size && size <= f.maxSize && matchCount == len(f.metadata)
}

func (f *objectFilter) hasEntry(entry []byte) bool {
	name, value, _ := keys.DecodeMapEntry(entry)
	expected, exists := f.metadata[string(name)]
	return exists && expected == string(value)
}
