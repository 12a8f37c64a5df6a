// Package queuemeter measures the length and the age of the garbage queue and the change queue on one store.
//
// The records are ordered by key, so only a pass over all of them finds the oldest. An index by time
// would double the writes of a queue. A pass instead proceeds in bounded steps, and its figures
// stand until the next pass ends.
package queuemeter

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

// Start exports metrics of both queues in engine until workers halts.
func Start(loop event.Loop, workers *worker.Runner, engine storage.Engine, registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	startMeter := func(keyspace *keys.Keyspace, entries, sizeBytes, ageSeconds prometheus.GaugeOpts) {
		span := storage.Span{Start: []byte(keyspace.Start), End: []byte(keyspace.End)}
		m := &meter{
			loop: loop, workers: workers, engine: engine, span: span, running: Pass{Remaining: span},
			entries: factory.NewGauge(entries), sizeBytes: factory.NewGauge(sizeBytes), ageSeconds: factory.NewGauge(ageSeconds),
		}
		loop.After(stepInterval, m.runStep)
	}
	startMeter(keys.Garbage,
		prometheus.GaugeOpts{Name: "zephyr_store_garbage_entries", Help: "Unacknowledged entries of the garbage queue in this store's replicas."},
		prometheus.GaugeOpts{Name: "zephyr_store_garbage_bytes", Help: "Uncompressed size of the garbage queue in this store's replicas."},
		prometheus.GaugeOpts{Name: "zephyr_store_garbage_age_seconds", Help: "Age of the oldest unacknowledged entry of the garbage queue, or 0."})
	startMeter(keys.Changes,
		prometheus.GaugeOpts{Name: "zephyr_store_change_entries", Help: "Unacknowledged entries of the change queue in this store's replicas."},
		prometheus.GaugeOpts{Name: "zephyr_store_change_bytes", Help: "Uncompressed size of the change queue in this store's replicas."},
		prometheus.GaugeOpts{Name: "zephyr_store_change_age_seconds", Help: "Age of the oldest unacknowledged entry of the change queue, or 0."})
}

type meter struct {
	loop    event.Loop
	workers *worker.Runner
	engine  storage.Engine
	span    storage.Span
	// running belongs to the worker during a step.
	running, finished              Pass
	entries, sizeBytes, ageSeconds prometheus.Gauge
}

func (m *meter) runStep() {
	options := storage.IteratorOptions{MaxSkipCount: maxStepRecords}
	m.workers.Run(func() error { return m.running.CountRecords(m.engine, maxStepRecords, options) }, func(err error) {
		// The engine reports damage itself, and the step is repeated.
		if err == nil && m.running.Remaining.IsEmpty() {
			m.finished, m.running = m.running, Pass{Remaining: m.span}
		}
		m.entries.Set(float64(m.finished.RecordCount))
		m.sizeBytes.Set(float64(m.finished.ByteCount))
		m.ageSeconds.Set(m.finished.getAge(m.loop.WallTime()).Seconds())
		m.loop.After(stepInterval, m.runStep)
	})
}

// Pass summarizes the records of a span of a queue that precede Remaining.
type Pass struct {
	Remaining   storage.Span
	RecordCount int
	ByteCount   uint64
	// Oldest is valid if RecordCount is not 0.
	Oldest time.Time
}

// CountRecords advances p by up to maxCount records. An error leaves p unchanged.
func (p *Pass) CountRecords(engine storage.Engine, maxCount int, options storage.IteratorOptions) error {
	view, err := engine.NewView(p.Remaining)
	if err != nil {
		return err
	}
	defer view.Close()
	next, records := *p, view.NewIterator(p.Remaining, options)
	key, value := records.Seek(p.Remaining.Start)
	for ; value != nil && next.RecordCount < p.RecordCount+maxCount; key, value = records.Next() {
		if enqueuedAt := keys.GetEnqueuedAt(value); next.RecordCount == 0 || enqueuedAt.Before(next.Oldest) {
			next.Oldest = enqueuedAt
		}
		next.RecordCount, next.ByteCount = next.RecordCount+1, next.ByteCount+uint64(len(key)+len(value))
	}
	if next.Remaining.Start = bytes.Clone(key); key == nil {
		next.Remaining = storage.Span{}
	}
	if err := records.Close(); err != nil {
		return err
	}
	*p = next
	return nil
}

func (p *Pass) getAge(now time.Time) time.Duration {
	if p.RecordCount == 0 {
		return 0
	}
	return max(0, now.Sub(p.Oldest))
}
