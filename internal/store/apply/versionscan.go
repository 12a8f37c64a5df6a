package apply

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// Field numbers of zephyr.v1.ListVersionsResponse and zephyr.v1.VersionEntry.
const (
	versionsField, versionPrefixesField                    = 1, 2
	versionObjectField, isLatestField, isDeleteMarkerField = 1, 2, 3
)

// versionScanner builds one page of versions from one view, so a key's object and its history are of the same state.
//
// It merges two keyspaces by their positions in keys.History, where an object has the position of its version. A
// version therefore keeps its position when it becomes noncurrent or is promoted between two pages. A view has one
// iterator at a time, so the scanner first collects the objects.
type versionScanner struct {
	scan    *wire.Scan
	records viewReader
	// objects are the items of keys.Objects that are not yet in the page. It has all whose positions are below limit.
	objects []versionItem
	limit   []byte
	// history is that of the key of the last item or head, without Records.
	history writeop.History

	items []byte
	// next is the lowest position that items does not cover.
	next                                         []byte
	itemCount, prefixCount, stepCount, readBytes int
	entry, summary                               []byte
}

// versionItem is a version of key, or the common prefix key if value is nil.
type versionItem struct{ position, key, value []byte }

// scanVersions answers a scan with wire.VersionScan, from the range that ends at rangeEnd.
func (m *StateMachine) scanVersions(scan *wire.Scan, rangeEnd, buffer []byte) (*wire.ScanPage, error) {
	if !bytes.HasPrefix(scan.StartKey, scan.Prefix) {
		return nil, fmt.Errorf("the start key %q of a scan of versions lacks its prefix %q", scan.StartKey, scan.Prefix)
	}
	owners := storage.Span{Start: scan.StartKey, End: storage.GetMinKey(keys.GetPrefixEnd(scan.Prefix), rangeEnd)}
	s := &versionScanner{scan: scan, items: buffer[:0], next: bytes.Clone(scan.Versions.StartKey)}
	if scan.Versions.Selector != nil {
		owners.End = slices.Concat(scan.StartKey, []byte{0})
	}
	reader, err := m.NewReader(owners, storage.Span{Start: keys.History.GetBound(owners.Start), End: keys.History.GetBound(owners.End)})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	s.records.Reader = reader
	s.history = writeop.History{
		Key: owners.Start, Current: s.records.GetRecord(owners.Start), Records: &s.records,
		Head: keys.DecodeHistoryHead(s.records.GetRecord(keys.AppendHistoryHeadKey(nil, owners.Start))),
	}
	if scan.Versions.Selector != nil {
		s.addSelectedVersion()
	} else if err = s.collectObjects(owners); err == nil {
		err = s.mergeHistory()
	}
	work := s.prefixCount + s.itemCount/encodedObjectsPerCost + (s.stepCount+len(s.objects))/skippedKeysPerCost
	return &wire.ScanPage{
		Items: s.items, ItemCount: uint32(s.itemCount), DecodedBytes: uint32(len(s.items)), ResumeKey: s.next,
		Cost: uint32(scanBaseCost + max(work, s.readBytes/readBytesPerCost)),
	}, cmp.Or(err, s.records.err)
}

func (s *versionScanner) addSelectedVersion() {
	if value := s.history.FindVersion(s.scan.Versions.Selector); len(value) > 0 {
		s.items, s.itemCount = s.appendEntry(s.items, s.history.Key, value), 1
	}
	s.next = nil
}

// collectObjects sets s.objects and s.limit. It takes two more than a page has: the first may precede the page, and
// the last shows that the page is not the end.
func (s *versionScanner) collectObjects(owners storage.Span) error {
	maxItems := getMaxItems(s.scan) + 2
	objects := s.records.view.NewIterator(owners, storage.IteratorOptions{ExpectedKeyCount: maxItems, MaxSkipCount: maxPageSteps})
	key, value := objects.Seek(owners.Start)
	for keptBytes, prefixCount := 0, 0; value != nil && len(s.objects) < maxItems && keptBytes < maxPageBytes && s.readBytes < maxPageReadBytes && prefixCount < maxPagePrefixes; {
		s.readBytes += len(value)
		if commonPrefix := findCommonPrefix(key, s.scan); commonPrefix != nil {
			s.objects = append(s.objects, versionItem{position: keys.History.GetBound(commonPrefix), key: bytes.Clone(commonPrefix)})
			keptBytes, prefixCount = keptBytes+len(commonPrefix), prefixCount+1
			key, value = objects.Seek(keys.GetPrefixEnd(commonPrefix))
			continue
		}
		value = s.summarize(value)
		owned := keys.AppendVersionKey(append(append(make([]byte, 0, 2*len(key)+len(value)+16), key...), value...), key, keys.GetVersion(value))
		if position := owned[len(key)+len(value):]; bytes.Compare(position, s.next) >= 0 {
			s.objects = append(s.objects, versionItem{position, owned[:len(key)], owned[len(key) : len(key)+len(value)]})
			keptBytes += len(key) + len(value)
		}
		key, value = objects.Next()
	}
	if key == nil {
		key = owners.End
	}
	s.limit, s.readBytes = keys.History.GetBound(key), s.readBytes/2 // The other half is for the history.
	return objects.Close()
}

