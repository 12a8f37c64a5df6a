// Package garbagemeter exports the length and the age of the garbage queue on one store.
//
// The records are ordered by key, so only a pass over all of them finds the oldest. An index by time
// would double the writes of the queue. A pass instead proceeds in bounded steps, and its figures
// stand until the next pass ends.
package garbagemeter

import (
	"bytes"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/worker"
)

// A pass over 100 million records takes about an hour.
const (
	stepInterval   = 2 * time.Second
	maxStepRecords = 64 << 10
)

// Start measures the garbage records in engine until workers halts.
func Start(loop event.Loop, workers *worker.Runner, engine storage.Engine, registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	m := &meter{
		loop: loop, workers: workers, engine: engine, running: newPass(),
		entries: factory.NewGauge(prometheus.GaugeOpts{
			Name: "zephyr_store_garbage_entries", Help: "Unacknowledged entries of the garbage queue in this store's replicas.",
		}),
		ageSeconds: factory.NewGauge(prometheus.GaugeOpts{
			Name: "zephyr_store_garbage_age_seconds", Help: "Age of the oldest unacknowledged entry of the garbage queue, or 0.",
		}),
	}
	loop.After(stepInterval, m.runStep)
}

type meter struct {
	loop    event.Loop
	workers *worker.Runner
	engine  storage.Engine
	// running belongs to the worker during a step.
	running, finished   pass
	entries, ageSeconds prometheus.Gauge
}

func (m *meter) runStep() {
	m.workers.Run(func() error { return m.running.countRecords(m.engine, maxStepRecords) }, func(err error) {
		// The engine reports damage itself, and the step is repeated.
		if err == nil && m.running.remaining.IsEmpty() {
			m.finished, m.running = m.running, newPass()
		}
		m.entries.Set(float64(m.finished.recordCount))
		m.ageSeconds.Set(m.finished.getAge(m.loop.WallTime()).Seconds())
		m.loop.After(stepInterval, m.runStep)
	})
}

// pass summarizes the records before remaining.
type pass struct {
	remaining   storage.Span
	recordCount int
	oldest      time.Time
}

func newPass() pass {
	return pass{remaining: storage.Span{Start: []byte(keys.Garbage.Start), End: []byte(keys.Garbage.End)}}
}

// countRecords advances p by up to maxCount records and as many deleted ones. An error leaves p unchanged.
func (p *pass) countRecords(engine storage.Engine, maxCount int) error {
	view, err := engine.NewView(p.remaining)
	if err != nil {
		return err
	}
	defer view.Close()
	next, records := *p, view.NewIterator(p.remaining, storage.IteratorOptions{MaxSkipCount: maxCount})
	key, value := records.Seek(p.remaining.Start)
	for ; value != nil && next.recordCount < p.recordCount+maxCount; key, value = records.Next() {
		if _, replacedAt := keys.DecodeGarbageValue(value); next.recordCount == 0 || replacedAt.Before(next.oldest) {
			next.oldest = replacedAt
		}
		next.recordCount++
	}
	if next.remaining.Start = bytes.Clone(key); key == nil {
		next.remaining = storage.Span{}
	}
	if err := records.Close(); err != nil {
		return err
	}
	*p = next
	return nil
}

func (p *pass) getAge(now time.Time) time.Duration {
	if p.recordCount == 0 {
		return 0
	}
	return max(0, now.Sub(p.oldest))
}
