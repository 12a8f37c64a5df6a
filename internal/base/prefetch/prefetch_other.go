//go:build !amd64

package prefetch

import "unsafe"

func prefetchLines(unsafe.Pointer, uintptr) {}

func prefetchLinesExclusively(unsafe.Pointer, uintptr) {}
