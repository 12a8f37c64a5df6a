package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fakeQueue is the change queue of the bucket "b", in ranges of the keys with one value of their first three bytes.
type fakeQueue struct {
	rangeCount int
	hasHints   bool
	// isUnavailable takes the index of a range.
	isUnavailable func(int) bool

	mutex sync.Mutex
	// changes is in the order of a listing.
	changes      []Change
	lastRevision uint64
}

func getRangeSpan(index int) Span {
	return Span{fmt.Sprintf("b\x00%03d", index), fmt.Sprintf("b\x00%03d", index+1)}
}

func encodePosition(change Change) string {
	return fmt.Sprintf("%s\x00%020d", encodeBound(&change), change.Revision)
}

func (q *fakeQueue) findPosition(position string) int {
	index, _ := slices.BinarySearchFunc(q.changes, position, func(c Change, position string) int { return strings.Compare(encodePosition(c), position) })
	return index
}

func (q *fakeQueue) addChange(rangeIndex int, name string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastRevision++
	change := Change{Bucket: "b", Key: fmt.Sprintf("%03d/%s", rangeIndex, name), Revision: q.lastRevision, CommittedAt: time.Now()}
	q.changes = slices.Insert(q.changes, q.findPosition(encodePosition(change)), change)
}

// listRemaining returns the changes of span from position on. The caller holds the mutex.
func (q *fakeQueue) listRemaining(span Span, position string) []Change {
	start, _ := slices.BinarySearchFunc(q.changes, span.Start, func(c Change, bound string) int { return strings.Compare(encodeBound(&c), bound) })
	changes := q.changes[max(start, q.findPosition(position)):]
	if end := slices.IndexFunc(changes, func(c Change) bool { return encodeBound(&c) >= span.End }); end >= 0 {
		return changes[:end]
	}
	return changes
}

func (q *fakeQueue) ListSpans(_ context.Context, request ListSpansRequest) (*SpanPage, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	page := &SpanPage{}
	for index := range q.rangeCount {
		span := getRangeSpan(index)
		if request.Span != nil {
			span = Span{max(span.Start, request.Span.Start), min(span.End, request.Span.End)}
		}
		if span.Start < span.End && (!request.HasChanges || q.hasHints && len(q.listRemaining(span, "")) > 0) {
			page.Spans = append(page.Spans, span)
		}
	}
	return page, nil
}

func (q *fakeQueue) ListChanges(ctx context.Context, request ListChangesRequest) (*ChangePage, error) {
	latency, index := time.Millisecond, 0
	if _, _ = fmt.Sscanf(request.Span.Start, "b\x00%03d", &index); q.isUnavailable(index) {
		latency = time.Hour
	}
	if err := sleep(ctx, latency); err != nil {
		return nil, err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	changes, count := q.listRemaining(*request.Span, request.PageToken), max(request.MaxEntries, 100)
	if len(changes) <= count {
		return &ChangePage{Changes: slices.Clone(changes)}, nil
	}
	return &ChangePage{slices.Clone(changes[:count]), encodePosition(changes[count])}, nil
}

func (q *fakeQueue) AckChanges(_ context.Context, request AckChangesRequest) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, entry := range request.Entries {
		index := q.findPosition(encodePosition(entry))
		q.changes = slices.Delete(q.changes, index, index+1)
	}
	return nil
}

// consumerRun checks the order of each key's changes and every watermark.
type consumerRun struct {
	mutex sync.Mutex
	// quietLags has the lag of each handled change of a key whose name has "quiet".
	quietLags     []time.Duration
	lastRevisions map[string]uint64
	isHandling    map[string]bool
	watermark     time.Time
}

