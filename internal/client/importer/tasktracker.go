package importer

import (
	"maps"
	"slices"
	"sync"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// Each unfinished key between finished ones costs a span in its range's history: the key twice, and spanOverheadBytes.
// maxGapBytes of those are an eighth of a full history.
const spanOverheadBytes, maxGapBytes = 64, 32 << 10

// taskTracker finds the keys whose tasks have all succeeded. Tasks start in key order.
type taskTracker struct {
	mutex sync.Mutex
	// start is the first key of the job, and end that of the last task that has started.
	start, end []byte
	// running has the keys of the unfinished tasks, by the indexes of those.
	running map[int][]byte
	// startedCount tasks have started, and previousCount of them before the last call of takeFinishedSpans.
	startedCount, previousCount int
	// taken has the results of takeFinishedSpans.
	taken importhistory.SpanSet
}

func newTaskTracker(start []byte) *taskTracker {
	return &taskTracker{start: start, end: start, running: map[int][]byte{}}
}

func (t *taskTracker) startTask(key []byte) (finish func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := t.startedCount
	t.end, t.running[index], t.startedCount = key, key, index+1
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.running, index)
	}
}

// takeFinishedSpans returns the spans that have been finished since its last call. It passes the tasks that were
// already running then, so that a key with many versions does not hold back all later keys.
func (t *taskTracker) takeFinishedSpans() (spans []storage.Span) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	addSpan := func(span storage.Span) {
		if taken := t.taken.FindNext(span.Start); taken.Contains(span.Start) {
			span.Start = taken.End
		}
		if !span.IsEmpty() {
			spans = append(spans, span)
		}
	}
	rest, nextIndex, gapBytes := storage.Span{Start: t.start, End: t.end}, 0, 0
	for _, index := range slices.Sorted(maps.Keys(t.running)) {
		key := t.running[index]
		if index > nextIndex {
			addSpan(storage.Span{Start: rest.Start, End: key})
			gapBytes += 2*len(key) + spanOverheadBytes
		}
		if index >= t.previousCount || gapBytes > maxGapBytes {
			rest = storage.Span{}
			break
		}
		rest.Start, nextIndex = slices.Concat(key, []byte{0}), index+1
	}
	addSpan(rest)
	t.previousCount, t.taken = t.startedCount, importhistory.NewSpanSet(append(t.taken, spans...))
	return spans
}
