package importer

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// indexSampleBytes is the mean distance between the samples of a [LocationIndex], which is about what a lookup decodes.
const indexSampleBytes = 8 << 10

// LocationIndex is a temporary file with the keys and locations of one bucket. It finds the buckets of a cluster that have
// one of those locations under the same key, as every restored copy does.
type LocationIndex struct {
	// merged has a single run, whose keys are results of appendIndexKey.
	merged *sortedRuns
}

// appendIndexKey appends an encoding that sorts by key, and then by location.
func appendIndexKey(buffer, key, location []byte) []byte {
	return append(keys.Garbage.AppendKeyPrefix(buffer, key), location...)
}

// NewLocationIndex returns the index of all that source adds, in any order. A key has no bucket. The caller must close the index.
func NewLocationIndex(directory string, source func(add func(key, location []byte) error) error) (*LocationIndex, error) {
	sorted := &sortedRuns{directory: directory, mergeWidth: defaultMergeWidth}
	defer sorted.close()
	var entry record
	var unsorted []byte
	err := source(func(key, location []byte) (err error) {
		if len(unsorted) >= maxUnsortedBytes {
			unsorted, err = unsorted[:0], sorted.addRun(unsorted)
		}
		entry.key = appendIndexKey(entry.key[:0], key, location)
		unsorted = entry.appendEncoding(unsorted)
		return err
	})
	if err == nil && len(unsorted) > 0 {
		err = sorted.addRun(unsorted)
	}
	if err != nil {
		return nil, err
	}
	merged := &sortedRuns{directory: directory, mergeWidth: defaultMergeWidth, sampleBytes: indexSampleBytes}
	if err := merged.writeRun(0, func(write func([]byte) error) error {
		return mergeRuns(slices.Concat(sorted.levels...), storage.AllKeys, write)
	}); err != nil {
		return nil, err
	}
	return &LocationIndex{merged}, nil
}

// Close deletes the temporary file.
func (x *LocationIndex) Close() { x.merged.close() }

// BucketSearch is the argument of [LocationIndex.FindBuckets].
type BucketSearch struct {
	Keyspace *keys.Keyspace
	// Spans have user keys, and are read concurrently.
	Spans         []storage.Span
	SkippedBucket string
	// RecordCount counts the records that have been read.
	RecordCount *atomic.Int64
}

// FindBuckets returns the sorted names of the buckets with a record whose key and location are in x. After each page it
// skips to the next key of x, so a bucket costs at most one page per range and one per key of x.
func (x *LocationIndex) FindBuckets(ctx context.Context, loader *Loader, search BucketSearch) ([]string, error) {
	var mutex sync.Mutex
	buckets := map[string]bool{}
	err := bulkjob.ForEach(ctx, search.Spans, maxConcurrentStreams, func(ctx context.Context, span storage.Span) error {
		s := &spanSearch{BucketSearch: search, index: runCursor{run: x.merged.levels[0][0]}, buckets: map[string]bool{}}
		err := s.searchSpan(ctx, loader, storage.Span{Start: search.Keyspace.GetBound(span.Start), End: search.Keyspace.GetBound(span.End)})
		mutex.Lock()
		defer mutex.Unlock()
		maps.Copy(buckets, s.buckets)
		return err
	})
	return slices.Sorted(maps.Keys(buckets)), err
}

// spanSearch is the part of a search that one goroutine executes.
type spanSearch struct {
	BucketSearch
	index   runCursor
	buckets map[string]bool
}

func (s *spanSearch) searchSpan(ctx context.Context, loader *Loader, span storage.Span) (err error) {
	var page *wire.ImportTarget
	for !span.IsEmpty() {
		if page, err = loader.readPage(ctx, span, page); err != nil {
			return err
		}
		for recordKey, value := range listRecords(page.ReadRecords) {
			if err := s.compareRecord(recordKey, value); err != nil {
				return err
			}
		}
		if span.Start = page.ReadEnd; bytes.Compare(page.ReadEnd, page.SpanEnd) < 0 { // ReadEnd is then the key of a record.
			next, err := s.findNextCandidate(keys.GetOwnerKey(page.ReadEnd))
			if err != nil {
				return err
			}
			span.Start = storage.GetMaxKey(span.Start, s.Keyspace.GetBound(next))
		}
	}
	return nil
}

func (s *spanSearch) needsBucket(bucket []byte) bool {
	return string(bucket) != s.SkippedBucket && !s.buckets[string(bucket)]
}

func (s *spanSearch) compareRecord(recordKey, value []byte) error {
	s.RecordCount.Add(1)
	bucket, key := keys.Decode(keys.GetOwnerKey(recordKey))
	location := keys.GetRecordLocation(recordKey, value)
	if len(location) == 0 || !s.needsBucket(bucket) {
		return nil
	}
	indexKey := appendIndexKey(nil, key, location)
	next, err := s.index.findNextKey(indexKey)
	if bytes.Equal(next, indexKey) {
		s.buckets[string(bucket)] = true
	}
	return err
}

// findNextCandidate returns the first user key from userKey on that may add a bucket.
func (s *spanSearch) findNextCandidate(userKey []byte) ([]byte, error) {
	bucket, key := keys.Decode(userKey)
	next, err := s.index.findNextKey(appendIndexKey(nil, key, nil))
	if next == nil || !s.needsBucket(bucket) {
		return importhistory.GetBucketSpan(userKey).End, err
	}
	key, _ = keys.Garbage.DecodeKey(next)
	return keys.Encode(string(bucket), string(key)), err
}
