package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	defaultConsumerConcurrency  = 16
	defaultPollInterval         = 100 * time.Millisecond
	defaultCompletePassInterval = time.Minute
	// A page spends most of its time in its listing and its acknowledgement, so each handler is supplied by several.
	// The default of 512 pages visits 4,000 busy ranges in 0.6 s, and holds at most about 128 MiB.
	pagesPerHandler = 32
	// retriesPerHandler is the further pages of spans whose last listing has failed.
	retriesPerHandler = 8
	// revisitInterval paces a pass over all keys where it meets slow, locked or unavailable ones.
	revisitInterval = 100 * time.Millisecond
	// firstPageEntries is the size of the first page of a span. A cache bounds its running listings by the sizes that they
	// ask for, and most spans have few changes. It runs 32 of this size per loop, and 4 of the default size.
	firstPageEntries = 64
)

// ConsumerOptions configures ConsumeChanges. The zero value consumes all buckets.
type ConsumerOptions struct {
	// Bucket is empty for all buckets. Account is as in GetRequest.
	Bucket, Account string
	// Span, if not nil, limits the consumer to its keys. Consumers that run at the same time must have disjoint keys.
	Span *Span
	// Concurrency bounds the concurrent calls of the handler. The default is 16.
	Concurrency int
	// PollInterval is the pause between two questions for the spans that have changes. The default is 100 ms.
	PollInterval time.Duration
	// CompletePassInterval is the pause between two passes over all keys, which find any change that those spans
	// have left out. The default is one minute.
	CompletePassInterval time.Duration
	// OnCompletePass, if not nil, is called after each such pass. Every change whose write had returned before
	// startedAt, by this machine's clock, has then been handled and acknowledged.
	OnCompletePass func(startedAt time.Time)
	// OnRetry, if not nil, receives the errors after which the consumer tries again. It may be called concurrently.
	OnRetry func(error)
}

// ConsumeChanges passes each change to handle, and acknowledges it once handle has returned nil. It runs until ctx ends, handle
// returns an error or a call fails for good, and returns that error. It retries the calls that are shed or unanswered.
//
// handle receives a key's changes in the order of their revisions, and must not modify them. Concurrent calls never have the same
// key, and no change comes twice. But a change that an earlier consumer has handled and not acknowledged comes again.
func (c *Client) ConsumeChanges(ctx context.Context, options ConsumerOptions, handle func(context.Context, []Change) error) error {
	return consumeChanges(ctx, c, options, handle)
}

func consumeChanges(ctx context.Context, queue changeQueue, options ConsumerOptions, handle func(context.Context, []Change) error) error {
	if options.Concurrency < 0 || options.PollInterval < 0 || options.CompletePassInterval < 0 {
		return &Error{Code: CodeInvalidArgument, Message: "Concurrency, PollInterval and CompletePassInterval must not be negative"}
	}
	options.PollInterval = cmp.Or(options.PollInterval, defaultPollInterval)
	options.CompletePassInterval = cmp.Or(options.CompletePassInterval, defaultCompletePassInterval)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	group, groupCtx := errgroup.WithContext(ctx)
	concurrency := cmp.Or(options.Concurrency, defaultConsumerConcurrency)
	consumer := &consumer{
		client: queue, options: options, handle: handle, stop: stop, group: group, handlers: semaphore.NewWeighted(int64(concurrency)),
		mainPool: newWorkerPool(pagesPerHandler*concurrency, firstListingTimeout), retryPool: newWorkerPool(retriesPerHandler*concurrency, rpc.DefaultTimeout),
		failures: failedSpans{failedAt: map[Span]time.Time{}},
	}
	consumer.unvisited.Store(&spanSet{})
	group.Go(func() error { return consumer.pollSpans(groupCtx) })
	group.Go(func() error { return consumer.runCompletePasses(groupCtx) })
	err := group.Wait()
	if failure, isHandler := errors.AsType[handlerError](context.Cause(ctx)); isHandler {
		return failure.cause
	}
	return err
}

// handlerError marks the cause of a consumer's context as the result of its handler.
type handlerError struct{ cause error }

func (e handlerError) Error() string { return fmt.Sprintf("handle changes: %v", e.cause) }

// changeQueue has the calls of a Client that a consumer makes.
type changeQueue interface {
	ListSpans(context.Context, ListSpansRequest) (*SpanPage, error)
	ListChanges(context.Context, ListChangesRequest) (*ChangePage, error)
	AckChanges(context.Context, AckChangesRequest) error
}

type consumer struct {
	client  changeQueue
	options ConsumerOptions
	handle  func(context.Context, []Change) error
	stop    context.CancelCauseFunc
	group   *errgroup.Group
	// retryPool serves the spans in failures, and mainPool all others.
	mainPool, retryPool *workerPool
	failures            failedSpans
	locks               spanLocks
	// unvisited has the keys that the current pass over all keys still needs. Each worker removes those of its successful pass from
	// the set that was current before its first listing.
	unvisited atomic.Pointer[spanSet]
	// handlers counts the calls of handle, of which each worker can have several.
	handlers *semaphore.Weighted
}

