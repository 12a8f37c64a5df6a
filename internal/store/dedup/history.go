package dedup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/fields"
)

const (
	// MaxHistoryWrites bounds the expired writes that a History lists one by one.
	MaxHistoryWrites = 1 << 16
	maxHistorySpans  = 256
	// maxGapMilliseconds is the longest pause in first-sent time that a span bridges. It is the most
	// by which a clock that the leader accepts can be ahead.
	maxGapMilliseconds = windowMilliseconds
)

// ErrMalformedHistory is returned for bytes that History.Encode cannot have produced.
var ErrMalformedHistory = errors.New("malformed history of expired requests")

// History recognizes every write whose record has expired. It is immutable, and the zero value is empty.
//
// The highest expired first-sent time would be enough for that, but one write dated in the future
// would then refuse all others until that date. So a History has spans of first-sent time, and a span
// grows only with past writes that continue it. Any other write is listed by its digest, which refuses
// no other request, now or when the clock reaches its date. Listed writes become a span only when there
// are more than MaxHistoryWrites, lowest time first. Under steady load one span covers everything.
//
// All times are section times in Unix milliseconds. One stands for the first-sent times from
// maxSectionSpread before it.
type History struct {
	// spans is ascending, with gaps of over maxGapMilliseconds.
	spans []timeSpan
	// writes is in the order of compareWrites. No span contains the time of one.
	writes []expiredWrite
}

// timeSpan includes both of its bounds.
type timeSpan struct{ first, last int64 }

type expiredWrite struct {
	digest uint64
	time   int64
}

// getDigest identifies a listed write. A collision refuses a new one.
func (h requestHash) getDigest() uint64 { return h.high ^ h.low | 1 }

func compareWrites(a, b expiredWrite) int {
	return cmp.Or(cmp.Compare(a.digest, b.digest), cmp.Compare(a.time, b.time))
}

// NewHistoryAt returns the history of unknown writes that were first sent up to unixMilliseconds,
// and at most maxSectionSpread earlier.
func NewHistoryAt(unixMilliseconds int64) History {
	return History{spans: []timeSpan{{unixMilliseconds, unixMilliseconds}}}
}

// IsEmpty reports whether h contains no write.
func (h History) IsEmpty() bool { return len(h.spans) == 0 && len(h.writes) == 0 }

// mayContain reports whether a write with this digest and first-sent time may have expired.
func (h History) mayContain(digest uint64, firstSent int64) bool {
	if h.overlapsSpan(timeSpan{firstSent, firstSent + maxSectionSpread}) {
		return true
	}
	index, _ := slices.BinarySearchFunc(h.writes, expiredWrite{digest, firstSent}, compareWrites)
	return index < len(h.writes) && h.writes[index].digest == digest
}

// findSpan returns the lowest span that ends at or after time.
func (h History) findSpan(time int64) (span timeSpan, exists bool) {
	index, _ := slices.BinarySearchFunc(h.spans, time, func(s timeSpan, time int64) int { return cmp.Compare(s.last, time) })
	if index == len(h.spans) {
		return timeSpan{}, false
	}
	return h.spans[index], true
}

func (h History) overlapsSpan(times timeSpan) bool {
	span, exists := h.findSpan(times.first)
	return exists && span.first <= times.last
}

// isContinuedBy reports whether all of times are inside or next to one span, and before windowStart.
func (h History) isContinuedBy(times timeSpan, windowStart int64) bool {
	span, exists := h.findSpan(times.last - maxGapMilliseconds)
	return exists && span.first-maxGapMilliseconds <= times.first && times.last < windowStart
}

// addBucket returns h with the writes of b. It reads them only if they do not continue a span.
func (h History) addBucket(b *bucket, windowStart int64, readBucket BucketReader) (History, error) {
	if h.isContinuedBy(b.times, windowStart) {
		return h.Merge(History{spans: []timeSpan{b.times}}), nil
	}
	var added History
	err := readBucket(b.number, func(blob []byte) error {
		return visitSections(blob, func(s section) error {
			if times := (timeSpan{s.maxFirstSent, s.maxFirstSent}); h.isContinuedBy(times, windowStart) {
				added.spans = append(added.spans, times)
				return nil
			}
			return s.visitRecords(func(r record, _ []byte) {
				added.writes = append(added.writes, expiredWrite{r.hash.getDigest(), s.maxFirstSent})
			})
		})
	})
	slices.SortFunc(added.writes, compareWrites)
	return h.Merge(added), err
}

