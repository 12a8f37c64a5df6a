package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	defaultConsumerConcurrency  = 16
	defaultPollInterval         = 100 * time.Millisecond
	defaultCompletePassInterval = time.Minute
	// A worker gives up its span after maxPassDuration, so that the parts into which a busy range has split get a worker each.
	maxPassDuration = 2 * time.Second
	// maxPendingAcks bounds the pages of one span that are handled and not yet acknowledged.
	maxPendingAcks = 4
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
// handle receives changes in the order of their keys and revisions, and must not modify them. Concurrent calls never have the same
// key. After a failure or a restart a change may come again, and then all later changes of its key follow it again.
func (c *Client) ConsumeChanges(ctx context.Context, options ConsumerOptions, handle func(context.Context, []Change) error) error {
	if options.Concurrency < 0 || options.PollInterval < 0 || options.CompletePassInterval < 0 {
		return &Error{Code: CodeInvalidArgument, Message: "Concurrency, PollInterval and CompletePassInterval must not be negative"}
	}
	options.PollInterval = cmp.Or(options.PollInterval, defaultPollInterval)
	options.CompletePassInterval = cmp.Or(options.CompletePassInterval, defaultCompletePassInterval)
	group, groupCtx := errgroup.WithContext(ctx)
	consumer := &consumer{client: c, options: options, handle: handle, slots: make(chan struct{}, cmp.Or(options.Concurrency, defaultConsumerConcurrency))}
	group.Go(func() error { return consumer.pollSpans(groupCtx, group) })
	group.Go(func() error { return consumer.runCompletePasses(groupCtx) })
	err := group.Wait()
	if failure, isHandler := errors.AsType[handlerError](err); isHandler {
		return failure.cause
	}
	return err
}

// handlerError does not unwrap, so that a handler's call of a cluster is never taken for one of the consumer.
type handlerError struct{ cause error }

func (e handlerError) Error() string { return fmt.Sprintf("handle changes: %v", e.cause) }

type consumer struct {
	client  *Client
	options ConsumerOptions
	handle  func(context.Context, []Change) error
	// slots has an element for each worker. A worker locks its span before it takes a slot.
	slots chan struct{}
	locks spanLocks
}

// pollSpans starts a worker in group for each span that has changes and no worker.
func (c *consumer) pollSpans(ctx context.Context, group *errgroup.Group) error {
	for {
		spans, err := c.listSpans(ctx, c.options.Span, true)
		for _, span := range spans {
			unlock := c.locks.tryLock(span)
			if unlock == nil {
				continue
			}
			c.slots <- struct{}{}
			group.Go(func() error {
				defer func() { unlock(); <-c.slots }()
				_, err := c.consumeSpan(ctx, span)
				return c.filterRetryable(ctx, err)
			})
		}
		if err := cmp.Or(c.filterRetryable(ctx, err), sleep(ctx, c.options.PollInterval)); err != nil {
			return err
		}
	}
}

func (c *consumer) runCompletePasses(ctx context.Context) error {
	for {
		startedAt := time.Now()
		// The last element is the next. It is divided by its current ranges, unless it comes from such a division.
		for remaining := []pendingSpan{{span: c.options.Span}}; len(remaining) > 0; {
			next, err := c.advancePass(ctx, remaining[len(remaining)-1])
			if err == nil {
				remaining = append(remaining[:len(remaining)-1], next...)
			} else if err := cmp.Or(c.filterRetryable(ctx, err), sleep(ctx, c.options.PollInterval)); err != nil {
				return err
			}
		}
		if c.options.OnCompletePass != nil {
			c.options.OnCompletePass(startedAt)
		}
		if err := sleep(ctx, c.options.CompletePassInterval); err != nil {
			return err
		}
	}
}

// pendingSpan is keys that a complete pass has yet to visit.
type pendingSpan struct {
	span      *Span
	isDivided bool
}

// advancePass returns what remains of pending, in descending order.
func (c *consumer) advancePass(ctx context.Context, pending pendingSpan) (remaining []pendingSpan, _ error) {
	if !pending.isDivided {
		spans, err := c.listSpans(ctx, pending.span, false)
		for index := range slices.Backward(spans) {
			remaining = append(remaining, pendingSpan{&spans[index], true})
		}
		return remaining, err
	}
	unlock := c.locks.lock(*pending.span)
	c.slots <- struct{}{}
	defer func() { unlock(); <-c.slots }()
	remainder, err := c.consumeSpan(ctx, *pending.span)
	if remainder != nil {
		remaining = append(remaining, pendingSpan{span: remainder})
	}
	return remaining, err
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

// consumeSpan makes one pass over span, which the caller has locked. It returns the keys that it has not finished
// within maxPassDuration, or nil. Its acknowledgements have ended when it returns.
func (c *consumer) consumeSpan(ctx context.Context, span Span) (remainder *Span, err error) {
	var acks ackPipeline
	defer func() { err = cmp.Or(err, acks.wait(0)) }()
	request, deadline := ListChangesRequest{Bucket: c.options.Bucket, Account: c.options.Account, Span: &span}, time.Now().Add(maxPassDuration)
	for {
		callCtx, cancel := limitCall(ctx)
		page, err := c.client.ListChanges(callCtx, request)
		if cancel(); err != nil {
			return nil, err
		}
		if len(page.Changes) > 0 {
			if err := c.handle(ctx, page.Changes); err != nil {
				return nil, handlerError{err}
			}
			if err := c.startAck(ctx, &acks, page.Changes); err != nil {
				return nil, err
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil, nil
		}
		if len(page.Changes) > 0 && time.Now().After(deadline) {
			return &Span{Start: acks.lastKey, End: span.End}, nil
		}
	}
}

// ackPipeline has the acknowledgements of one pass, which overlap its next pages.
type ackPipeline struct {
	// pending is oldest first. Each element receives one result.
	pending []chan error
	// lastKey is that of the last change in pending, as a bound of a Span.
	lastKey string
}

// wait returns once at most maxCount acknowledgements are pending, with the first error of the others.
func (p *ackPipeline) wait(maxCount int) (err error) {
	for ; len(p.pending) > maxCount; p.pending = p.pending[1:] {
		err = cmp.Or(err, <-p.pending[0])
	}
	return err
}

func (c *consumer) startAck(ctx context.Context, acks *ackPipeline, changes []Change) error {
	maxPendingCount := maxPendingAcks - 1
	if encodeBound(&changes[0]) == acks.lastKey { // A later change of a key must not leave the queue before an earlier one.
		maxPendingCount = 0
	}
	if err := acks.wait(maxPendingCount); err != nil {
		return err
	}
	result := make(chan error, 1)
	acks.pending, acks.lastKey = append(acks.pending, result), encodeBound(&changes[len(changes)-1])
	go func() {
		callCtx, cancel := limitCall(ctx)
		defer cancel()
		result <- c.client.AckChanges(callCtx, AckChangesRequest{Entries: changes, Account: c.options.Account})
	}()
	return nil
}

func encodeBound(change *Change) string { return change.Bucket + "\x00" + change.Key }

// filterRetryable returns nil for an error of a call that may succeed later, and otherwise err.
func (c *consumer) filterRetryable(ctx context.Context, err error) error {
	isRetryable := errors.Is(err, ErrResourceExhausted) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDeadlineExceeded)
	if !isRetryable || errors.Is(err, ErrClosed) || ctx.Err() != nil {
		return err
	}
	if c.options.OnRetry != nil {
		c.options.OnRetry(err)
	}
	return nil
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
