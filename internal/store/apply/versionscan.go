package apply

import (
	"bytes"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Field numbers of zephyr.v1.ListVersionsResponse and zephyr.v1.VersionEntry.
const (
	versionsField, versionPrefixesField                    = 1, 2
	versionObjectField, isLatestField, isDeleteMarkerField = 1, 2, 3
)

// scanVersions answers a scan with wire.VersionScan, from the range that ends at rangeEnd.
func (m *StateMachine) scanVersions(scan *wire.Scan, rangeEnd, buffer []byte) (*wire.ScanPage, error) {
	if !bytes.HasPrefix(scan.StartKey, scan.Prefix) {
		return nil, fmt.Errorf("the start key %q of a scan of versions lacks its prefix %q", scan.StartKey, scan.Prefix)
	}
	if scan.Versions.Selector != nil {
		return m.readVersion(scan.StartKey, scan.Versions.Selector, buffer)
	}
	maxItems := getMaxItems(scan)
	c, err := m.openVersionCursor(scan.Versions.StartKey, storage.GetMinKey(keys.GetPrefixEnd(scan.Prefix), rangeEnd), storage.IteratorOptions{ExpectedKeyCount: maxItems + 1})
	if err != nil {
		return nil, err
	}
	// A full page resumes directly after its last item, so that the next one has a version that is written there meanwhile.
	items, next := buffer[:0], bytes.Clone(scan.Versions.StartKey)
	var itemCount, prefixCount int
	var entry, summary []byte
	for ; ; itemCount++ {
		if !c.advance() {
			next = storage.GetMaxKey(next, c.getResumePosition()) // The cursor may have stopped within a common prefix.
			break
		} else if itemCount == maxItems || len(items) >= c.limits.maxBytes || itemCount > 0 && c.readBytes >= c.limits.maxReadBytes || prefixCount == maxPagePrefixes {
			break
		}
		if commonPrefix := findCommonPrefix(c.key, scan); commonPrefix != nil {
			_, name := keys.Decode(commonPrefix)
			end := keys.GetPrefixEnd(commonPrefix)
			items, next, prefixCount = appendBytesField(items, versionPrefixesField, name), keys.History.GetBound(end), prefixCount+1
			c.seekKey(end)
			continue
		}
		value := c.value
		if scan.SummaryOnly {
			summary = listing.AppendSummary(summary[:0], value)
			value = summary
		}
		entry = appendVersionEntry(entry[:0], c.key, value, c.isLatest)
		items, next = appendBytesField(items, versionsField, entry), append(keys.AppendVersionKey(next[:0], c.key, keys.GetVersion(value)), 0)
	}
	page := &wire.ScanPage{
		Items: items, ItemCount: uint32(itemCount), DecodedBytes: uint32(len(items)), ResumeKey: next, Cost: c.getCost(prefixCount + itemCount/encodedObjectsPerCost),
	}
	return page, c.close()
}

// readVersion returns a page with the version of key that selector names, if there is one.
func (m *StateMachine) readVersion(key []byte, selector *wire.VersionSelector, buffer []byte) (*wire.ScanPage, error) {
	end := slices.Concat(key, []byte{0})
	reader, err := m.NewReader(storage.Span{Start: key, End: end}, storage.Span{Start: keys.History.GetBound(key), End: keys.History.GetBound(end)})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	records, page := &viewReader{Reader: reader}, &wire.ScanPage{Items: buffer[:0], Cost: scanBaseCost}
	history := records.openHistory(key)
	if value := history.FindVersion(selector); len(value) > 0 {
		page.Items = appendVersionEntry(page.Items, key, value, keys.GetVersion(value) == history.GetLatestVersion())
		page.ItemCount, page.DecodedBytes = 1, uint32(len(page.Items))
	}
	return page, records.err
}

// appendVersionEntry appends the fields of a zephyr.v1.VersionEntry.
func appendVersionEntry(buffer, storageKey, value []byte, isLatest bool) []byte {
	_, key := keys.Decode(storageKey)
	if buffer = keys.AppendObject(buffer, versionObjectField, key, value); isLatest {
		buffer = keys.AppendTrue(buffer, isLatestField)
	}
	if keys.DecodeVersionFields(value).IsDeleteMarker {
		buffer = keys.AppendTrue(buffer, isDeleteMarkerField)
	}
	return buffer
}
