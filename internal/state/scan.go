package state

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/keys"
)

const (
	maxPageItems = 1000
	// A page ends with the item that reaches maxPageBytes.
	maxPageBytes = 1 << 20
	// maxPageSteps bounds the keys that one page visits, deleted ones included.
	maxPageSteps = 16 << 10
)

// Field numbers of zephyr.v1.ListResponse and zephyr.v1.Object.
const (
	objectsField        = 1
	commonPrefixesField = 2
	keyField            = 1
)

// stepBudget stops an iterator inside a run of tombstones.
//
// Pebble skips any number of tombstones within one call, and can be stopped only at a key that is
// given in advance. It does, however, pass each key to SkipPoint and compare each key with the
// caller's limit slice. So countStep lowers that limit in place when the budget is exhausted.
type stepBudget struct {
	// remainingSteps is 0 outside a scan.
	remainingSteps int
	limit          [1]byte
	// lastKey is the key that exhausted the budget.
	lastKey []byte
}

// startScan returns the limit for the iterator calls of one page.
func (b *stepBudget) startScan() []byte {
	b.remainingSteps, b.limit[0] = maxPageSteps, keys.UserEnd[0]
	return b.limit[:]
}

// countStep is the iterator's SkipPoint callback. It skips no key.
func (b *stepBudget) countStep(key []byte) bool {
	if b.remainingSteps > 0 {
		if b.remainingSteps--; b.remainingSteps == 0 {
			b.limit[0], b.lastKey = keys.LocalPrefix, bytes.Clone(key)
		}
	}
	return false
}

// pageBuilder encodes a zephyr.v1.ListResponse without decoding the stored values.
type pageBuilder struct {
	items     []byte
	itemCount uint32
	// nextKey is the lowest key that the items do not cover.
	nextKey []byte
}

var pageBuilderPool = sync.Pool{New: func() any { return new(pageBuilder) }}

func (p *pageBuilder) addObject(storageKey []byte, keyOffset int, value []byte) {
	key := storageKey[keyOffset:]
	p.items = protowire.AppendTag(p.items, objectsField, protowire.BytesType)
	p.items = protowire.AppendVarint(p.items, uint64(protowire.SizeTag(keyField)+protowire.SizeBytes(len(key))+len(value)))
	p.items = protowire.AppendBytes(protowire.AppendTag(p.items, keyField, protowire.BytesType), key)
	p.items = append(p.items, value...)
	p.itemCount++
	p.nextKey = append(append(p.nextKey[:0], storageKey...), 0)
}

func (p *pageBuilder) addCommonPrefix(storagePrefix []byte, keyOffset int) {
	p.items = protowire.AppendTag(p.items, commonPrefixesField, protowire.BytesType)
	p.items = protowire.AppendBytes(p.items, storagePrefix[keyOffset:])
	p.itemCount++
	p.nextKey = keys.GetPrefixEnd(storagePrefix)
}

// Scan returns one page of a listing, from the range that ends at rangeEnd. The page's items,
// bytes and work are bounded, so it may be short or empty. Its resume key is empty if the prefix
// is exhausted. It is at or above rangeEnd if the listing continues in another range.
func (e *Engine) Scan(scan *wire.Scan, rangeEnd []byte) (*wire.ScanPage, error) {
	if bytes.IndexByte(scan.Prefix, 0) < 0 || string(scan.Prefix) < keys.UserStart || string(scan.Prefix) >= keys.UserEnd {
		return nil, fmt.Errorf("scan prefix %q does not start with a bucket", scan.Prefix)
	}
	r, err := e.NewReader()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	page := pageBuilderPool.Get().(*pageBuilder)
	defer pageBuilderPool.Put(page)
	page.items, page.itemCount = page.items[:0], 0
	page.nextKey = append(page.nextKey[:0], getMaxKey(scan.StartKey, scan.Prefix)...)

	prefixEnd := keys.GetPrefixEnd(scan.Prefix)
	if err := r.fillPage(page, scan, getMinKey(prefixEnd, rangeEnd), prefixEnd); err != nil {
		return nil, fmt.Errorf("scan from key %s: %w", keys.Format(scan.StartKey), err)
	}
	result := &wire.ScanPage{Items: bytes.Clone(page.items), ItemCount: page.itemCount}
	if bytes.Compare(page.nextKey, prefixEnd) < 0 {
		result.ResumeKey = bytes.Clone(page.nextKey)
	}
	return result, nil
}

// fillPage adds the items in [page.nextKey, end) that fit, and advances page.nextKey.
func (r *Reader) fillPage(page *pageBuilder, scan *wire.Scan, end, prefixEnd []byte) error {
	if bytes.Compare(page.nextKey, end) >= 0 {
		return nil
	}
	maxItems := scan.MaxItems
	if maxItems == 0 || maxItems > maxPageItems {
		maxItems = maxPageItems
	}
	keyOffset := bytes.IndexByte(scan.Prefix, 0) + 1
	r.setBounds(page.nextKey, end)
	limit := r.budget.startScan()
	defer func() { r.budget.remainingSteps = 0 }()

	validity := r.iterator.SeekGEWithLimit(page.nextKey, limit)
	for validity == pebble.IterValid && page.itemCount < maxItems && len(page.items) < maxPageBytes {
		key := r.iterator.Key()
		if commonPrefix := findCommonPrefix(key, scan); commonPrefix != nil {
			page.addCommonPrefix(commonPrefix, keyOffset)
			validity = r.iterator.SeekGEWithLimit(page.nextKey, limit)
			continue
		}
		value, err := r.iterator.ValueAndErr()
		if err != nil {
			return err
		}
		page.addObject(key, keyOffset, value)
		validity = r.iterator.NextWithLimit(limit)
	}

	// A full page resumes directly after its last item, so that the next page includes a key that
	// is written there in the meantime.
	isFull := page.itemCount == maxItems
	switch {
	case validity == pebble.IterExhausted && (!isFull || bytes.Equal(end, prefixEnd)):
		page.skipTo(end)
	case validity == pebble.IterAtLimit && !isFull:
		page.skipTo(r.budget.lastKey)
	}
	return r.iterator.Error()
}

// skipTo records that no item precedes key.
func (p *pageBuilder) skipTo(key []byte) {
	p.nextKey = append(p.nextKey[:0], getMaxKey(p.nextKey, key)...)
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

func getMinKey(a, b []byte) []byte {
	if bytes.Compare(a, b) <= 0 {
		return a
	}
	return b
}

func getMaxKey(a, b []byte) []byte {
	if bytes.Compare(a, b) >= 0 {
		return a
	}
	return b
}
