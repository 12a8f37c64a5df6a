//go:build !amd64

package page

var hasVectorKernels = false

const noVectorKernels = "page: this architecture has no vector kernels"

func expandSegmentsVector(_, _ *byte, _ *segment, _ int) (index, length int) { panic(noVectorKernels) }

func concatenateTrimmedVector(_, _ *byte, _ []cell, _ int) { panic(noVectorKernels) }

func concatenateSelectedVector(_, _ *byte, _ []cell, _ positionMask) { panic(noVectorKernels) }

func packSymbolsVector(*byte, []byte, *alphabet) { panic(noVectorKernels) }

func countConformingRowsVector(*fixedEncoder, *byte, int, []cell) int { panic(noVectorKernels) }
