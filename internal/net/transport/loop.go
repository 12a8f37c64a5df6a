// Package transport implements [event.Loop] on epoll, with framed protobuf messages over TCP and
// mutual TLS.
//
// System calls and thread wake-ups are most of the cost of a small message. A loop therefore
// makes one read and one write per active connection and iteration, and a busy loop paces its
// intake so that each read finds a batch (see package batching). Connecting and handshaking happen on
// ordinary goroutines, which then hand the socket to the loop.
package transport

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// yieldInterval is below the 10 ms after which the Go runtime preempts a goroutine.
const yieldInterval = 8 * time.Millisecond

// pollGap separates two polls of a loop on a reserved CPU.
const pollGap = 2 * time.Microsecond

// minParkTimeout keeps short timers precise: a parked loop can wake 1 ms late.
const minParkTimeout = 4 * time.Millisecond

// parkerDetachDelay is how long after its last park a loop detaches its parker, which bounds the cost of attaching it.
const parkerDetachDelay = time.Second

// ErrLoopClosed is returned by Call once the loop is closed.
var ErrLoopClosed = errors.New("the event loop is closed")

// clockOrigin is the origin of Now for all loops. The offset keeps Now positive.
var clockOrigin = time.Now().Add(-time.Second)

// LoopConfig configures a Loop. The zero value is a plaintext loop with default settings.
type LoopConfig struct {
	// Credentials secure the connections that the loop dials. nil means plaintext.
	Credentials *certs.Credentials
	// Address is the native address of this node, which it advertises when it dials.
	// It is empty for a client.
	Address string
	// IsClientOnly restricts the connections that the loop dials to the calls of the client role, which
	// have a format version of their own.
	IsClientOnly bool
	// Intake decides how long a busy loop leaves its inbound connections unread.
	Intake batching.Stage
	// Polling decides when a busy loop sleeps instead of waiting for its sockets.
	Polling TimedPolling
	// PoolBytes bounds the buffers that the loop keeps for reuse. The default is 16 MiB.
	PoolBytes int
	// Faults injects network partitions. It may be nil.
	Faults *Faults
	Logger *slog.Logger
	// Metrics may be nil, and may be shared by several loops.
	Metrics *Metrics
}

// Loop is an event.Loop on its own goroutine. Post, Run and Close are safe for concurrent use.
// All other methods must be called on the loop.
type Loop struct {
	config LoopConfig
	poller *poller
	inbox  inbox
	// ctx ends when Close is called, which aborts the dials in progress.
	ctx    context.Context
	cancel context.CancelFunc
	// goroutines counts the loop's own goroutine, its workers and its dialers.
	goroutines sync.WaitGroup
	dialSlots  chan struct{}
	// stopped is closed after the last iteration.
	stopped chan struct{}
	// identity is nil until SetIdentity. Only the loop writes it.
	identity atomic.Pointer[event.Identity]

	// The remaining fields belong to the loop's goroutine.

	now         time.Duration
	wallTime    time.Time
	yieldedAt   time.Duration
	parkedAt    time.Duration
	random      *rand.Rand
	timers      timerHeap
	deferred    []func()
	workers     workerPool
	intake      batching.Intake
	activity    activity
	ticker      ticker
	timedPoller timedPoller
	// thread is nil unless the loop is pinned.
	thread *pinnedThread
	// reservation is nil without Pin.MayReserve.
	reservation *reservation
	peers       peerDistances
	conns       *connSet
	// watchCallbacks has those of WatchDescriptor, by descriptor.
	watchCallbacks map[int32]func()
	// The socket events of the current iteration.
	outboundEvents, inboundEvents []unix.EpollEvent
}

var _ event.Loop = (*Loop)(nil)

