package importer

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// A batch ends at either size. The bounds of its buckets must fit in a frame.
const maxBatchRecordBytes, maxBatchBoundBytes = 1 << 20, 64 << 10

// bucketCheck compares one span of the sorted input with the cluster, in batches. It fails if a key is
// repeated, or if a bucket of the input holds a version history or an object that the input does not, unless the import was interrupted.
type bucketCheck struct {
	loader   *Loader
	inputs   []Input
	progress progress
	// span starts at a key of the input. It ends at another, unless isLast is set.
	span            storage.Span
	isFirst, isLast bool

	// incompleteSpans covers the batches with a missing object, which have incompleteCount objects.
	incompleteSpans                []storage.Span
	existingCount, incompleteCount int64
	// changedCount objects of the input were loaded, and have been deleted or replaced since.
	changedCount int64
	// hasObjects is set if the buckets are not empty.
	hasObjects bool
	// bucketHashes has the result of importhistory.HashBucket for each bucket, in key order.
	bucketHashes []uint64

	// gapEnd is the first existing key from the start of the check to the end of the range there, or else
	// keys.UserEnd.
	gapEnd []byte

	// The batch has encoded records, and the start and end of each of their buckets. A batch answers
	// for the keys up to the first record of the next one.
	records     []byte
	recordCount int64
	bounds      [][]byte
	boundBytes  int
	previous    record
	target      *wire.ImportTarget
}

func (c *bucketCheck) run(ctx context.Context, sorted *sortedRuns, count *atomic.Int64) error {
	if !c.isFirst {
		c.startBatch(c.span.Start)
	}
	err := sorted.visitSpan(c.span, func(next *record) error {
		if bytes.Equal(next.key, c.previous.key) {
			return fmt.Errorf("%s: %s is also in %s", next.format(c.inputs), keys.Format(next.key), c.previous.format(c.inputs))
		}
		if hash := importhistory.HashBucket(next.key); len(c.bucketHashes) == 0 || c.bucketHashes[len(c.bucketHashes)-1] != hash {
			c.bucketHashes = append(c.bucketHashes, hash)
		}
		c.previous.origin, c.previous.key = next.origin, append(c.previous.key[:0], next.key...)
		if len(c.records) >= maxBatchRecordBytes || c.boundBytes >= maxBatchBoundBytes {
			boundary := bytes.Clone(next.key)
			c.endBatchAt(boundary)
			if err := c.checkBatch(ctx, count); err != nil {
				return err
			}
			c.startBatch(boundary)
		}
		if c.addBucket(next.key); c.progress.loaded.Contains(next.key) {
			c.changedCount++ // until the object is found
		}
		c.records, c.recordCount = next.appendEncoding(c.records), c.recordCount+1
		return nil
	})
	if err != nil {
		return err
	}
	if !c.isLast {
		c.endBatchAt(c.span.End)
	}
	err = c.checkBatch(ctx, count)
	c.records, c.bounds = nil, nil
	return err
}

func (c *bucketCheck) startBatch(key []byte) {
	c.records, c.recordCount, c.bounds, c.boundBytes = c.records[:0], 0, [][]byte{key, importhistory.GetBucketSpan(key).End}, 0
}

// addBucket extends the bounds to the end of the bucket of key.
func (c *bucketCheck) addBucket(key []byte) {
	if len(c.bounds) == 0 || bytes.Compare(key, c.bounds[len(c.bounds)-1]) >= 0 {
		span := importhistory.GetBucketSpan(key)
		c.bounds, c.boundBytes = append(c.bounds, span.Start, span.End), c.boundBytes+len(span.Start)+len(span.End)
	}
}

func (c *bucketCheck) endBatchAt(key []byte) {
	c.addBucket(key)
	c.bounds[len(c.bounds)-1] = key
}

