package page

import "golang.org/x/sys/cpu"

var hasVectorKernels = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

const vectorBytes = 64 //nolint:unused // The assembly uses it.

// vectorLanes is like lanes for a vector of eight words, each with eight codes.
type vectorLanes struct { //nolint:unused // The assembly uses it.
	// spreadIndexes starts each word at the byte of its first code, and gatherIndexes is its inverse.
	spreadIndexes, gatherIndexes [vectorBytes]byte
	// codeOffsets is the bit offset of each code in its word.
	codeOffsets, codeMasks [vectorBytes]byte
}

// vectorLanesByWidth is indexed by the width of a code in bits.
var vectorLanesByWidth = func() (table [binaryWidth]vectorLanes) { //nolint:unused // The assembly uses it.
	for width := 1; width < len(table); width++ {
		for i := range vectorBytes {
			table[width].spreadIndexes[i] = byte(i/wordBytes*width + i%wordBytes)
			table[width].gatherIndexes[i] = byte(i/width*wordBytes + i%width)
			table[width].codeOffsets[i] = byte(i % wordBytes * width)
			table[width].codeMasks[i] = byte(getMask(width))
		}
	}
	return table
}()

//go:noescape
func expandSegmentsVector(text, page *byte, segments *segment, row int) (index, length int)

//go:noescape
func concatenateTrimmedVector(text, arena *byte, cells []cell, trimmedLength int)

//go:noescape
func concatenateSelectedVector(text, arena *byte, cells []cell, positions positionMask)

//go:noescape
func packSymbolsVector(data *byte, text []byte, a *alphabet)

//go:noescape
func countConformingRowsVector(e *fixedEncoder, arena *byte, firstStart int, cells []cell) int
