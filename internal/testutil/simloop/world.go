// Package simloop implements [event.Loop] on a seeded scheduler with virtual time.
//
// A [World] runs every process, message and piece of background work on the calling goroutine, in
// an order that depends only on its seed. Tests call into components between runs, inject faults,
// and then advance time with [World.RunFor] or [World.RunUntil].
package simloop

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// Interval is a range of durations, from which the world draws uniformly.
type Interval struct{ Min, Max time.Duration }

// World is a set of processes, the network between them, and their shared time.
type World struct {
	// DiscardsBlockedOutput makes a dialer that closes during a partition drop its undelivered messages, as package transport
	// does. By default they arrive after the partition, which is the harder case for safety.
	DiscardsBlockedOutput bool
	network

	now    time.Duration
	random *rand.Rand
	queue  eventQueue

	// postMutex guards posts, the only state that other goroutines may touch.
	postMutex sync.Mutex
	posts     []post
}

type post struct {
	loop     *Loop
	callback func()
}

// NewWorld returns an empty world at time 0, with a one-way latency of 100 to 300 µs.
func NewWorld(seed uint64) *World {
	return &World{
		random: rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15)),
		network: network{
			processes: map[string]*Process{},
			links:     map[linkID]*link{},
			latency:   Interval{100 * time.Microsecond, 300 * time.Microsecond},
			digest:    xxh3.New(),
		},
	}
}

// Now returns the time since the world was created.
func (w *World) Now() time.Duration { return w.now }

// Rand returns the world's random source.
func (w *World) Rand() *rand.Rand { return w.random }

// Draw returns a random duration within interval.
func (w *World) Draw(interval Interval) time.Duration {
	if interval.Max <= interval.Min {
		return interval.Min
	}
	return interval.Min + time.Duration(w.random.Int64N(int64(interval.Max-interval.Min)+1))
}

// After runs callback, outside any process, once delay has passed.
func (w *World) After(delay time.Duration, callback func()) {
	w.queue.push(w.now+max(0, delay), nil, callback)
}

// RunFor advances time by duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(func() bool { return false }, duration)
}

// RunUntil advances time until isDone returns true, or by at most limit. It evaluates isDone after
// every step and returns its last result.
func (w *World) RunUntil(isDone func() bool, limit time.Duration) bool {
	deadline := w.now + limit
	for !isDone() {
		w.deliverPosts()
		next, ok := w.queue.popUntil(deadline)
		if !ok {
			w.now = deadline
			return isDone()
		}
		w.now = next.time
		if next.loop != nil {
			next.loop.enqueueTask(next.callback)
		} else {
			next.callback()
		}
	}
	return true
}

func (w *World) deliverPosts() {
	w.postMutex.Lock()
	defer w.postMutex.Unlock()
	for _, posted := range w.posts {
		posted.loop.enqueueTask(posted.callback)
	}
	clear(w.posts)
	w.posts = w.posts[:0]
}
