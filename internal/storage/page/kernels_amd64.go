package page

import "golang.org/x/sys/cpu"

// AMD CPUs before Zen 3 take hundreds of cycles for PDEP and PEXT. They are the only ones with BMI2 that lack ERMS.
var hasVectorKernels = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasERMS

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
