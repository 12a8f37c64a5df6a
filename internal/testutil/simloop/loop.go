package simloop

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// wakeDelay passes between a task becoming ready and its iteration, so that tasks form batches.
var wakeDelay = Interval{time.Microsecond, 30 * time.Microsecond}

// Loop is one event loop of a process. An iteration takes no virtual time, unless the process has a [Machine].
type Loop struct {
	process  *Process
	random   *rand.Rand
	listener event.Handler
	decoder  rpc.Decoder
	identity event.Identity
	intake   intake
	// core is nil without a Machine. messageCount counts the messages of this iteration.
	core         *processor
	messageCount int

	tasks      []func()
	spareTasks []func()
	deferred   []func()
	// dirtyConns have unflushed segments.
	dirtyConns []*conn

	iterate     func() // runIteration, bound once
	isScheduled bool
	isBlocked   bool
}

var _ event.Loop = (*Loop)(nil)

// Listen makes handler accept connections to the address of the process. If several loops of a
// process listen, each connection goes to a random one.
func (l *Loop) Listen(handler event.Handler) { l.listener = handler }

// SetBlocked stops or continues this loop alone, like a thread that is not scheduled.
func (l *Loop) SetBlocked(isBlocked bool) {
	l.isBlocked = isBlocked
	l.scheduleIteration()
}

// Now implements [event.Loop].
func (l *Loop) Now() time.Duration { return l.process.getClockTime() - l.process.startedAt + 1 }

// WallTime implements [event.Loop].
func (l *Loop) WallTime() time.Time {
	return wallEpoch.Add(l.process.getClockTime() + l.process.wallCorrection + l.process.wallOffset)
}

// ReadClocks implements [event.Loop].
func (l *Loop) ReadClocks() (sinceBoot time.Duration, wallTime time.Time) {
	return time.Hour + l.process.getClockTime(), l.WallTime()
}

// RecycleBuffer implements [event.Loop]. It clears buffer, so that a later use gives a wrong answer.
func (l *Loop) RecycleBuffer(buffer []byte) { clear(buffer[:cap(buffer)]) }

// TakeBuffer implements [event.Loop]. The simulation reuses no buffers.
func (l *Loop) TakeBuffer(int) []byte { return nil }

// RecycleMessage implements [event.Loop]. It clears the encoding, for the same reason.
func (l *Loop) RecycleMessage(message *wire.Message) { clear(l.decoder.Recycle(message)) }

// Rand implements [event.Loop].
func (l *Loop) Rand() *rand.Rand { return l.random }

// Post implements [event.Loop]. A call from another goroutine is safe but not deterministic.
func (l *Loop) Post(callback func()) {
	w := l.process.world
	w.postMutex.Lock()
	defer w.postMutex.Unlock()
	w.posts = append(w.posts, post{l, callback})
}

// Defer implements [event.Loop].
func (l *Loop) Defer(callback func()) {
	l.deferred = append(l.deferred, callback)
	l.scheduleIteration()
}

// After implements [event.Loop].
func (l *Loop) After(delay time.Duration, callback func()) {
	w := l.process.world
	w.queue.push(w.now+max(0, delay), l, callback)
}

// Go implements [event.Loop]. work runs atomically at a random instant within its delay, so a
// crash can fall before it, or between it and done.
func (l *Loop) Go(work, done func()) {
	p := l.process
	total := p.world.Draw(p.workDelay)
	before := p.world.Draw(Interval{Max: total})
	p.world.After(before, func() {
		p.runWork(func() {
			work()
			if done != nil {
				l.After(total-before, done)
			}
		})
	})
}

// Dial implements [event.Loop].
func (l *Loop) Dial(address string, nodeID uint32, handler event.Handler) event.Conn {
	if strings.ContainsRune(address, 0) {
		panic(fmt.Sprintf("the dialed address %q aliases a recycled message", address))
	}
	w := l.process.world
	w.lastConnectionID++
	c := newConn(w.lastConnectionID, l, address, handler)
	c.isDialer, c.expectedNodeID = true, nodeID
	c.appendSegment(segment{kind: segmentOpen})
	return c
}

func (l *Loop) enqueueTask(task func()) {
	if !l.process.isCrashed {
		l.tasks = append(l.tasks, task)
		l.scheduleIteration()
	}
}

func (l *Loop) scheduleIteration() {
	if !l.isScheduled {
		l.isScheduled = true
		l.process.world.After(l.process.world.Draw(wakeDelay), l.iterate)
	}
}

func (l *Loop) runIteration() {
	p := l.process
	if p.IsPaused() || l.isBlocked {
		l.isScheduled = false
		return
	}
	tasks := l.tasks
	l.tasks = l.spareTasks
	for i := 0; i < len(tasks) && !p.isCrashed; i++ {
		tasks[i]()
	}
	for i := 0; i < len(l.deferred) && !p.isCrashed; i++ {
		l.deferred[i]()
	}
	l.intake.finishIteration(l.Now())
	clear(tasks)
	clear(l.deferred)
	l.spareTasks, l.deferred = tasks[:0], l.deferred[:0]
	if m := p.machine; m != nil {
		l.core.runJob(m.IterationTime+m.MessageTime*time.Duration(l.messageCount), l.finishIteration)
	} else {
		l.finishIteration()
	}
}

func (l *Loop) finishIteration() {
	for _, c := range l.dirtyConns {
		c.flush()
	}
	clear(l.dirtyConns)
	l.dirtyConns, l.messageCount, l.isScheduled = l.dirtyConns[:0], 0, false
	if len(l.tasks)+len(l.deferred) > 0 {
		l.scheduleIteration()
	}
}
