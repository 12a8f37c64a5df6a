package pebbleengine

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// maxCountedKeys is the largest span whose median is found by a scan.
	maxCountedKeys    = 2048
	maxBisectionSteps = 64
)

// EstimateSize implements storage.Engine.
func (e *Engine) EstimateSize(span storage.Span) (uint64, error) {
	size, err := e.db.EstimateDiskUsage(span.Start, span.End)
	if err != nil {
		return 0, fmt.Errorf("estimate size from key %s: %w", keys.Format(span.Start), convertError(err))
	}
	return size, nil
}

// Compact implements storage.Engine.
func (e *Engine) Compact(span storage.Span) error {
	defer e.pacer.suspend()()
	if err := e.Flush(storage.Urgent); err != nil {
		return err
	}
	if err := e.db.Compact(e.lifetime, span.Start, span.End, false); err != nil {
		return fmt.Errorf("compact from key %s: %w", keys.Format(span.Start), convertError(err))
	}
	return nil
}

// FindSplitKey implements storage.Engine.
func (e *Engine) FindSplitKey(span storage.Span) ([]byte, error) {
	reader, err := e.openView(nil)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var firstKeys [][]byte
	err = storage.VisitSpan(reader, span, func(key, _ []byte) bool {
		firstKeys = append(firstKeys, bytes.Clone(key))
		return len(firstKeys) <= maxCountedKeys
	})
	if err != nil || len(firstKeys) < 2 {
		return nil, err
	}
	// The median of the first keys is a lower bound of the median of all keys.
	median := firstKeys[len(firstKeys)/2]
	if len(firstKeys) <= maxCountedKeys {
		return median, nil
	}
	key, err := e.bisectSpan(reader.pebble.iterator, span.Start, span.End, median)
	return key, convertError(err)
}

// bisectSpan searches the keys in [low, end) for the one that halves the estimated size of
// [start, end). Both bounds move to existing keys, so gaps in the key space cost no steps. The
// iterator must be restricted to the span. Like the estimate, the search ignores the memtables.
func (e *Engine) bisectSpan(iterator *pebble.Iterator, start, end, low []byte) ([]byte, error) {
	totalBytes, err := e.EstimateSize(storage.Span{Start: start, End: end})
	if err != nil || !iterator.Last() {
		return low, errors.Join(err, iterator.Error())
	}
	high := bytes.Clone(iterator.Key())
	for step := 0; step < maxBisectionSteps && bytes.Compare(low, high) < 0; step++ {
		middle := computeMiddleKey(low, high)
		leftBytes, err := e.EstimateSize(storage.Span{Start: start, End: middle})
		if err != nil {
			return nil, err
		}
		switch {
		case leftBytes < totalBytes/2 && iterator.SeekGE(middle):
			low = bytes.Clone(iterator.Key())
		case leftBytes >= totalBytes/2 && iterator.SeekLT(middle):
			high = bytes.Clone(iterator.Key())
		default:
			return low, iterator.Error()
		}
	}
	return low, nil
}

// computeMiddleKey returns the mean of low and high, read as base-256 fractions.
func computeMiddleKey(low, high []byte) []byte {
	length := max(len(low), len(high)) + 1
	var sum big.Int
	for _, key := range [][]byte{low, high} {
		padded := make([]byte, length)
		copy(padded, key)
		sum.Add(&sum, new(big.Int).SetBytes(padded))
	}
	return sum.Rsh(&sum, 1).FillBytes(make([]byte, length))
}
