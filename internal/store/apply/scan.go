package apply

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zephyrline/zephyr/internal/storage"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	maxPageItems = keys.MaxListKeys
	maxPageBytes = keys.MaxPageBytes
	// maxPageSteps bounds the deleted keys that one page passes.
	maxPageSteps = 16 << 10
	// maxPagePrefixes bounds the seeks of one page. Each visits every memtable and sorted run.
	maxPagePrefixes = 256
	// writeAheadBytes is the distance at which a page prefetches its buffer.
	writeAheadBytes = 2 << 10
)

// Field numbers of zephyr.v1.ListResponse and zephyr.v1.Object.
const (
	objectsField        = 1
	commonPrefixesField = 2
	keyField            = 1
)

// pageBuilder encodes a zephyr.v1.ListResponse without decoding the stored values.
type pageBuilder struct {
	items       []byte
	itemCount   uint32
	prefixCount int
	// nextKey is the lowest key that the items do not cover, unless lastObjectKey is set.
	nextKey []byte
	// lastObjectKey is the key of the last item, without its bucket, if that is an object.
	lastObjectKey []byte
}

func (p *pageBuilder) addObject(storageKey []byte, keyOffset int, value []byte) {
	key := storageKey[keyOffset:]
	p.reserve(len(key) + len(value))
	items := binary.AppendUvarint(append(p.items, objectsField<<3|byte(protowire.BytesType)), uint64(1+protowire.SizeBytes(len(key))+len(value)))
	items = binary.AppendUvarint(append(items, keyField<<3|byte(protowire.BytesType)), uint64(len(key)))
	keyStart := len(items)
	p.items = append(append(items, key...), value...)
	p.lastObjectKey = p.items[keyStart:][:len(key)]
	p.itemCount++
	if ahead := len(p.items) + writeAheadBytes; ahead < cap(p.items) {
		prefetch.BytesForWrite(&p.items[:ahead+1][ahead], len(p.items)-keyStart)
	}
}

func (p *pageBuilder) hasWorkLeft() bool {
	return len(p.items) < maxPageBytes && p.prefixCount < maxPagePrefixes
}

// reserve lets a page grow in at most two steps, because each copies it into untouched memory.
func (p *pageBuilder) reserve(itemBytes int) {
	const headerBytes, smallPageBytes = 16, 32 << 10
	if neededBytes := len(p.items) + headerBytes + itemBytes; neededBytes > cap(p.items) {
		capacity := smallPageBytes
		if neededBytes > capacity {
			capacity = maxPageBytes + maxPageBytes/8
		}
		p.items = append(make([]byte, 0, max(capacity, neededBytes)), p.items...)
	}
}

func (p *pageBuilder) addCommonPrefix(storagePrefix []byte, keyOffset int) {
	p.items = protowire.AppendTag(p.items, commonPrefixesField, protowire.BytesType)
	p.items = protowire.AppendBytes(p.items, storagePrefix[keyOffset:])
	p.itemCount++
	p.prefixCount++
	p.nextKey, p.lastObjectKey = keys.GetPrefixEnd(storagePrefix), nil
}

// Scan returns one page of a listing, from the range that ends at rangeEnd. The page's items,
// bytes and work are bounded, so it may be short or empty. Its resume key is empty if the prefix
// is exhausted. It is at or above rangeEnd if the listing continues in another range.
// The items overwrite buffer, which may be nil, if they fit.
func (m *StateMachine) Scan(scan *wire.Scan, rangeEnd, buffer []byte) (*wire.ScanPage, error) {
	if bytes.IndexByte(scan.Prefix, 0) < 0 || string(scan.Prefix) < keys.UserStart || string(scan.Prefix) >= keys.UserEnd {
		return nil, fmt.Errorf("scan prefix %q does not start with a bucket", scan.Prefix)
	}
	prefixEnd := keys.GetPrefixEnd(scan.Prefix)
	page := &pageBuilder{items: buffer[:0], nextKey: bytes.Clone(storage.GetMaxKey(scan.StartKey, scan.Prefix))}
	if span := (storage.Span{Start: bytes.Clone(page.nextKey), End: storage.GetMinKey(prefixEnd, rangeEnd)}); !span.IsEmpty() {
		view, err := m.engine.NewView(span)
		if err != nil {
			return nil, err
		}
		defer view.Close()
		if err := page.fill(view, scan, span, prefixEnd); err != nil {
			return nil, err
		}
	}
	result := &wire.ScanPage{Items: page.items, ItemCount: page.itemCount}
	if bytes.Compare(page.nextKey, prefixEnd) < 0 {
		result.ResumeKey = page.nextKey
	}
	return result, nil
}

// fill adds the items of span that fit, and advances p.nextKey from the start of span.
func (p *pageBuilder) fill(view storage.View, scan *wire.Scan, span storage.Span, prefixEnd []byte) error {
	maxItems := getMaxItems(scan)
	keyOffset := bytes.IndexByte(scan.Prefix, 0) + 1
	iterator := view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: int(maxItems), MaxSkipCount: maxPageSteps})
	key, value := iterator.Seek(span.Start)
	for value != nil && p.itemCount < maxItems && p.hasWorkLeft() {
		if commonPrefix := findCommonPrefix(key, scan); commonPrefix != nil {
			p.addCommonPrefix(commonPrefix, keyOffset)
			key, value = iterator.Seek(p.nextKey)
		} else {
			p.addObject(key, keyOffset, value)
			key, value = iterator.Next()
		}
	}
	if p.lastObjectKey != nil {
		p.nextKey = slices.Concat(scan.Prefix[:keyOffset], p.lastObjectKey, []byte{0})
	}

	// A full page resumes directly after its last item, so that the next page includes a key that
	// is written there in the meantime.
	isFull := p.itemCount == maxItems
	switch {
	case key == nil && (!isFull || bytes.Equal(span.End, prefixEnd)):
		p.skipTo(span.End)
	case key != nil && value == nil && !isFull:
		p.skipTo(key)
	}
	return iterator.Close()
}

func getMaxItems(scan *wire.Scan) uint32 {
	return min(cmp.Or(scan.MaxItems, maxPageItems), maxPageItems)
}

// skipTo records that no item precedes key.
func (p *pageBuilder) skipTo(key []byte) {
	p.nextKey = append(p.nextKey[:0], storage.GetMaxKey(p.nextKey, key)...)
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