// pollSpans starts a worker for each part of a span with changes that has none. A worker unlocks the keys behind
// it. So while it works off a backlog, further ones follow it through the span, and no key waits for more than one pass.
func (c *consumer) pollSpans(ctx context.Context) error {
	for {
		spans, err := c.listSpans(ctx, c.options.Span, true)
		for _, span := range spans {
			for _, lock := range c.locks.lockFreeParts(span) {
				c.startWorker(ctx, lock)
			}
		}
		if err := c.filterRetryable(ctx, err); err != nil {
			return err
		}
		c.failures.removeExpired()
		if err := sleep(ctx, c.options.PollInterval); err != nil {
			return err
		}
	}
}

func (c *consumer) runCompletePasses(ctx context.Context) error {
	for {
		startedAt := time.Now()
		if err := c.runCompletePass(ctx); err != nil {
			return err
		}
		if c.options.OnCompletePass != nil {
			c.options.OnCompletePass(startedAt)
		}
		if err := sleep(ctx, c.options.CompletePassInterval); err != nil {
			return err
		}
	}
}

// runCompletePass returns once a worker that has started after the call has passed each key. It waits for no lock, and returns to the keys
// that were locked or unavailable. While those hold it up, it visits all keys again in each CompletePassInterval.
func (c *consumer) runCompletePass(ctx context.Context) error {
	var unvisited *spanSet
	for {
		var spans []Span
		err := c.retryCall(ctx, func() (err error) {
			spans, err = c.listSpans(ctx, c.options.Span, false)
			return err
		})
		if err != nil || len(spans) == 0 {
			return err
		}
		needed := &spanSet{spans: []Span{{spans[0].Start, spans[len(spans)-1].End}}}
		if unvisited == nil {
			unvisited = needed
			c.unvisited.Store(unvisited)
		}
		c.visitSpans(ctx, spans, needed)
		for visitedAt := time.Now(); len(unvisited.listSpans()) > 0 && time.Since(visitedAt) < max(c.options.CompletePassInterval, revisitInterval); {
			if err := c.revisitSpans(ctx, unvisited); err != nil {
				return err
			}
		}
		if len(unvisited.listSpans()) == 0 {
			return nil
		}
	}
}

// revisitSpans lists the spans of unvisited again, because an earlier one may have both an unavailable range and others.
func (c *consumer) revisitSpans(ctx context.Context, unvisited *spanSet) error {
	if err := sleep(ctx, revisitInterval); err != nil {
		return err
	}
	for _, part := range unvisited.listSpans() {
		if !c.locks.hasFreePart(part) {
			continue
		}
		spans, err := c.listSpans(ctx, &part, false)
		if err := c.filterRetryable(ctx, err); err != nil {
			return err
		}
		c.visitSpans(ctx, spans, unvisited)
	}
	return nil
}

// visitSpans starts workers for the free parts of the spans that overlap needed. It starts one at a time, which bounds its
// load on a cluster of any size, and waits for none longer than revisitInterval.
func (c *consumer) visitSpans(ctx context.Context, spans []Span, needed *spanSet) {
	for _, span := range spans {
		if ctx.Err() != nil || !needed.overlaps(span) {
			continue
		}
		for _, lock := range c.locks.lockFreeParts(span) {
			hasFailed := c.failures.contains(lock.span)
			if c.startWorker(ctx, lock); !hasFailed {
				select {
				case <-lock.released:
				case <-time.After(revisitInterval):
				}
			}
		}
	}
}

// retryCall repeats call until it succeeds or fails for good.
func (c *consumer) retryCall(ctx context.Context, call func() error) error {
	for err := call(); err != nil; err = call() {
		if err := c.filterRetryable(ctx, err); err != nil {
			return err
		}
		if err := sleep(ctx, c.options.PollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (c *consumer) listSpans(ctx context.Context, span *Span, hasChanges bool) (spans []Span, _ error) {
	for request := (ListSpansRequest{Bucket: c.options.Bucket, Account: c.options.Account, Span: span, HasChanges: hasChanges}); ; {
		callCtx, cancel := limitCall(ctx)
		page, err := c.client.ListSpans(callCtx, request)
		if cancel(); err != nil {
			return spans, err
		}
		if spans, request.PageToken = append(spans, page.Spans...), page.NextPageToken; request.PageToken == "" {
			return spans, nil
		}
	}
}

// filterRetryable returns nil for an error of a call that may succeed later, and otherwise err.
func (c *consumer) filterRetryable(ctx context.Context, err error) error {
	if !isRetryable(err) || ctx.Err() != nil {
		return err
	}
	if c.options.OnRetry != nil {
		c.options.OnRetry(err)
	}
	return nil
}

func isRetryable(err error) bool {
	return (errors.Is(err, ErrResourceExhausted) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDeadlineExceeded)) && !errors.Is(err, ErrClosed)
}

// limitCall keeps one unavailable range from holding a worker until the consumer's own deadline.
func limitCall(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, rpc.DefaultTimeout)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return newContextError(ctx.Err())
	}
}
