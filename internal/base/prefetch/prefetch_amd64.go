package prefetch

import "unsafe"

//go:noescape
func prefetchLines(start unsafe.Pointer, byteCount uintptr)

//go:noescape
func prefetchLinesExclusively(start unsafe.Pointer, byteCount uintptr)
