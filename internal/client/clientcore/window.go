package clientcore

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
)

const (
	// writeWindowBytes is the requests that a cell writes in about 100 ms. It is below maxUnsentBytes.
	writeWindowBytes = 8 << 20
	// pageWindowBytes counts each page at its largest possible size, as a cache's memory budget does.
	pageWindowBytes = 128 << 20
)

// window bounds the bytes of the first attempts that are in flight to one cell. Further operations
// wait for their turn, unencoded and without a running attempt timeout.
//
// Without it, thousands of callers with large calls overflow the connection or the cache's budget and
// are refused at once. They call again at once, and the refusals take the CPU that the accepted calls
// need. Retries are outside the window: their budget bounds them, and the writes to one unavailable
// range must not hold it until their deadlines. journal/go-client.md has the measurements.
type window struct {
	// accounts keeps a part of the window for other accounts than the one that has filled it.
	accounts *admission.FairLimiter
	// waiting is in the order of arrival.
	waiting []*Operation
}

// newWindow returns a window of which a lone account can use byteCount.
func newWindow(byteCount int) window {
	return window{accounts: admission.NewFairLimiter(admission.GetFilledCapacity(byteCount))}
}

func (w *window) tryAcquire(o *Operation) bool {
	return w.accounts.TryAcquire(o.account, o.windowBytes)
}

// cellWindows has no window for gets, so that they never wait behind larger calls.
type cellWindows struct {
	cell          uint32
	writes, pages window
}

func (c *Client) getWindows(cell uint32) *cellWindows {
	for _, windows := range c.windows {
		if windows.cell == cell {
			return windows
		}
	}
	windows := &cellWindows{cell: cell, writes: newWindow(writeWindowBytes), pages: newWindow(pageWindowBytes)}
	c.windows = append(c.windows, windows)
	return windows
}

// startInWindow is startOperation for an operation that takes byteCount of w.
func (c *Client) startInWindow(o *Operation, timeout time.Duration, w *window, byteCount int) *Operation {
	o.window, o.windowBytes = w, byteCount
	return c.startOperation(o, timeout)
}

// tryEnterWindow reports whether the first attempt of o may start. Otherwise it queues o.
func (c *Client) tryEnterWindow(o *Operation) bool {
	switch w := o.window; {
	case w == nil:
	case (len(w.waiting) == 0 || w.waiting[0].account != o.account) && w.tryAcquire(o):
	default:
		// An operation that started later would probably time out after the cell has done its work.
		o.latestStart = c.loop.Now() + (o.deadline-c.loop.Now())/2
		w.waiting = append(w.waiting, o)
		return false
	}
	return true
}

// leaveWindow returns the bytes of o, if it holds any, and starts the waiting operations that fit.
func (c *Client) leaveWindow(o *Operation) {
	w := o.window
	if w == nil {
		return
	}
	o.window = nil
	for w.accounts.Release(o.account, o.windowBytes); len(w.waiting) > 0; {
		next := w.waiting[0]
		hasEnded := c.tryEndWait(next)
		if !hasEnded && !w.tryAcquire(next) {
			return
		}
		if w.waiting[0], w.waiting = nil, w.waiting[1:]; !hasEnded {
			c.sendFirstAttempt(c.router.pickCache(&next.cacheOrder), next)
		}
	}
}

// endOverdueWaits fails the waiting operations that may no longer start.
func (c *Client) endOverdueWaits() {
	for _, cache := range c.router.caches {
		cache.limit.waiting = slices.DeleteFunc(cache.limit.waiting, func(o *Operation) bool { return c.tryEndAttemptWait(cache, o) })
		c.resumeWaitingAttempts(cache)
	}
	for _, windows := range c.windows {
		windows.writes.waiting = slices.DeleteFunc(windows.writes.waiting, c.tryEndWait)
		windows.pages.waiting = slices.DeleteFunc(windows.pages.waiting, c.tryEndWait)
	}
	clear(c.queueDelays)
}

// backlogKey identifies the waiting operations of one account for one cell.
type backlogKey struct{ cell, account uint32 }

// checkWaitTimeout reports whether the waiting o has reached its latestStart, or would reach it within the queue
// delay that another operation of its backlog has just shown.
//
// If only the oldest operations failed, a flood would leave a queue with the longest permitted delay. Only spare
// capacity would shorten that, and until then each fluctuation would fail more calls.
func (c *Client) checkWaitTimeout(o *Operation) bool {
	key, now := backlogKey{o.cell, o.account}, c.loop.Now()
	if now >= o.latestStart { // That is halfway between the start of its wait and its deadline.
		c.queueDelays[key] = max(c.queueDelays[key], o.deadline-o.latestStart)
	}
	return now+c.queueDelays[key] >= o.latestStart
}

// tryEndWait fails the waiting o in a later iteration, if it may no longer start.
func (c *Client) tryEndWait(o *Operation) bool {
	switch {
	case c.isClosed:
		c.rejectOperation(o, newClosedError())
	case o.isCanceled || c.checkWaitTimeout(o):
		c.rejectOperation(o, newError(wire.Code_CODE_RESOURCE_EXHAUSTED,
			"the account's calls to cell %d wait for half of their timeout in the client's queue", o.cell))
	default:
		return false
	}
	c.removeOutstanding(o)
	return true
}
