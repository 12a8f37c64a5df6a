package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// firstListingTimeout is how long a range that has become unavailable holds a worker of the main pool, once.
	firstListingTimeout = 500 * time.Millisecond
	// failureRetention is how long a span stays in failedSpans without a further failure.
	failureRetention = time.Minute
)

// workerPool bounds the workers of one kind of spans.
type workerPool struct {
	// slots has an element for each worker. A worker locks its span before it takes a slot.
	slots chan struct{}
	// pageSlots has an element for each page from its listing to the first attempt to acknowledge it, which bounds their memory.
	pageSlots        chan struct{}
	firstPageTimeout time.Duration
}

func newWorkerPool(size int, firstPageTimeout time.Duration) *workerPool {
	return &workerPool{make(chan struct{}, size), make(chan struct{}, size), firstPageTimeout}
}

// failedSpans has the spans whose last pass has found a range unavailable.
type failedSpans struct {
	mutex    sync.Mutex
	failedAt map[Span]time.Time
}

func (f *failedSpans) contains(span Span) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, exists := f.failedAt[span]
	return exists
}

func (f *failedSpans) recordResult(span Span, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		delete(f.failedAt, span)
	} else if errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDeadlineExceeded) {
		f.failedAt[span] = time.Now()
	}
}

// removeExpired forgets the spans that splits and merges have replaced.
func (f *failedSpans) removeExpired() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.failedAt, func(_ Span, failedAt time.Time) bool { return time.Since(failedAt) > failureRetention })
}

// spanWorker makes one pass over the keys of its lock.
type spanWorker struct {
	*consumer
	lock  *spanLock
	pool  *workerPool
	pages pagePipeline
	// firstPageEntries is 0 for a full page.
	firstPageEntries int
}

// startWorker takes over lock. It waits for a slot only in the main pool, so failing spans delay no others.
func (c *consumer) startWorker(ctx context.Context, lock *spanLock) {
	w := &spanWorker{consumer: c, lock: lock, pool: c.mainPool, firstPageEntries: firstPageEntries}
	if c.failures.contains(lock.span) {
		w.pool = c.retryPool
		w.startAfterSlot(ctx)
		return
	}
	w.pool.slots <- struct{}{}
	c.group.Go(func() error { return w.run(ctx) })
}

func (w *spanWorker) startAfterSlot(ctx context.Context) {
	w.group.Go(func() error {
		w.pool.slots <- struct{}{}
		return w.run(ctx)
	})
}

// run releases the lock, and a slot that the caller has taken.
//
// It repeats failed acknowledgements until they succeed, so the next worker gets no change again. It releases the slot
// before that, or a few unavailable ranges would stop all others.
func (w *spanWorker) run(ctx context.Context) error {
	defer w.locks.unlock(w.lock)
	span, unvisited := w.lock.span, w.unvisited.Load()
	err := w.listPages(ctx)
	w.pages.wait(0)
	<-w.pool.slots
	w.failures.recordResult(span, err)
	if ctx.Err() == nil && isRetryable(w.pages.err) { // A handler's error would have ended ctx.
		err = cmp.Or(w.retryCall(ctx, func() error { return w.acknowledge(ctx, w.pages.failed) }), err, w.pages.err)
	} else if err = cmp.Or(w.pages.err, err); err == nil {
		unvisited.remove(Span{span.Start, w.lock.span.End})
	}
	return w.filterRetryable(ctx, err)
}

func (w *spanWorker) listPages(ctx context.Context) error {
	request := ListChangesRequest{Bucket: w.options.Bucket, Account: w.options.Account, Span: new(w.lock.span), MaxEntries: w.firstPageEntries}
	for timeout := w.pool.firstPageTimeout; ; timeout, request.MaxEntries = rpc.DefaultTimeout, 0 {
		w.pool.pageSlots <- struct{}{}
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		page, err := w.client.ListChanges(callCtx, request)
		if cancel(); err != nil {
			<-w.pool.pageSlots
			return err
		}
		// A token is valid only with its span, so the listing continues beyond a lock that has been divided.
		if index := slices.IndexFunc(page.Changes, func(change Change) bool { return encodeBound(&change) >= w.lock.span.End }); index >= 0 {
			page.Changes, page.NextPageToken = page.Changes[:index], ""
		}
		isKeyBusy := page.NextPageToken != "" && len(page.Changes) > 0 && encodeBound(&page.Changes[0]) == encodeBound(&page.Changes[len(page.Changes)-1])
		if isKeyBusy {
			w.divideAfter(ctx, &page.Changes[0])
		}
		if w.startPage(ctx, page.Changes); w.pages.err != nil || page.NextPageToken == "" {
			return nil
		}
		if request.PageToken = page.NextPageToken; isKeyBusy { // This pass may never end, so a waiting worker gets the slot first.
			<-w.pool.slots
			w.pool.slots <- struct{}{}
		}
	}
}

// divideAfter gives the keys above that of change to another worker, because that key may get changes faster than they are handled.
func (w *spanWorker) divideAfter(ctx context.Context, change *Change) {
	if bound := encodeBound(change) + "\x00"; bound < w.lock.span.End {
		(&spanWorker{consumer: w.consumer, lock: w.locks.divideLock(w.lock, bound), pool: w.pool}).startAfterSlot(ctx)
	}
}

// startPage takes over a page slot.
func (w *spanWorker) startPage(ctx context.Context, changes []Change) {
	isStarted := len(changes) > 0 && w.pages.tryStart(changes, func() error {
		defer func() { <-w.pool.pageSlots }()
		return w.processPage(ctx, changes)
	})
	if isStarted {
		w.locks.unlockBelow(w.lock, w.pages.getLowestKey())
	} else {
		<-w.pool.pageSlots
	}
}

func (c *consumer) processPage(ctx context.Context, changes []Change) error {
	if err := c.handlers.Acquire(ctx, 1); err != nil {
		return newContextError(err)
	}
	if err := c.handle(ctx, changes); err != nil {
		c.stop(handlerError{err})
	}
	c.handlers.Release(1)
	if ctx.Err() != nil {
		return newContextError(ctx.Err())
	}
	return c.acknowledge(ctx, changes)
}

func (c *consumer) acknowledge(ctx context.Context, changes []Change) error {
	callCtx, cancel := limitCall(ctx)
	defer cancel()
	return c.client.AckChanges(callCtx, AckChangesRequest{Entries: changes, Account: c.options.Account})
}