// mergeHistory adds the items that fit, and sets s.next.
func (s *versionScanner) mergeHistory() error {
	span := storage.Span{Start: bytes.Clone(s.next), End: s.limit}
	records := s.records.view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: getMaxItems(s.scan), MaxSkipCount: maxPageSteps})
	key, value := records.Seek(span.Start)
	for {
		position := key
		if key == nil {
			position = s.limit
		}
		switch {
		case value != nil && bytes.Compare(key, s.next) < 0: // It is within a common prefix, or is another source record.
			s.stepCount += skippedKeysPerCost
			key, value = records.Seek(s.next)
		case len(s.objects) > 0 && bytes.Compare(s.objects[0].position, position) < 0:
			if !s.addObject(s.objects[0]) {
				return records.Close()
			}
			s.objects = s.objects[1:]
		case value == nil || s.stepCount >= maxPageSteps:
			s.next = bytes.Clone(storage.GetMaxKey(s.next, position))
			return records.Close()
		case !s.addRecord(key, value):
			return records.Close()
		default:
			key, value = records.Next()
		}
	}
}

// addObject returns false if the page is full.
func (s *versionScanner) addObject(object versionItem) bool {
	if object.value != nil {
		s.history.Key, s.history.Current = object.key, object.value
	} else if bytes.Compare(keys.History.GetBound(keys.GetPrefixEnd(object.key)), s.next) <= 0 {
		return true // A record of the history has already added this common prefix.
	}
	return s.addItem(object)
}

// addRecord handles a record of keys.History. It returns false if the page is full.
func (s *versionScanner) addRecord(position, value []byte) bool {
	key, suffix := keys.History.DecodeKey(position)
	if !bytes.Equal(key, s.history.Key) {
		s.history = writeop.History{Key: key}
	}
	s.readBytes += len(value)
	switch suffix[0] {
	case keys.HistoryHeadKind:
		s.history.Head, s.stepCount = keys.DecodeHistoryHead(value), s.stepCount+1
		return true
	case keys.HistorySourceKind:
		s.next, s.stepCount = keys.History.GetBound(append(key, 0)), s.stepCount+1
		return true
	}
	if commonPrefix := findCommonPrefix(key, s.scan); commonPrefix != nil {
		return s.addItem(versionItem{key: commonPrefix})
	}
	return s.addItem(versionItem{position, key, s.summarize(value)})
}

// addItem returns false if the page is full.
func (s *versionScanner) addItem(item versionItem) bool {
	if s.itemCount == getMaxItems(s.scan) || len(s.items) >= maxPageBytes || s.readBytes >= maxPageReadBytes || s.prefixCount == maxPagePrefixes {
		return false
	}
	s.itemCount++
	if item.value == nil {
		_, name := keys.Decode(item.key)
		s.items, s.prefixCount = appendBytesField(s.items, versionPrefixesField, name), s.prefixCount+1
		s.next = keys.History.GetBound(keys.GetPrefixEnd(item.key))
		return true
	}
	s.entry = s.appendEntry(s.entry[:0], item.key, item.value)
	s.items, s.next = appendBytesField(s.items, versionsField, s.entry), append(append(s.next[:0], item.position...), 0)
	return true
}

// appendEntry appends the fields of the zephyr.v1.VersionEntry for a version of s.history.
func (s *versionScanner) appendEntry(buffer, storageKey, value []byte) []byte {
	_, key := keys.Decode(storageKey)
	if buffer = keys.AppendObject(buffer, versionObjectField, key, value); keys.GetVersion(value) == s.history.GetLatestVersion() {
		buffer = keys.AppendTrue(buffer, isLatestField)
	}
	if keys.DecodeVersionFields(value).IsDeleteMarker {
		buffer = keys.AppendTrue(buffer, isDeleteMarkerField)
	}
	return buffer
}

// summarize returns the fields of value that the scan asks for. They are valid until the next call.
func (s *versionScanner) summarize(value []byte) []byte {
	if !s.scan.SummaryOnly {
		return value
	}
	s.summary = listing.AppendSummary(s.summary[:0], value)
	return s.summary
}