// Merge returns the union of h and others. Their spans may be in any order.
func (h History) Merge(others ...History) History {
	spans := slices.Clone(h.spans)
	for _, other := range others {
		spans = append(spans, other.spans...)
	}
	merged := History{spans: joinSpans(spans), writes: mergeWrites(append([]History{h}, others...))}
	merged.writes = slices.DeleteFunc(merged.writes, func(w expiredWrite) bool { return merged.overlapsSpan(timeSpan{w.time, w.time}) })
	return merged
}

// joinSpans sorts and joins spans in place. Above maxHistorySpans it also joins the lowest ones.
func joinSpans(spans []timeSpan) []timeSpan {
	slices.SortFunc(spans, func(a, b timeSpan) int { return cmp.Compare(a.first, b.first) })
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.first <= joined[last].last+maxGapMilliseconds {
			joined[last].last = max(joined[last].last, span.last)
		} else {
			joined = append(joined, span)
		}
	}
	if excess := len(joined) - maxHistorySpans; excess > 0 {
		joined[excess].first = joined[0].first
		joined = joined[excess:]
	}
	return slices.Clone(joined)
}

// mergeWrites returns a new slice with the distinct writes of histories, which is not empty.
func mergeWrites(histories []History) []expiredWrite {
	if len(histories) == 1 {
		return slices.Clone(histories[0].writes)
	}
	a, b := mergeWrites(histories[:len(histories)/2]), mergeWrites(histories[len(histories)/2:])
	merged := make([]expiredWrite, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if compareWrites(a[0], b[0]) > 0 {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return slices.Compact(append(append(merged, a...), b...))
}

// limitWrites returns a history with at most MaxHistoryWrites. It turns the lowest writes into spans,
// and with them those up to windowStart that continue the last of these spans.
func (h History) limitWrites(windowStart int64) History {
	excess := len(h.writes) - MaxHistoryWrites
	if excess <= 0 {
		return h
	}
	spans := make([]timeSpan, len(h.writes))
	for index, w := range h.writes {
		spans[index] = timeSpan{w.time, w.time}
	}
	slices.SortFunc(spans, func(a, b timeSpan) int { return cmp.Compare(a.first, b.first) })
	for excess < len(spans) && spans[excess].first <= min(windowStart, spans[excess-1].last+maxGapMilliseconds) {
		excess++
	}
	return h.Merge(History{spans: spans[:excess]})
}

// Change is the difference between two histories, in the form in which it is stored.
type Change struct {
	// Spans is an encoded history that replaces all spans, or nil if they are unchanged.
	Spans []byte
	// Writes is an encoded history with further writes, or nil if there are none.
	Writes []byte
	// DropsWrites means that the earlier writes are dropped first.
	DropsWrites bool
}

// GetChange returns what turns previous into h.
func (h History) GetChange(previous History) (change Change) {
	if !slices.Equal(h.spans, previous.spans) {
		change.Spans = History{spans: h.spans}.Encode()
	}
	var added []expiredWrite
	unmatched := previous.writes
	for _, w := range h.writes {
		if len(unmatched) > 0 && unmatched[0] == w {
			unmatched = unmatched[1:]
		} else {
			added = append(added, w)
		}
	}
	if change.DropsWrites = len(unmatched) > 0; change.DropsWrites {
		added = h.writes
	}
	if len(added) > 0 {
		change.Writes = History{writes: added}.Encode()
	}
	return change
}

// Encode returns the persistent form of h.
func (h History) Encode() []byte {
	encoded := protowire.AppendVarint(nil, uint64(len(h.spans)))
	for _, span := range h.spans {
		encoded = protowire.AppendVarint(protowire.AppendVarint(encoded, uint64(span.first)), uint64(span.last))
	}
	for _, w := range h.writes {
		encoded = protowire.AppendVarint(binary.LittleEndian.AppendUint64(encoded, w.digest), uint64(w.time))
	}
	return encoded
}

// DecodeHistory is the inverse of History.Encode.
func DecodeHistory(encoded []byte) (History, error) {
	var h History
	d := fields.Reader{Remaining: encoded}
	for spanCount := d.ReadVarint(); spanCount > 0 && d.Err == nil; spanCount-- {
		h.spans = append(h.spans, timeSpan{int64(d.ReadVarint()), int64(d.ReadVarint())})
	}
	for len(d.Remaining) > 0 {
		h.writes = append(h.writes, expiredWrite{d.ReadFixed64(), int64(d.ReadVarint())})
	}
	if d.Err != nil || !slices.IsSortedFunc(h.writes, compareWrites) {
		return History{}, ErrMalformedHistory
	}
	return History{}.Merge(h), nil
}
