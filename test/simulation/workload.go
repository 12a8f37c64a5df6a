package simulation

import (
	"fmt"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	// maxWriteAttempts bounds the retries of a write, which then keeps its unknown outcome.
	maxWriteAttempts = 8
	maxKeyCount      = 8
	retryDelay       = 100 * time.Millisecond
)

// workload runs random operations on a few keys. Each client has one operation in flight.
type workload struct {
	cluster *Cluster
	clients []*Client
	// keys is sorted.
	keys         []string
	writePercent int
	// A client pauses for thinkTime after an operation, except within a burst.
	thinkTime    simloop.Interval
	burstPercent int

	// lastSeen holds a recent value of each key, for conditional writes.
	lastSeen map[string]Value
	writes   []*Write
	versions *versionWorkload

	isStopped   bool
	activeCount int
}

func newWorkload(c *Cluster) *workload {
	random := c.Rand()
	w := &workload{
		cluster: c, lastSeen: map[string]Value{},
		writePercent: pick(random, 10, 25, 50), burstPercent: pick(random, 0, 50, 75),
		thinkTime: simloop.Interval{Max: pick(random, 100*time.Millisecond, 300*time.Millisecond)},
	}
	for i := range pick(random, 2, 3, 5, maxKeyCount) {
		w.keys = append(w.keys, fmt.Sprint("key", i))
	}
	for range 1 + random.IntN(2) {
		w.clients = append(w.clients, c.NewClient())
	}
	for _, cache := range c.GetNodes(0, RoleCache) {
		for range 1 + random.IntN(2) {
			w.clients = append(w.clients, c.NewPinnedClient(cache))
		}
	}
	for _, client := range w.clients {
		client.Timeout = pick(random, 200*time.Millisecond, time.Second, 3*time.Second)
		w.activeCount++
		w.scheduleOperation(client)
	}
	return w
}

func (w *workload) scheduleOperation(client *Client) {
	var delay time.Duration
	if !isChosen(w.cluster.Rand(), w.burstPercent) {
		delay = w.cluster.Draw(w.thinkTime)
	}
	client.Process.After(delay, func() { w.startOperation(client) })
}

func (w *workload) startOperation(client *Client) {
	if w.isStopped {
		w.activeCount--
		return
	}
	random := w.cluster.Rand()
	key := pick(random, w.keys...)
	finish := func(*wire.Error) { w.scheduleOperation(client) }
	switch {
	case isChosen(random, w.writePercent):
		write := w.newWrite(client, key)
		w.writes = append(w.writes, write)
		w.retryWrite(client, write, maxWriteAttempts, finish)
	case len(w.writes) > 0 && isChosen(random, 5):
		// A late retry, often by another client and through another cache.
		client.AttemptWrite(pick(random, w.writes...), finish)
	case isChosen(random, 10):
		client.List(w.keys, pick[int32](random, 1, 2, 1000), finish)
	default:
		client.Get(key, func(value Value, failure *wire.Error) {
			if failure == nil {
				w.lastSeen[key] = value
			}
			finish(failure)
		})
	}
}

func (w *workload) newWrite(client *Client, key string) *Write {
	random := w.cluster.Rand()
	operation := Operation{Key: key, ReturnsPrevious: isChosen(random, 30)}
	if isChosen(random, 80) {
		operation.Value = w.cluster.History.NewValue()
	}
	if expected := w.lastSeen[key]; isChosen(random, 40) && (expected != Absent || operation.Value != Absent) {
		operation.IsConditional, operation.Expected = true, expected
	}
	if updates := w.cluster.History.updates; updates != nil {
		updates.chooseUpdate(&operation)
	}
	return client.NewWrite(operation)
}

// retryWrite sends each retry through a random client, so that it reaches another cache.
func (w *workload) retryWrite(client *Client, write *Write, attemptCount int, done func(*wire.Error)) {
	client.AttemptWrite(write, func(failure *wire.Error) {
		if failure == nil || attemptCount == 1 || w.isStopped {
			done(failure)
			return
		}
		next := pick(w.cluster.Rand(), w.clients...)
		next.Process.After(retryDelay, func() { w.retryWrite(next, write, attemptCount-1, done) })
	})
}

// stopAndCheckProgress waits for the operations in flight. Then every client must list the keys,
// and every key must accept a write.
func (w *workload) stopAndCheckProgress() error {
	w.isStopped = true
	err := w.cluster.WaitUntil("the operations in flight", func() error {
		if w.activeCount > 0 {
			return fmt.Errorf("%d have no answer", w.activeCount)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, client := range w.clients {
		client.Timeout = time.Second
		if err := client.ListAndWait(w.keys); err != nil {
			return err
		}
	}
	for _, key := range w.keys {
		if err := pick(w.cluster.Rand(), w.clients...).PutAndWait(key); err != nil {
			return err
		}
		if err := pick(w.cluster.Rand(), w.clients...).GetAndWait(key); err != nil {
			return err
		}
	}
	return nil
}
