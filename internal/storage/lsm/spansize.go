package lsm

import (
	"bytes"

	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	// maxCountedKeys is the largest span whose median is found by a scan.
	maxCountedKeys    = 2048
	maxBisectionSteps = 32
)

// EstimateSize implements storage.Engine.
func (e *Engine) EstimateSize(span storage.Span) (uint64, error) {
	v := e.versions.pin()
	defer e.versions.unpin(v)
	return uint64(measureSpan(v.tree, span, e.getExtentSize)), nil
}

// FindSplitKey implements storage.Engine.
func (e *Engine) FindSplitKey(span storage.Span) ([]byte, error) {
	v := e.openView(span)
	defer v.Close()
	firstKeys, err := v.listKeys(span, maxCountedKeys+1)
	if err != nil || len(firstKeys) < 2 {
		return nil, err
	}
	// The median of the first keys is a lower bound of the median of all keys.
	median := firstKeys[len(firstKeys)/2]
	if len(firstKeys) <= maxCountedKeys {
		return median, nil
	}
	middle, err := e.bisectSpan(v.version.tree, span)
	if err != nil {
		return nil, err
	}
	following, err := v.listKeys(storage.Span{Start: storage.GetMaxKey(middle, median), End: span.End}, 1)
	if len(following) == 0 {
		return median, err
	}
	return following[0], err
}

func (v *view) listKeys(span storage.Span, maxCount int) (keys [][]byte, err error) {
	err = storage.VisitSpan(v, span, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < maxCount
	})
	return keys, err
}

// bisectSpan returns a key, which need not exist, that halves the size of span in t.
func (e *Engine) bisectSpan(t tree, span storage.Span) ([]byte, error) {
	halfBytes, candidates := measureSpan(t, span, e.getExtentSize)/2, span
	for range maxBisectionSteps {
		middle, err := e.findInnerKey(t, candidates)
		if err != nil || bytes.Compare(middle, candidates.Start) <= 0 || !candidates.Contains(middle) {
			return candidates.Start, err
		}
		if measureSpan(t, storage.Span{Start: span.Start, End: middle}, e.getExtentSize) <= halfBytes {
			candidates.Start = middle
		} else {
			candidates.End = middle
		}
	}
	return candidates.Start, nil
}

// findInnerKey returns a key near the middle of the run that is largest in span, or nil.
func (e *Engine) findInnerKey(t tree, span storage.Span) ([]byte, error) {
	var extents []*extent
	var largestBytes int64
	for index, r := range t {
		if size := measureSpan(t[index:index+1], span, e.getExtentSize); size > largestBytes {
			extents, largestBytes = r.selectExtents(span), size
		}
	}
	if len(extents) == 0 {
		return nil, nil
	}
	middle := extents[len(extents)/2]
	if len(extents) > 1 {
		return middle.Start, nil
	}
	start, err := middle.file.EstimateOffset(middle.Intersect(span).Start)
	if err != nil {
		return nil, e.damage.convertReadError(middle, err)
	}
	key, err := middle.file.FindKeyAtOffset(start + e.getExtentSize(middle, middle.Intersect(span))/2)
	if err != nil {
		return nil, e.damage.convertReadError(middle, err)
	}
	return key, nil
}
