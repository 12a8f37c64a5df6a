package apply

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Field numbers of zephyr.v1.ListGarbageResponse and zephyr.v1.GarbageEntry.
const (
	entriesField                              = 1
	bucketField, objectField, replacedAtField = 1, 2, 3
)

// garbagePage builds one page of the garbage queue.
type garbagePage struct {
	scan                 *wire.GarbageScan
	items                []byte
	entryCount, ackBytes int
	// recentCount counts the records that were left out for their age.
	recentCount int
	readBytes   int
	// entry and field are scratch memory.
	entry, field []byte
}

// scanGarbage is Scan for garbage records.
func (m *StateMachine) scanGarbage(scan *wire.Scan, rangeEnd, buffer []byte) (*wire.ScanPage, error) {
	span := storage.Span{Start: scan.Garbage.StartKey, End: storage.GetMinKey(scan.Garbage.EndKey, keys.Garbage.GetBound(rangeEnd))}
	view, err := m.engine.NewView(span)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	page, maxEntries := garbagePage{scan: scan.Garbage, items: buffer[:0]}, getMaxItems(scan)
	records := view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: maxEntries, MaxSkipCount: maxPageSteps})
	key, value := records.Seek(span.Start)
	for ; value != nil && page.entryCount < maxEntries && !page.isFull(); key, value = records.Next() {
		page.addRecord(key, value)
	}
	if key == nil {
		key = span.End
	}
	result := &wire.ScanPage{
		Items: page.items, ItemCount: uint32(page.entryCount), DecodedBytes: uint32(page.ackBytes), ResumeKey: bytes.Clone(key),
		Cost: uint32(scanBaseCost + max(page.entryCount/encodedObjectsPerCost+page.recentCount/skippedKeysPerCost, page.readBytes/readBytesPerCost)),
	}
	return result, records.Close()
}

func (p *garbagePage) isFull() bool {
	return len(p.items) >= maxPageBytes || p.ackBytes >= int(p.scan.MaxAckBytes) || p.recentCount >= maxPageSteps || p.readBytes >= maxPageReadBytes
}

func (p *garbagePage) addRecord(garbageKey, garbageValue []byte) {
	p.readBytes += len(garbageValue)
	value, replacedAt := keys.DecodeGarbageValue(garbageValue)
	if replacedAt.UnixNano() > p.scan.MaxReplacedUnixNanoseconds {
		p.recentCount++
		return
	}
	bucket, key := keys.Decode(keys.GetOwnerKey(garbageKey))
	p.field = append(appendBytesField(p.field[:0], keys.KeyField, key), value...)
	p.entry = appendBytesField(appendBytesField(p.entry[:0], bucketField, bucket), objectField, p.field)
	p.entry = keys.AppendTimestamp(p.entry, replacedAtField, replacedAt)
	p.items = appendBytesField(p.items, entriesField, p.entry)
	p.entryCount++
	p.ackBytes += keys.GetAckBytes(len(bucket) + len(key))
}

func appendBytesField(buffer []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), data)
}
