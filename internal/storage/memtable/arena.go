package memtable

import (
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/storage"
)

// An arena holds three kinds of objects, which refer to each other by offset. No object has offset 0.
//
//	record:   offset of the newest version (4 bytes), key length (4), key
//	version:  offset of the previous version or 0 (4), value length or deletionLength (4), value
//	node:     see tree.go
//
// Objects are only appended, so a version with a higher offset is newer.
const (
	headerBytes       = 8
	wordBytes         = 4
	deletionLength    = math.MaxUint32
	typicalKeyBytes   = 64
	typicalValueBytes = 160
)

type arena struct {
	bytes     []byte
	usedBytes uint32
}

// allocate returns the offset of size bytes with arbitrary content. alignment is a power of two.
func (a *arena) allocate(size int, alignment uint32) uint32 {
	offset := (a.usedBytes + alignment - 1) &^ (alignment - 1)
	a.usedBytes = offset + uint32(size)
	return offset
}

func (a *arena) getWord(offset uint32) *uint32 { return (*uint32)(unsafe.Pointer(&a.bytes[offset])) }

// prefetchRecord loads the header of record and a key of typical length.
func (a *arena) prefetchRecord(record uint32) {
	prefetch.BytesForRead(&a.bytes[record], headerBytes+typicalKeyBytes)
}

// prefetchRecordAndVersion also loads the record's first version, which follows it.
func (a *arena) prefetchRecordAndVersion(record uint32) {
	prefetch.BytesForRead(&a.bytes[record], 2*headerBytes+typicalKeyBytes+typicalValueBytes)
}

// addObject appends a record or a version.
func (a *arena) addObject(link, length uint32, data []byte) uint32 {
	offset := a.allocate(headerBytes+len(data), wordBytes)
	*a.getWord(offset), *a.getWord(offset + wordBytes) = link, length
	copy(a.bytes[offset+headerBytes:a.usedBytes], data)
	return offset
}

func (a *arena) addRecord(key []byte) uint32 { return a.addObject(0, uint32(len(key)), key) }

// addVersion makes write the newest version of record.
func (a *arena) addVersion(record uint32, write *storage.Write) {
	length, value := uint32(len(write.Value)), write.Value
	if write.IsDelete {
		length, value = deletionLength, nil
	}
	atomic.StoreUint32(a.getWord(record), a.addObject(a.getLink(record), length, value))
}

// getLink returns the newest version of a record, or the predecessor of a version.
func (a *arena) getLink(offset uint32) uint32 { return atomic.LoadUint32(a.getWord(offset)) }

// getData returns the key of a record, or the value of a version, which is nil for a deletion.
func (a *arena) getData(offset uint32) []byte {
	length := *a.getWord(offset + wordBytes)
	if length == deletionLength {
		return nil
	}
	return a.bytes[offset+headerBytes:][:length:length]
}
