package lsm

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/fields"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

const (
	manifestFormat    = 1
	recordHeaderBytes = 12
)

// appendRecord appends the change from previous to next, and returns the record's checksum. seed is
// the checksum of the preceding record.
func appendRecord(buffer []byte, seed uint64, previous, next tree, nextFileNumber uint64) (_ []byte, checksum uint64) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, recordHeaderBytes)...)
	buffer = protowire.AppendVarint(protowire.AppendVarint(buffer, manifestFormat), nextFileNumber)
	removed, added := previous.listMissing(next), next.listMissing(previous)
	buffer = protowire.AppendVarint(buffer, uint64(len(removed)))
	for _, e := range removed {
		buffer = protowire.AppendBytes(protowire.AppendVarint(buffer, uint64(e.runID)), e.Start)
	}
	buffer = protowire.AppendVarint(buffer, uint64(len(added)))
	for _, e := range added {
		bounds := e.Span
		if e.isWhole {
			bounds = storage.Span{}
		}
		buffer = protowire.AppendVarint(buffer, uint64(e.runID))
		buffer = e.file.Append(protowire.AppendBytes(protowire.AppendBytes(buffer, bounds.Start), bounds.End))
	}
	binary.BigEndian.PutUint32(buffer[start+8:], uint32(len(buffer)-start-recordHeaderBytes))
	checksum = xxh3.HashSeed(buffer[start+8:], seed)
	binary.BigEndian.PutUint64(buffer[start:], checksum)
	return buffer, checksum
}

// manifestContent is the result of replaying records.
type manifestContent struct {
	extents        map[extentName]storedExtent
	nextFileNumber uint64
	// checksum is that of the last record, and snapshotBytes is the size of the first.
	checksum      uint64
	snapshotBytes int64
}

type extentName struct {
	runID runID
	start string
}

type storedExtent struct {
	span     storage.Span
	isWhole  bool
	metadata table.Metadata
}

// replayRecords requires that data consists of whole, valid records.
func replayRecords(data []byte, seed uint64) (*manifestContent, error) {
	content := &manifestContent{extents: map[extentName]storedExtent{}, checksum: seed}
	for offset := 0; offset == 0 || offset < len(data); {
		rest := data[offset:]
		if len(rest) < recordHeaderBytes || int(binary.BigEndian.Uint32(rest[8:])) > len(rest)-recordHeaderBytes {
			return nil, fmt.Errorf("the record at offset %d exceeds the manifest's %d bytes", offset, len(data))
		}
		record := rest[:recordHeaderBytes+int(binary.BigEndian.Uint32(rest[8:]))]
		if content.checksum = xxh3.HashSeed(record[8:], content.checksum); content.checksum != binary.BigEndian.Uint64(record) {
			return nil, fmt.Errorf("the record at offset %d has a wrong checksum", offset)
		}
		if err := content.applyRecord(&fields.Reader{Remaining: record[recordHeaderBytes:]}); err != nil {
			return nil, fmt.Errorf("the record at offset %d: %w", offset, err)
		}
		if offset == 0 {
			content.snapshotBytes = int64(len(record))
		}
		offset += len(record)
	}
	return content, nil
}

func (c *manifestContent) applyRecord(r *fields.Reader) error {
	if format := r.ReadVarint(); format != manifestFormat {
		return fmt.Errorf("the format is %d, expected %d", format, manifestFormat)
	}
	c.nextFileNumber = r.ReadVarint()
	for count := r.ReadVarint(); count > 0 && r.Err == nil; count-- {
		delete(c.extents, extentName{runID(r.ReadVarint()), string(r.CopyBytes())})
	}
	for count := r.ReadVarint(); count > 0 && r.Err == nil; count-- {
		id, e := runID(r.ReadVarint()), storedExtent{span: storage.Span{Start: r.CopyBytes(), End: r.CopyBytes()}}
		if r.Err == nil {
			e.metadata, r.Remaining, r.Err = table.DecodeMetadata(r.Remaining)
		}
		if e.isWhole = len(e.span.End) == 0; e.isWhole {
			e.span = getFileSpan(&e.metadata)
		}
		c.extents[extentName{id, string(e.span.Start)}] = e
	}
	return r.Err
}

// buildTree calls openFile once for each file.
func (c *manifestContent) buildTree(openFile func(table.Metadata) *file) (t tree) {
	files, extentsByRun := map[uint64]*file{}, map[runID][]*extent{}
	for name, e := range c.extents {
		if files[e.metadata.Number] == nil {
			files[e.metadata.Number] = openFile(e.metadata)
		}
		added := newExtent(files[e.metadata.Number], e.span)
		added.isWhole, extentsByRun[name.runID] = e.isWhole, append(extentsByRun[name.runID], added)
	}
	for _, id := range slices.Sorted(maps.Keys(extentsByRun)) {
		t = t.addExtents(id, extentsByRun[id]...)
	}
	return t
}
