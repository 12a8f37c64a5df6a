package pebbleengine

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
)

type metricDefinition struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*pebble.Metrics) float64
}

func defineMetric(name, help string, valueType prometheus.ValueType, getValue func(*pebble.Metrics) float64) metricDefinition {
	return metricDefinition{prometheus.NewDesc("zephyr_store_"+name, help, nil, nil), valueType, getValue}
}

var metricDefinitions = []metricDefinition{
	defineMetric("data_bytes", "Size of the live SSTs.", prometheus.GaugeValue,
		func(m *pebble.Metrics) float64 { return float64(m.Table.Local.LiveSize) }),
	defineMetric("compaction_debt_bytes", "Estimated bytes to compact until the LSM tree is stable.", prometheus.GaugeValue,
		func(m *pebble.Metrics) float64 { return float64(m.Compact.EstimatedDebt) }),
	defineMetric("read_amplification", "Number of sorted runs of SSTs.", prometheus.GaugeValue,
		func(m *pebble.Metrics) float64 { return float64(m.ReadAmp()) }),
	defineMetric("compacted_bytes_total", "Bytes written by compactions.", prometheus.CounterValue,
		func(m *pebble.Metrics) float64 { return float64(m.Total().TableBytesCompacted) }),
	defineMetric("block_cache_hits_total", "Block reads served by the block cache.", prometheus.CounterValue,
		func(m *pebble.Metrics) float64 { return float64(m.BlockCache.Hits) }),
	defineMetric("block_cache_misses_total", "Block reads served by the file system.", prometheus.CounterValue,
		func(m *pebble.Metrics) float64 { return float64(m.BlockCache.Misses) }),
}

// collector exports the metrics of an engine, with one call of DB.Metrics per scrape.
type collector struct{ engine *Engine }

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, definition := range metricDefinitions {
		descriptions <- definition.description
	}
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	c.engine.closeMutex.RLock()
	defer c.engine.closeMutex.RUnlock()
	if c.engine.lifetime.Err() != nil {
		return
	}
	values := c.engine.db.Metrics()
	for _, definition := range metricDefinitions {
		metrics <- prometheus.MustNewConstMetric(definition.description, definition.valueType, definition.getValue(values))
	}
}