// runConsumer calls write every 10 ms, until it ends the consumer after duration.
func runConsumer(t *testing.T, q *fakeQueue, options ConsumerOptions, duration, changeDuration time.Duration, write func(step int)) *consumerRun {
	r := &consumerRun{lastRevisions: map[string]uint64{}, isHandling: map[string]bool{}}
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	go func() {
		for step := 0; sleep(ctx, 10*time.Millisecond) == nil; step++ {
			write(step)
		}
	}()
	options.OnCompletePass = func(startedAt time.Time) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		r.watermark = startedAt
		assert.False(t, slices.ContainsFunc(q.changes, func(c Change) bool { return c.CommittedAt.Before(startedAt) }))
	}
	err := consumeChanges(ctx, q, options, func(ctx context.Context, changes []Change) error {
		r.mutex.Lock()
		for index, change := range changes {
			assert.Greater(t, change.Revision, r.lastRevisions[change.Key])
			assert.Equal(t, index > 0 && changes[index-1].Key == change.Key, r.isHandling[change.Key])
			r.lastRevisions[change.Key], r.isHandling[change.Key] = change.Revision, true
		}
		r.mutex.Unlock()
		if changeDuration > 0 { // See journal/bugs/race-detector-crashes-in-bubble.md.
			_ = sleep(ctx, changeDuration*time.Duration(len(changes))) // The consumer sees the end of ctx itself.
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, change := range changes {
			if r.isHandling[change.Key] = false; strings.Contains(change.Key, "quiet") {
				r.quietLags = append(r.quietLags, time.Since(change.CommittedAt))
			}
		}
		return nil
	})
	require.ErrorIs(t, err, ErrDeadlineExceeded)
	return r
}

func TestBusyKeyDelaysNoOtherKeyOfItsRange(t *testing.T) {
	for _, hasHints := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			q := &fakeQueue{rangeCount: 1, hasHints: hasHints, isUnavailable: func(int) bool { return false }}
			r := runConsumer(t, q, ConsumerOptions{CompletePassInterval: time.Second}, 40*time.Second, 20*time.Millisecond, func(step int) {
				if q.addChange(0, "busy"); step%100 == 0 && step < 3000 {
					q.addChange(0, "a-quiet")
					q.addChange(0, "z-quiet")
				}
			})
			require.Len(t, r.quietLags, 60)
			require.Less(t, slices.Max(r.quietLags), 6*time.Second)
		})
	}
}

func TestUnavailableRangesDelayNoOthers(t *testing.T) {
	for hasHints, maxLag := range map[bool]time.Duration{true: 200 * time.Millisecond, false: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const unavailableCount = 100
			recoveredAt := time.Now().Add(40 * time.Second)
			q := &fakeQueue{rangeCount: unavailableCount + 1, hasHints: hasHints, isUnavailable: func(index int) bool { return index < unavailableCount && time.Now().Before(recoveredAt) }}
			for index := range unavailableCount {
				q.addChange(index, "key")
			}
			r := runConsumer(t, q, ConsumerOptions{Concurrency: 1, CompletePassInterval: time.Second}, 50*time.Second, 0, func(step int) {
				if step%100 == 0 && step >= 1500 && step < 3500 { // The consumer has met each unavailable range by then.
					q.addChange(unavailableCount, "quiet")
				}
			})
			require.Len(t, r.quietLags, 20)
			require.Less(t, slices.Max(r.quietLags), maxLag)
			require.Empty(t, q.changes)
			require.True(t, r.watermark.After(recoveredAt))
		})
	}
}

func TestConsumerHandlesEachChangeOnceAmongBurstsAndOutages(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random, endOfFaults := rand.New(rand.NewPCG(seed, 0)), time.Now().Add(10*time.Second)
			q := &fakeQueue{rangeCount: 4, hasHints: seed%2 == 0, isUnavailable: func(index int) bool {
				return time.Now().Before(endOfFaults) && (time.Now().Unix()+int64(index))%5 == 0
			}}
			options := ConsumerOptions{Concurrency: 1 + random.IntN(3), CompletePassInterval: 300 * time.Millisecond}
			r := runConsumer(t, q, options, 25*time.Second, time.Millisecond, func(int) {
				if index, name := random.IntN(4), fmt.Sprint("quiet", random.IntN(5)); time.Now().Before(endOfFaults) {
					for range 1 + 300*(random.IntN(100)/99) {
						q.addChange(index, name)
					}
				}
			})
			require.Len(t, r.quietLags, int(q.lastRevision))
			require.True(t, r.watermark.After(endOfFaults))
		})
	}
}
