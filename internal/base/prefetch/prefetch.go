// Package prefetch starts loading memory into the CPU's cache, without waiting for it.
//
// A load that misses the caches takes hundreds of nanoseconds, but dozens can be in flight together.
// So code that handles a batch first prefetches what all its items need. A prefetch has no effect
// but on timing: it never faults and is no data race. It does nothing except on amd64.
package prefetch

import "unsafe"

// ForRead prefetches *object.
func ForRead[T any](object *T) { prefetchLines(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// ForWrite prefetches *object, and takes it out of the caches of other CPUs.
func ForWrite[T any](object *T) {
	prefetchLinesExclusively(unsafe.Pointer(object), unsafe.Sizeof(*object))
}

// BytesForRead is like ForRead for the byteCount bytes from the start of object.
func BytesForRead[T any](object *T, byteCount int) {
	prefetchLines(unsafe.Pointer(object), uintptr(byteCount))
}

// BytesForWrite is like ForWrite for the byteCount bytes from the start of object.
func BytesForWrite[T any](object *T, byteCount int) {
	prefetchLinesExclusively(unsafe.Pointer(object), uintptr(byteCount))
}
