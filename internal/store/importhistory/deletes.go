package importhistory

import (
	"bytes"
	"math"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// maxDeleteBytes holds about 1,000 deleted keys of 40 bytes.
const maxDeleteBytes = maxBytes / 2

// AddDeletes returns history after clients have deleted deletedKeys, or history itself if that changes nothing.
func AddDeletes(history *wire.ImportHistory, deletedKeys [][]byte) *wire.ImportHistory {
	added := listDeleteRecords(history, deletedKeys, false)
	marker := history.GetRestore()
	if marker.GetHasNoDeletes() {
		marker = marker.CloneVT()
		marker.HasNoDeletes = false
	} else if len(added) == 0 {
		return history
	}
	return Merge(history, &wire.ImportHistory{Spans: added, Restore: marker})
}

// AddPartialDeletes is AddDeletes for keys that have got a delete marker or lost an attachment.
func AddPartialDeletes(history *wire.ImportHistory, deletedKeys [][]byte) *wire.ImportHistory {
	if added := listDeleteRecords(history, deletedKeys, true); len(added) > 0 {
		return Merge(history, &wire.ImportHistory{Spans: added})
	}
	return history
}

func listDeleteRecords(history *wire.ImportHistory, deletedKeys [][]byte, arePartial bool) (records []*wire.LoadedSpan) {
	for _, open := range history.GetSpans() {
		if open.Kind != Open || arePartial && !open.Run.RecordsAllDeletes {
			continue
		}
		for _, key := range deletedKeys {
			if getSpan(open).Contains(key) && mayHaveBucket(open.BucketFilter, key) && !isExcluded(history, open.Run, key) {
				records = append(records, NewSpan(open.Run, Deleted, storage.Span{Start: bytes.Clone(key), End: slices.Concat(key, []byte{0})}))
			}
		}
	}
	return records
}

// FindRefusal returns why history keeps run from writing key, if it does.
func FindRefusal(history *wire.ImportHistory, run *wire.ImportRun, key []byte) wire.ImportRefusal {
	var isOpen, isBlocked bool
	for _, record := range history.GetSpans() {
		switch {
		case !appliesToRun(record, run) || !getSpan(record).Contains(key):
		case record.Kind == Open:
			isOpen = true
		case record.Kind == Blocked:
			isBlocked = true
		default:
			return wire.ImportRefusal_IMPORT_REFUSAL_EXCLUDED
		}
	}
	switch {
	case !isOpen || IsFenced(history, run):
		return wire.ImportRefusal_IMPORT_REFUSAL_NOT_OPEN
	case isBlocked:
		return wire.ImportRefusal_IMPORT_REFUSAL_BLOCKED
	}
	return wire.ImportRefusal_IMPORT_REFUSAL_UNSPECIFIED
}

// isExcluded reports whether history already keeps run from creating key. It searches backward, because the
// blocked spans of a run follow its deleted keys, and get most deletes once the run is abandoned.
func isExcluded(history *wire.ImportHistory, run *wire.ImportRun, key []byte) bool {
	for _, record := range slices.Backward(history.Spans) {
		if record.Kind != Open && getSpan(record).Contains(key) && appliesToRun(record, run) {
			return true
		}
	}
	return false
}

// removeCoveredSpans returns the spans that still matter beside the loaded ones. spans is the result of joinSpans.
func removeCoveredSpans(spans []*wire.LoadedSpan) (remaining []*wire.LoadedSpan) {
	histories := []*wire.ImportHistory{{Spans: spans}}
	var loaded SpanSet
	for index, record := range spans {
		if record.Kind != Loaded && (index == 0 || compareGroups(spans[index-1], record) != 0) {
			loaded = ListSpans(record.Run, histories, Loaded)
		}
		if record.Kind == Loaded || !loaded.Covers(getSpan(record)) {
			remaining = append(remaining, record)
		}
	}
	return remaining
}

func isDeleteRecord(record *wire.LoadedSpan) bool {
	return record.Kind == Deleted || record.Kind == Blocked
}

// limitLargestInputs takes what the records of deletes have beyond maxDeleteBytes from the inputs with the most, so that
// an abandoned import does not block a later one.
func limitLargestInputs(spans []*wire.LoadedSpan) []*wire.LoadedSpan {
	if !slices.ContainsFunc(spans, func(record *wire.LoadedSpan) bool { return record.Run.LimitsDeletesByInput }) {
		return spans
	}
	for previousBytes := math.MaxInt; ; {
		totalBytes, byteCounts, largestInput := 0, map[string]int{}, ""
		for _, record := range spans {
			if inputID := string(record.Run.InputId); isDeleteRecord(record) {
				totalBytes += record.SizeVT()
				if byteCounts[inputID] += record.SizeVT(); byteCounts[inputID] > byteCounts[largestInput] {
					largestInput = inputID
				}
			}
		}
		if totalBytes <= maxDeleteBytes || totalBytes >= previousBytes {
			return spans
		}
		isLargest := func(record *wire.LoadedSpan) bool { return string(record.Run.InputId) == largestInput }
		own := slices.DeleteFunc(slices.Clone(spans), func(record *wire.LoadedSpan) bool { return !isLargest(record) })
		own = limitDeletes(own, byteCounts[largestInput]-(totalBytes-maxDeleteBytes))
		spans, previousBytes = joinSpans(append(slices.DeleteFunc(spans, isLargest), own...)), totalBytes
	}
}

// limitDeletes makes the records of deletes in spans fit in maxByteCount. It blocks the bucket with the
// most records first, so that a busy bucket between two of an import costs that import nothing.
func limitDeletes(spans []*wire.LoadedSpan, maxByteCount int) []*wire.LoadedSpan {
	for {
		byteCount, counts := 0, map[string]int{}
		var busiest []byte
		for _, record := range spans {
			if isDeleteRecord(record) {
				byteCount += record.SizeVT()
			}
			if record.Kind == Deleted {
				bucket, _ := keys.Decode(record.StartKey)
				if counts[string(bucket)]++; counts[string(bucket)] > counts[string(busiest)] {
					busiest = bucket
				}
			}
		}
		switch {
		case byteCount <= maxByteCount:
			return spans
		case counts[string(busiest)] < 2:
			return blockSpan(spans, storage.AllKeys)
		}
		spans = blockSpan(spans, GetBucketSpan(keys.Encode(string(busiest), "")))
	}
}

// blockSpan replaces the records of deletes within limit: each import that has one gets its open keys there blocked.
func blockSpan(spans []*wire.LoadedSpan, limit storage.Span) (result []*wire.LoadedSpan) {
	isReplaced := func(record *wire.LoadedSpan) bool {
		return isDeleteRecord(record) && SpanSet{limit}.Covers(getSpan(record))
	}
	for _, record := range spans {
		if !isReplaced(record) {
			result = append(result, record)
		}
		span := getSpan(record).Intersect(limit)
		hasDelete := func(other *wire.LoadedSpan) bool {
			return isReplaced(other) && appliesToRun(other, record.Run) && span.Overlaps(getSpan(other))
		}
		if record.Kind == Open && slices.ContainsFunc(spans, hasDelete) {
			result = append(result, NewSpan(record.Run, Blocked, span))
		}
	}
	return joinSpans(result)
}

// GetBucketSpan returns the keys of the bucket of storageKey.
func GetBucketSpan(storageKey []byte) storage.Span {
	bucket, _ := keys.Decode(storageKey)
	start := keys.Encode(string(bucket), "")
	return storage.Span{Start: start, End: keys.GetPrefixEnd(start)}
}
