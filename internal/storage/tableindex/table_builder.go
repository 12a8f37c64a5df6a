package tableindex

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// readAheadBytes is how much of a file a build reads at once.
const readAheadBytes = 256 << 10

var errUnsupportedTable = errors.New("the table has range deletions or several versions of a key, is empty or too large, or is not in the row format")

// tableBuilder indexes SST files, and keeps its buffers between them.
type tableBuilder struct {
	hashSeed uint64
	misses   *missLimiter
	arena    arena
	// window holds the bytes of the file from windowOffset on.
	window       []byte
	windowOffset uint64
	decoder      entryDecoder
	previousKey  []byte
	hashes       []uint64
	runs         []run
	// runEnds has, for each run, the index in hashes after its last key.
	runEnds          []int
	separators       []byte
	separatorOffsets []uint32
}

// buildTable reads all data blocks of file. yieldCPU may be nil.
func (b *tableBuilder) buildTable(file vfs.File, yieldCPU func()) (*table, error) {
	layout, err := readLayout(file)
	if err != nil {
		return nil, err
	}
	// In these two formats the value of a set has a prefix byte.
	isRowFormat := layout.Format == sstable.TableFormatPebblev3 || layout.Format == sstable.TableFormatPebblev4
	if !isRowFormat || layout.RangeDel.Length > 0 || layout.Footer.Offset > math.MaxUint32 {
		return nil, errUnsupportedTable
	}
	b.window, b.windowOffset, b.previousKey = b.window[:0], 0, b.previousKey[:0]
	b.hashes, b.runs, b.runEnds = b.hashes[:0], b.runs[:0], b.runEnds[:0]
	b.separators, b.separatorOffsets = b.separators[:0], append(b.separatorOffsets[:0], 0)
	for _, handle := range layout.Data {
		if yieldCPU != nil {
			yieldCPU()
		}
		data, err := b.readBlock(file, handle.Handle)
		if err == nil {
			err = visitRuns(data, func(start, end int) error { return b.addRun(data[start:end], uint32(handle.Offset)+uint32(start)) })
		}
		if err != nil {
			return nil, err
		}
	}

	if len(b.runs) == 0 {
		return nil, errUnsupportedTable
	}
	t := &table{
		slots: allocateArray[uint32](&b.arena, len(b.hashes)*4/3+1), runMask: 1<<bits.Len(uint(len(b.runs))) - 1,
		runs: cloneArray(&b.arena, b.runs), keysPerRun: len(b.hashes) / len(b.runs),
		separators: cloneArray(&b.arena, b.separators), separatorOffsets: cloneArray(&b.arena, b.separatorOffsets),
		file: &tableFile{File: file, descriptor: file.Fd(), misses: b.misses},
	}
	keyIndex := 0
	for runIndex, end := range b.runEnds {
		for ; keyIndex < end; keyIndex++ {
			t.insertKey(b.hashes[keyIndex], runIndex)
		}
	}
	return t, nil
}

// releaseTable requires that nothing reads t any more.
func (b *tableBuilder) releaseTable(t *table) {
	t.file.close()
	freeArray(&b.arena, t.slots)
	freeArray(&b.arena, t.runs)
	freeArray(&b.arena, t.separators)
	freeArray(&b.arena, t.separatorOffsets)
}

// readBlock returns the block with its trailer. It is valid until the next call.
func (b *tableBuilder) readBlock(file vfs.File, handle block.Handle) ([]byte, error) {
	length := handle.Length + block.TrailerLen
	if handle.Offset < b.windowOffset || handle.Offset+length > b.windowOffset+uint64(len(b.window)) {
		windowBytes := int(max(length, readAheadBytes))
		b.window = slices.Grow(b.window[:0], windowBytes)
		count, err := file.ReadAt(b.window[:windowBytes], int64(handle.Offset))
		if uint64(count) < length {
			return nil, err
		}
		b.window, b.windowOffset = b.window[:count], handle.Offset
	}
	return b.window[handle.Offset-b.windowOffset:][:length], nil
}

func (b *tableBuilder) addRun(data []byte, offset uint32) (err error) {
	b.runs = append(b.runs, run{offset: offset, length: uint32(len(data)), checksum: computeChecksum(data)})
	for len(data) > 0 {
		if data, err = b.decoder.decodeEntry(data); err != nil {
			return err
		}
		// Pebble keeps older versions only for its snapshots. A lookup could find the wrong one.
		key := b.decoder.getKey()
		if bytes.Compare(key, b.previousKey) <= 0 {
			return errUnsupportedTable
		}
		if len(b.separatorOffsets) <= (len(b.runs)+runsPerGroup-1)/runsPerGroup {
			b.addSeparator(key)
		}
		b.previousKey, b.hashes = append(b.previousKey[:0], key...), append(b.hashes, xxh3.HashSeed(key, b.hashSeed))
	}
	b.runEnds = append(b.runEnds, len(b.hashes))
	return nil
}

// addSeparator starts a group with the shortest prefix of its first key that exceeds previousKey.
func (b *tableBuilder) addSeparator(key []byte) {
	if len(b.hashes) > 0 {
		length := 0
		for length < len(b.previousKey) && key[length] == b.previousKey[length] {
			length++
		}
		b.separators = append(b.separators, key[:length+1]...)
	}
	b.separatorOffsets = append(b.separatorOffsets, uint32(len(b.separators)))
}

// borrowedFile keeps an sstable.Reader from closing its file.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func readLayout(file vfs.File) (*sstable.Layout, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, err
	}
	layout, err := reader.Layout()
	return layout, errors.Join(err, reader.Close())
}
