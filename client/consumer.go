package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
		client: c, options: options, handle: handle, stop: stop, handlers: semaphore.NewWeighted(int64(concurrency)),
		slots: make(chan struct{}, pagesPerHandler*concurrency), pageSlots: make(chan struct{}, pagesPerHandler*concurrency),
	}
	group.Go(func() error { return consumer.pollSpans(groupCtx, group) })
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

type consumer struct {
	client  *Client
	options ConsumerOptions
	handle  func(context.Context, []Change) error
	stop    context.CancelCauseFunc
	// slots has an element for each worker. A worker locks its span before it takes a slot.
	slots chan struct{}
	// pageSlots has an element for each page from its listing to the first attempt to acknowledge it, which bounds their memory.
	pageSlots chan struct{}
	locks     spanLocks
	// handlers counts the calls of handle, of which each worker can have several.
	handlers *semaphore.Weighted
}

// pollSpans starts a worker in group for each part of a span with changes that has none. A worker unlocks the keys behind
// it. So while it works off a backlog, further ones follow it through the span, and no key waits for more than one pass.
func (c *consumer) pollSpans(ctx context.Context, group *errgroup.Group) error {
	for {
		spans, err := c.listSpans(ctx, true)
		for _, span := range spans {
			for _, lock := range c.locks.lockFreeParts(span) {
				c.slots <- struct{}{}
				group.Go(func() error { return c.filterRetryable(ctx, c.consumeSpan(ctx, lock)) })
			}
		}
		if err := c.filterRetryable(ctx, err); err != nil {
			return err
		}
		if err := sleep(ctx, c.options.PollInterval); err != nil {
			return err
		}
	}
}

// runCompletePasses visits one span at a time, which bounds its load on a cluster of any size.
func (c *consumer) runCompletePasses(ctx context.Context) error {
	for {
		startedAt := time.Now()
		var spans []Span
		err := c.retryCall(ctx, func() (err error) {
			spans, err = c.listSpans(ctx, false)
			return err
		})
		for index := 0; index < len(spans) && err == nil; index++ {
			err = c.retryCall(ctx, func() error {
				lock := c.locks.lock(spans[index])
				c.slots <- struct{}{}
				return c.consumeSpan(ctx, lock)
			})
		}
		if err != nil {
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

func (c *consumer) listSpans(ctx context.Context, hasChanges bool) (spans []Span, _ error) {
	for request := (ListSpansRequest{Bucket: c.options.Bucket, Account: c.options.Account, Span: c.options.Span, HasChanges: hasChanges}); ; {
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

// consumeSpan makes one pass over the keys of lock. It releases that, and a slot that the caller has taken.
//
// It repeats failed acknowledgements until they succeed, so the next worker gets no change again. It releases the slot
// before that, or a few unavailable ranges would stop all others.
func (c *consumer) consumeSpan(ctx context.Context, lock *spanLock) error {
	defer c.locks.unlock(lock)
	var pages pagePipeline
	err := c.listPages(ctx, lock, &pages)
	pages.wait(0)
	<-c.slots
	if ctx.Err() == nil && isRetryable(pages.err) { // A handler's error would have ended ctx.
		return cmp.Or(c.retryCall(ctx, func() error { return c.acknowledge(ctx, pages.failed) }), err, pages.err)
	}
	return cmp.Or(pages.err, err)
}

func (c *consumer) listPages(ctx context.Context, lock *spanLock, pages *pagePipeline) error {
	for request := (ListChangesRequest{Bucket: c.options.Bucket, Account: c.options.Account, Span: new(lock.span), MaxEntries: firstPageEntries}); ; request.MaxEntries = 0 {
		c.pageSlots <- struct{}{}
		callCtx, cancel := limitCall(ctx)
		page, err := c.client.ListChanges(callCtx, request)
		cancel()
		isStarted := err == nil && len(page.Changes) > 0 && pages.tryStart(page.Changes, func() error {
			defer func() { <-c.pageSlots }()
			return c.processPage(ctx, page.Changes)
		})
		if isStarted {
			c.locks.unlockBelow(lock, pages.getLowestKey())
		} else {
			<-c.pageSlots
		}
		if err := cmp.Or(err, pages.err); err != nil {
			return err
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil
		}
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
