package table

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/storage/blockio"
)

// A filter is a Bloom filter in which all bits of a key are in one cache line. The first line of each
// block is left to the frame's header. About 0.4% of the absent keys pass.
const (
	filterBitsPerKey = 12
	filterProbeCount = 7
	lineBytes        = blockio.LineBytes
	linesPerBlock    = blockBytes/lineBytes - 1
)

func hashKey(key []byte) uint64 { return xxh3.Hash(key) }

func countFilterBlocks(keyCount int) uint32 {
	const bitsPerBlock = linesPerBlock * lineBytes * 8
	return uint32((keyCount*filterBitsPerKey + bitsPerBlock - 1) / bitsPerBlock)
}

// locateFilterLine returns the block of a filter that has the bits of hash, and their offset in it.
func locateFilterLine(hash uint64, blockCount uint32) (block, offset uint32) {
	line, _ := bits.Mul64(hash, uint64(blockCount)*linesPerBlock)
	return uint32(line / linesPerBlock), uint32(line%linesPerBlock+1) * lineBytes
}

type filterLine [lineBytes]byte

// mixProbes returns 9 bits per probe, which do not follow from the high bits that select the line.
func mixProbes(hash uint64) uint64 { return (hash ^ hash>>32) * 0x9e3779b97f4a7c15 }

func (l *filterLine) addHash(hash uint64) {
	probes := mixProbes(hash)
	for range filterProbeCount {
		l[probes>>58] |= 1 << (probes >> 55 & 7)
		probes <<= 9
	}
}

func (l *filterLine) mayContain(hash uint64) bool {
	probes, allBits := mixProbes(hash), byte(1)
	for range filterProbeCount {
		allBits &= l[probes>>58] >> (probes >> 55 & 7)
		probes <<= 9
	}
	return allBits != 0
}
