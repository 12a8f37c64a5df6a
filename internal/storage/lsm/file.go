package lsm

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// pageBytes is the resolution of size estimates.
const pageBytes = 4 << 10

// file is an immutable file that extents share.
type file struct {
	*table.File
	// span is the smallest one with all records.
	span      storage.Span
	isDamaged atomic.Bool
	// sequence is at least that of the file's newest record, or 0 if the file is older than the engine's opening.
	sequence uint64
	// extentCount counts the file's extents in the current tree. The versions with numbers in
	// [addedAt, removedAt) have any. The mutex of the versionSet guards all three.
	extentCount        int
	addedAt, removedAt uint64
	// preloadedStageCount belongs to the preloader.
	preloadedStageCount int
}

func newFile(f *table.File) *file { return &file{File: f, span: getFileSpan(&f.Metadata)} }

func getFileSpan(metadata *table.Metadata) storage.Span {
	return storage.Span{Start: metadata.FirstKey, End: slices.Concat(metadata.LastKey, []byte{0})}
}

func newWholeExtent(f *file) *extent {
	e := newExtent(f, f.span)
	e.isWhole = true
	return e
}

// estimateSize returns about how many bytes e has in span, which overlaps it. A page counts only for
// the span that has its last key, so the sizes of adjacent spans add up. It may read the file's index.
func estimateSize(e *extent, span storage.Span) (int64, error) {
	if bytes.Compare(e.Start, span.Start) < 0 || bytes.Compare(span.End, e.End) < 0 {
		return e.file.estimateSize(e.Intersect(span))
	}
	if e.isWhole {
		return e.file.GetSize(), nil
	}
	if size := e.measuredBytes.Load(); size != 0 {
		return size, nil
	}
	size, err := e.file.estimateSize(e.Span)
	if err == nil {
		e.measuredBytes.Store(max(size, 1))
	}
	return size, err
}

// estimateMaxSize counts every page that may have a record of e, or all pages if the index cannot be read.
func estimateMaxSize(e *extent) int64 {
	start, startErr := e.file.EstimateOffset(e.Start)
	end, endErr := e.file.EstimateEndOffset(e.End)
	if startErr != nil || endErr != nil {
		return e.file.GetDataSize()
	}
	return end - start
}

func (f *file) estimateSize(span storage.Span) (int64, error) {
	start, end, err := f.estimateOffsets(span)
	return end - start, err
}

func (f *file) estimateOffsets(span storage.Span) (start, end int64, err error) {
	if start, err = f.EstimateOffset(span.Start); err != nil {
		return 0, 0, err
	}
	end, err = f.EstimateOffset(span.End)
	return start, end, err
}
