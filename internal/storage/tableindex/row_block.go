package tableindex

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// A data block of Pebble's row format is:
//
//	entries, restart offsets (4 bytes each), restart count (4), compression (1), checksum (4)
//
// An entry is three varints (shared key bytes, other key bytes, value bytes), the other key bytes
// and the value. A key ends with a trailer whose first byte is its kind. The entry at a restart
// offset shares nothing, so the run of entries up to the next restart offset decodes by itself.
const (
	restartBytes      = 4
	restartOffsetMask = 1<<31 - 1
	keyTrailerBytes   = 8
	// obsoleteKindBit is set on entries that Pebble may hide, such as deletions in the last level.
	obsoleteKindBit = 64
)

var (
	errUnsupportedBlock = errors.New("a data block is damaged, compressed or of an unknown format")
	castagnoliTable     = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// visitRuns verifies a data block, given with its trailer, and calls visit with the bounds of each run.
func visitRuns(data []byte, visit func(start, end int) error) error {
	length := len(data) - block.TrailerLen
	if length < restartBytes || data[length] != byte(block.NoCompressionIndicator) ||
		block.ValidateChecksum(block.ChecksumTypeCRC32c, data, block.Handle{Length: uint64(length)}) != nil {
		return errUnsupportedBlock
	}
	restartCount := int(binary.LittleEndian.Uint32(data[length-restartBytes:]))
	entriesEnd := length - (restartCount+1)*restartBytes
	if entriesEnd < 0 {
		return errUnsupportedBlock
	}
	for index, start := 1, 0; start < entriesEnd; index++ {
		end := entriesEnd
		if index < restartCount {
			end = int(binary.LittleEndian.Uint32(data[entriesEnd+index*restartBytes:]) & restartOffsetMask)
		}
		if end <= start || end > entriesEnd {
			return errUnsupportedBlock
		}
		if err := visit(start, end); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// entryDecoder decodes the entries of runs in order.
type entryDecoder struct {
	// internalKey is the key of the current entry, with its trailer.
	internalKey []byte
	// value aliases the run. It is nil for a deletion.
	value []byte
}

func (d *entryDecoder) getKey() []byte { return d.internalKey[:len(d.internalKey)-keyTrailerBytes] }

// decodeEntry makes the first entry of run the current one, and returns the rest of run.
func (d *entryDecoder) decodeEntry(run []byte) ([]byte, error) {
	var lengths [3]uint64
	for index := range lengths {
		if len(run) > 0 && run[0] < 0x80 {
			lengths[index], run = uint64(run[0]), run[1:]
			continue
		}
		length, varintBytes := binary.Uvarint(run)
		if varintBytes <= 0 || length > restartOffsetMask {
			return nil, errUnsupportedBlock
		}
		lengths[index], run = length, run[varintBytes:]
	}
	sharedBytes, valueStart, valueEnd := lengths[0], lengths[1], lengths[1]+lengths[2]
	if sharedBytes > uint64(len(d.internalKey)) || sharedBytes+valueStart < keyTrailerBytes || valueEnd > uint64(len(run)) {
		return nil, errUnsupportedBlock
	}
	d.internalKey, d.value = append(d.internalKey[:sharedBytes], run[:valueStart]...), run[valueStart:valueEnd]

	switch kind := pebble.InternalKeyKind(d.internalKey[len(d.internalKey)-keyTrailerBytes] &^ obsoleteKindBit); {
	case kind == pebble.InternalKeyKindSet && len(d.value) > 0 && block.ValuePrefix(d.value[0]).IsInPlaceValue():
		d.value = d.value[1:]
	case kind == pebble.InternalKeyKindDelete:
		d.value = nil
	case kind != pebble.InternalKeyKindSetWithDelete:
		return nil, errUnsupportedBlock
	}
	return run[valueEnd:], nil
}