// NewLoop starts a loop.
func NewLoop(config LoopConfig) (*Loop, error) {
	if len(config.Address) > maxAddressBytes {
		return nil, fmt.Errorf("address %q is longer than %d bytes", config.Address, maxAddressBytes)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Metrics == nil {
		config.Metrics = NewMetrics(nil)
	}
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	l := &Loop{
		config:      config,
		poller:      poller,
		inbox:       inbox{wake: poller.wake},
		dialSlots:   make(chan struct{}, maxConcurrentDials),
		stopped:     make(chan struct{}),
		random:      rand.New(rand.NewChaCha8(seed)),
		intake:      batching.Intake{Stage: config.Intake},
		timedPoller: newTimedPoller(config.Polling),
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.workers = workerPool{post: l.Post, goroutines: &l.goroutines}
	l.conns = newConnSet(l)
	l.updateClocks()
	config.Faults.subscribe(l)
	l.goroutines.Go(l.runIterations)
	return l, nil
}

// Now implements event.Loop.
func (l *Loop) Now() time.Duration { return l.now }

// WallTime implements event.Loop.
func (l *Loop) WallTime() time.Time { return l.wallTime }

// ReadClocks implements event.Loop.
func (l *Loop) ReadClocks() (sinceBoot time.Duration, wallTime time.Time) {
	var bootTime unix.Timespec
	// unix.ClockGettime counts as a blocking call, which wakes the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&bootTime)), 0); errno != 0 {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", errno))
	}
	return time.Duration(bootTime.Nano()), time.Now().Round(0)
}

// GetPacingInterval implements event.Loop.
func (l *Loop) GetPacingInterval() time.Duration { return l.intake.GetInterval() }

// SetIntakeInterval implements event.Loop.
func (l *Loop) SetIntakeInterval(interval time.Duration) { l.intake.FixedInterval = interval }

// Rand implements event.Loop.
func (l *Loop) Rand() *rand.Rand { return l.random }

// Post implements event.Loop. After Close it does nothing.
func (l *Loop) Post(callback func()) { l.inbox.push(callback) }

// TryPost is like Post, and reports whether callback will run.
func (l *Loop) TryPost(callback func()) bool { return l.inbox.push(callback) }

// Defer implements event.Loop.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// After implements event.Loop.
func (l *Loop) After(delay time.Duration, callback func()) {
	l.timers.push(l.now+min(max(0, delay), maxTimerDelay), callback)
}

// Go implements event.Loop.
func (l *Loop) Go(work, done func()) { l.workers.submit(work, done) }

// RecycleBuffer implements event.Loop.
func (l *Loop) RecycleBuffer(buffer []byte) { l.conns.pool.put(buffer) }

// TakeBuffer implements event.Loop.
func (l *Loop) TakeBuffer(capacity int) []byte {
	return l.conns.pool.take(max(capacity, minPooledBytes))
}

// RecycleMessage implements event.Loop.
func (l *Loop) RecycleMessage(message *wire.Message) { l.conns.messages.Recycle(message) }

// Run runs callback on the loop and waits for it. Once Close has been called, it only waits for
// the last iteration to end. It must not be called on the loop.
func (l *Loop) Run(callback func()) {
	done := make(chan struct{})
	l.Post(func() { callback(); close(done) })
	select {
	case <-done:
	case <-l.stopped:
	}
}

// Close runs the callbacks that are already posted, closes all connections without notifying
// their handlers, and waits for the work started with Go. It must not be called on the loop.
func (l *Loop) Close() {
	l.config.Faults.unsubscribe(l)
	l.inbox.close()
	l.cancel()
	l.goroutines.Wait()
}

func (l *Loop) runIterations() {
	for l.runIteration() {
	}
	close(l.stopped)
	l.conns.closeAll()
	l.workers.close()
	l.poller.close()
}

// runIteration reports whether the loop is still open.
func (l *Loop) runIteration() bool {
	l.waitForEvents()
	l.avoidPreemption() // Other threads have taken the goroutines that the last iteration woke.
	posted, isOpen := l.inbox.take()
	l.updateClocks()

	for _, callback := range posted {
		callback()
	}
	for _, socketEvent := range l.outboundEvents {
		l.handleOutboundEvent(socketEvent)
	}
	if l.reservation.isActive() && len(l.inboundEvents) > 0 {
		l.conns.flushAll() // The replies that peers have just completed need not wait for the new requests.
	}
	l.conns.handleInboundEvents(l.inboundEvents)
	l.timers.runExpired(l.now)
	for i := 0; i < len(l.deferred); i++ { //nolint:intrange // A callback may append.
		l.deferred[i]()
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
	l.conns.flushAll()

	l.intake.RecordRead(l.now, l.conns.counts.requestingConns)
	l.intake.HasUnreadInput = l.conns.readLimit.hasLeftInput
	l.activity.recordIteration(l.now)
	if len(posted)+len(l.outboundEvents)+len(l.inboundEvents) > 0 {
		l.timedPoller.recordInput(l.now)
	}
	l.updateReservation()
	l.config.Metrics.recordIteration(l.conns.counts)
	l.conns.counts = trafficCounts{}
	clear(posted)
	return isOpen
}

// pollSockets sets the events of the next iteration, and reports whether there are any.
func (l *Loop) pollSockets() bool {
	l.outboundEvents, l.inboundEvents = l.poller.outbound.poll(), nil
	if time.Since(clockOrigin) >= l.intake.GetNextReadAt() {
		l.inboundEvents = l.poller.inbound.poll()
	}
	return len(l.outboundEvents)+len(l.inboundEvents) > 0
}

// pollForEvents is waitForEvents on a reserved CPU. A sender then wakes nobody, and in a virtual machine the
// CPU stays with the guest.
func (l *Loop) pollForEvents() {
	deadline := l.timers.getNextDeadline(l.now + rescheduleInterval)
	for !l.pollSockets() && !l.inbox.hasInput.Load() {
		now := time.Since(clockOrigin)
		if now >= deadline {
			return
		}
		for time.Since(clockOrigin) < now+pollGap {
			// A poll takes a lock that senders need.
		}
	}
}

func (l *Loop) waitForEvents() {
	if l.now-l.parkedAt >= parkerDetachDelay {
		l.poller.parker.detach()
	}
	if l.reservation.isActive() {
		l.pollForEvents()
		return
	}
	nextReadAt, isIdle := l.intake.GetNextReadAt(), l.activity.isIdle()
	if l.activity.isBusy() && !l.poller.hasOwnThread {
		l.yieldPeriodically()
	}
	now := time.Since(clockOrigin)
	timeout := l.timers.getNextDeadline(l.now+time.Hour) - now
	switch tickInterval := l.ticker.getInterval(); {
	case tickInterval > 0:
		// poller.sleep would keep the processor from the callers that the loop has just woken.
		time.Sleep(l.now + tickInterval - now)
	case l.timedPoller.isPolling(now) && !l.inbox.hasInput.Load():
		l.poller.sleep(min(timeout, l.now+l.timedPoller.Interval-now))
	case timeout <= 0 || !l.inbox.trySleep():
	case now < nextReadAt:
		l.poller.wait(min(timeout, nextReadAt-now), false)
	case isIdle && timeout >= minParkTimeout && l.poller.parker.attach() == nil:
		l.poller.parker.park(timeout, l.pollSockets)
		l.parkedAt = time.Since(clockOrigin)
		return
	default:
		l.poller.wait(timeout, true)
	}
	l.pollSockets()
}

// yieldPeriodically keeps a busy loop from looking like a goroutine that never yields. The Go
// runtime signals such a goroutine, takes its processor in every blocking system call, and polls
// for that every 20 µs. For an idle loop a yield costs more than it saves, and one with a thread
// of its own has avoidPreemption.
func (l *Loop) yieldPeriodically() {
	if l.now-l.yieldedAt >= yieldInterval {
		l.yieldedAt = l.now
		runtime.Gosched()
	}
}

func (l *Loop) updateClocks() {
	now := time.Now()
	// Round strips the monotonic reading, which would hide jumps of the wall clock.
	l.now, l.wallTime = now.Sub(clockOrigin), now.Round(0)
}
