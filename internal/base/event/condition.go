package event

import (
	"slices"
	"time"
)

// Condition lets callbacks wait for predicates over state that belongs to a loop. Whoever changes that
// state calls Signal.
type Condition struct {
	loop    Loop
	trigger *Trigger
	// waiters is in the order of the calls to Wait.
	waiters []*conditionWaiter
}

type conditionWaiter struct {
	isSatisfied func() bool
	done        func(isSatisfied bool)
}

// NewCondition returns a condition without waiters.
func NewCondition(loop Loop) *Condition {
	c := &Condition{loop: loop}
	c.trigger = NewTrigger(loop, c.finishSatisfiedWaiters)
	return c
}

// Wait calls done once: with true as soon as isSatisfied holds, which may be before Wait returns, or
// with false at the loop time deadline.
func (c *Condition) Wait(deadline time.Duration, isSatisfied func() bool, done func(isSatisfied bool)) {
	if isSatisfied() {
		done(true)
		return
	}
	waiter := &conditionWaiter{isSatisfied, done}
	c.waiters = append(c.waiters, waiter)
	c.loop.After(max(0, deadline-c.loop.Now()), func() {
		if waiter.done != nil {
			c.finishWaiter(waiter, waiter.isSatisfied())
		}
	})
}

// Signal evaluates the waiters' predicates at the end of this iteration. Without waiters it costs one comparison.
func (c *Condition) Signal() {
	if len(c.waiters) > 0 {
		c.trigger.Schedule()
	}
}

// CancelWaiters drops all waiters without calling them.
func (c *Condition) CancelWaiters() {
	for _, waiter := range c.waiters {
		*waiter = conditionWaiter{}
	}
	c.waiters = nil
}

func (c *Condition) finishSatisfiedWaiters() {
	for _, waiter := range slices.Clone(c.waiters) {
		if waiter.done != nil && waiter.isSatisfied() {
			c.finishWaiter(waiter, true)
		}
	}
}

func (c *Condition) finishWaiter(waiter *conditionWaiter, isSatisfied bool) {
	done := waiter.done
	*waiter = conditionWaiter{}
	c.waiters = slices.DeleteFunc(c.waiters, func(other *conditionWaiter) bool { return other == waiter })
	done(isSatisfied)
}
