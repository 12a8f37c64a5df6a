package table

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/storage/blockio"
)

const (
	blockBytes = blockio.BlockBytes
	// headerBytes is the checksum and the length word of a frame.
	headerBytes = 8
	// MaxPageBytes is the size of the largest page that takes one block.
	MaxPageBytes = blockBytes - headerBytes
	// deletionFlag is set in the length word of a page that has a deletion.
	deletionFlag = 1 << 31
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// frame is a header, a payload and zeros, in whole blocks. A file is a sequence of frames.
type frame []byte

// extent is the blocks of a frame.
type extent struct{ start, count uint32 }

func countBlocks(payloadBytes int) uint32 {
	return uint32((headerBytes + payloadBytes + blockBytes - 1) / blockBytes)
}

// seal pads a frame that ends with its payload, and fills in its header.
func (f frame) seal(id ID, block, flags uint32) frame {
	length, size := len(f), int(countBlocks(len(f)-headerBytes))*blockBytes
	f = slices.Grow(f, size-length)[:size]
	clear(f[length:])
	binary.LittleEndian.PutUint32(f[4:], uint32(length-headerBytes)|flags)
	binary.LittleEndian.PutUint32(f, f.computeChecksum(id, block))
	return f
}

// computeChecksum starts from a hash of the frame's location, so a frame is valid nowhere else.
func (f frame) computeChecksum(id ID, block uint32) uint32 {
	var location [20]byte
	binary.LittleEndian.PutUint64(location[:], id.Number)
	binary.LittleEndian.PutUint64(location[8:], id.Salt)
	binary.LittleEndian.PutUint32(location[16:], block)
	return crc32.Update(uint32(xxh3.Hash(location[:])), castagnoli, f[4:])
}

func (f frame) isValid(id ID, block uint32) bool {
	return int(f.getBlockCount())*blockBytes == len(f) && binary.LittleEndian.Uint32(f) == f.computeChecksum(id, block)
}

func (f frame) getPayloadBytes() int { return int(binary.LittleEndian.Uint32(f[4:]) &^ deletionFlag) }

// getBlockCount needs only the header.
func (f frame) getBlockCount() uint32 { return countBlocks(f.getPayloadBytes()) }

func (f frame) getPayload() []byte { return f[headerBytes:][:f.getPayloadBytes()] }

func (f frame) hasDeletions() bool { return binary.LittleEndian.Uint32(f[4:])&deletionFlag != 0 }
