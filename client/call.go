package client

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	methodtable "github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// method is one of the core's operations, with a pool of its calls.
type method[Request, Reply, Result any] struct {
	start func(*clientcore.Client, *Request, time.Duration, func(*Reply, *wire.Error)) *clientcore.Operation
	// retain runs on the loop, and returns what the caller needs of a reply.
	retain func(*Reply) Result
	calls  sync.Pool
}

var (
	getMethod = method[zephyrv1.GetRequest, wire.GetReply, []byte]{
		start: (*clientcore.Client).Get, retain: func(reply *wire.GetReply) []byte { return bytes.Clone(reply.Value) },
	}
	putMethod    = method[zephyrv1.PutRequest, wire.WriteReply, *wire.WriteReply]{start: (*clientcore.Client).Put, retain: retainWhole[wire.WriteReply]}
	deleteMethod = method[zephyrv1.DeleteRequest, wire.WriteReply, *wire.WriteReply]{start: (*clientcore.Client).Delete, retain: retainWhole[wire.WriteReply]}
	listMethod   = method[zephyrv1.ListRequest, wire.ListReply, *wire.ListReply]{start: (*clientcore.Client).List, retain: retainWhole[wire.ListReply]}
)

func retainWhole[Reply any](reply *Reply) *Reply { return reply }

// call passes one request to the loop and its result back. Reusing it saves a channel and two closures.
type call[Request, Result any] struct {
	callState
	getTarget func(*Request) methodtable.Target
	request   Request
	result    Result
}

// callState is the part of a call that is the same for all methods.
type callState struct {
	member *member
	// deadline is on the clock of the loop, so that the wait for a busy loop counts.
	deadline time.Duration
	// begin runs on the loop. It is bound once.
	begin func()
	// finished has capacity 1. Unless the caller cancels the call, it receives nil or the error once.
	finished chan *Error

	// operation is set while the call is member.running[index]. These belong to the loop.
	operation *clientcore.Operation
	index     int
	startedAt time.Duration
}

func (m *method[Request, Reply, Result]) allocateCall() *call[Request, Result] {
	if pooled, ok := m.calls.Get().(*call[Request, Result]); ok {
		return pooled
	}
	c := &call[Request, Result]{callState: callState{finished: make(chan *Error, 1)}, getTarget: methodtable.FindTyped[Request]().GetRequestTarget}
	done := func(reply *Reply, failure *wire.Error) {
		c.member.running.remove(&c.callState)
		if failure != nil {
			c.finished <- newServiceError(failure)
			return
		}
		c.result = m.retain(reply)
		c.finished <- nil
	}
	c.begin = func() {
		if timeout := c.deadline - c.member.loop.Now(); timeout > 0 {
			c.member.running.add(&c.callState, m.start(c.member.core, &c.request, timeout, done))
		} else {
			c.finished <- newContextError(context.DeadlineExceeded)
		}
	}
	return c
}

// execute runs c, whose request is set, on client, and waits for its result. It takes ownership of c.
func (m *method[Request, Reply, Result]) execute(ctx context.Context, client *Client, c *call[Request, Result]) (result Result, err error) {
	picked := client.members[client.group.PickMember(c.getTarget(&c.request))]
	timeout := getTimeout(ctx)
	c.member, c.deadline = picked, transport.ReadLoopClock()+timeout
	if err := ctx.Err(); err != nil || timeout <= 0 {
		return result, newContextError(cmp.Or(err, context.DeadlineExceeded))
	}
	if !picked.loop.TryPost(c.begin) {
		return result, newClosedError()
	}
	select {
	case failure := <-c.finished:
		result = c.result
		c.member, c.request, c.result = nil, *new(Request), *new(Result)
		m.calls.Put(c)
		if failure != nil {
			return result, failure
		}
		return result, nil
	case <-ctx.Done():
		// The request aliases the caller's memory, so the loop must be done with it on return.
		picked.loop.Run(func() { picked.running.cancel(&c.callState) })
		return result, newContextError(ctx.Err())
	}
}

func getTimeout(ctx context.Context) time.Duration {
	const maxTimeout = 24 * time.Hour
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(time.Until(deadline), maxTimeout)
	}
	return rpc.DefaultTimeout
}

// callSet holds the calls that the core is working on, so that Close can end them. A channel that all
// callers waited on would make them contend for its lock.
type callSet []*callState

func (s *callSet) add(c *callState, operation *clientcore.Operation) {
	c.operation, c.index = operation, len(*s)
	if c.member.isBatching {
		c.startedAt = c.member.loop.BeginCall()
	}
	*s = append(*s, c)
}

func (s *callSet) remove(c *callState) {
	if c.member.isBatching {
		c.member.loop.EndCall(c.startedAt)
	}
	calls, last := *s, len(*s)-1
	calls[c.index], calls[last].index = calls[last], c.index
	c.operation, calls[last], *s = nil, nil, calls[:last]
}

// cancel does nothing if c has finished.
func (s *callSet) cancel(c *callState) {
	if c.operation != nil {
		c.operation.Cancel()
		s.remove(c)
	}
}