func (c *bucketCheck) checkBatch(ctx context.Context, count *atomic.Int64) error {
	span := storage.Span{Start: c.bounds[0], End: c.bounds[len(c.bounds)-1]}
	previousExistingCount, unmatched, resumeKey := c.existingCount, c.records, span.Start
	var historyBounds [][]byte
	for _, bound := range c.bounds {
		historyBounds = append(historyBounds, keys.History.GetBound(bound))
	}
	err := c.loader.retry(ctx, &resumeKey, func() (err error) {
		for len(c.bounds) > 0 {
			resumeKey = c.bounds[0]
			if c.target, err = c.loader.prepareImport(ctx, &wire.PrepareImport{Key: resumeKey, ReadBounds: c.bounds}, c.target); err != nil {
				return err
			}
			c.recordGapEnd()
			for key, value := range listRecords(c.target.ReadRecords) {
				var isMatch bool
				unmatched, isMatch = consumeMatch(unmatched, key, value)
				if err := c.countObject(key, isMatch); err != nil {
					return err
				}
			}
			c.bounds = trimBounds(c.bounds, c.target.ReadEnd)
		}
		return nil
	})
	if count.Add(c.recordCount); c.existingCount-previousExistingCount < c.recordCount {
		c.addIncompleteSpan(span)
	}
	if err != nil || c.progress.isInterrupted || clusterversion.GetRangeVersion(c.target.Range) < clusterversion.V5 {
		return err
	}
	return c.checkNoHistory(ctx, historyBounds)
}

// checkNoHistory returns an error if the spans of bounds, which are in keys.History, have a record.
func (c *bucketCheck) checkNoHistory(ctx context.Context, bounds [][]byte) error {
	var target *wire.ImportTarget
	resumeKey := bounds[0]
	return c.loader.retry(ctx, &resumeKey, func() (err error) {
		for len(bounds) > 0 {
			resumeKey = bounds[0]
			if target, err = c.loader.prepareImport(ctx, &wire.PrepareImport{Key: resumeKey, ReadBounds: bounds}, target); err != nil {
				return err
			}
			for key := range listRecords(target.ReadRecords) {
				return c.countObject(keys.GetOwnerKey(key), false)
			}
			bounds = trimBounds(bounds, target.ReadEnd)
		}
		return nil
	})
}

// countObject records an existing object. isMatch means that it equals one of the input.
func (c *bucketCheck) countObject(key []byte, isMatch bool) error {
	switch c.hasObjects = true; {
	case isMatch:
		if c.existingCount++; c.progress.loaded.Contains(key) {
			c.changedCount--
		}
	case !c.progress.isInterrupted:
		bucket, _ := keys.Decode(key)
		err := fmt.Errorf("bucket %s is not empty: %s is not from this import, and nothing was changed", bucket, keys.Format(key))
		if len(c.progress.loaded) > 0 {
			return fmt.Errorf("%w; an earlier run has loaded all of this input", err)
		}
		return err
	}
	return nil
}

func (c *bucketCheck) recordGapEnd() {
	if c.gapEnd != nil {
		return
	}
	if c.gapEnd = c.target.GapEnd; bytes.Equal(c.gapEnd, c.target.SpanEnd) {
		c.gapEnd = []byte(keys.UserEnd)
	}
}

func (c *bucketCheck) addIncompleteSpan(span storage.Span) {
	c.incompleteCount += c.recordCount
	if last := len(c.incompleteSpans) - 1; last >= 0 && bytes.Equal(c.incompleteSpans[last].End, span.Start) {
		c.incompleteSpans[last].End = span.End
	} else {
		c.incompleteSpans = append(c.incompleteSpans, span)
	}
}

// trimBounds removes the keys below start from the spans of bounds.
func trimBounds(bounds [][]byte, start []byte) [][]byte {
	for len(bounds) > 0 && bytes.Compare(bounds[1], start) <= 0 {
		bounds = bounds[2:]
	}
	if len(bounds) > 0 {
		bounds[0] = storage.GetMaxKey(bounds[0], start)
	}
	return bounds
}

// consumeMatch returns the encoded records after key, and whether one of records is stored as key and value.
func consumeMatch(records, key, value []byte) (rest []byte, isMatch bool) {
	var candidate record
	for len(records) > 0 && bytes.Compare(getEncodedKey(records), key) <= 0 {
		size := getEncodedSize(records)
		candidate.decode(records[:size])
		records = records[size:]
	}
	return records, bytes.Equal(candidate.key, key) && isSameObject(&candidate, value)
}

// isSameObject compares r with a stored value.
func isSameObject(r *record, value []byte) bool {
	modifiedAt, body := keys.SplitValue(value)
	return bytes.Equal(body, r.body) && (r.modifiedAt == noModifiedAt || r.modifiedAt == modifiedAt)
}
