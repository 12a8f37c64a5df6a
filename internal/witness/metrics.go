package witness

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	announcedKeys       prometheus.Counter
	checkedKeys         prometheus.Counter
	uninitializedChecks prometheus.Counter
	refusedChecks       prometheus.Counter
	initializations     prometheus.Counter
	evictions           prometheus.Counter
	tags                prometheus.Gauge
	tableBytes          prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "zephyr_witness_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		announcedKeys:       newCounter("announced_keys_total", "Keys in acknowledged announcements."),
		checkedKeys:         newCounter("checked_keys_total", "Keys looked up for checks."),
		uninitializedChecks: newCounter("uninitialized_keys_total", "Checked keys whose tag was not initialized."),
		refusedChecks:       newCounter("refused_checks_total", "Check messages refused: overload, wrong ID or no lease."),
		initializations:     newCounter("initializations_total", "Tags initialized."),
		evictions:           newCounter("evictions_total", "Announced keys that raised a floor shared with other keys."),
		tags:                newGauge("tags", "Tags with state."),
		tableBytes:          newGauge("table_bytes", "Memory that the tables use."),
	}
}
