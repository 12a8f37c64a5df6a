package lsm

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// counters counts the engine's work since it was opened.
type counters struct {
	flushedBytes, runMergedBytes, baseMergedBytes, ingestedBytes atomic.Int64
	stallCount, delayNanoseconds                                 atomic.Int64
}

func (c *counters) getMergedBytes() int64 { return c.runMergedBytes.Load() + c.baseMergedBytes.Load() }

type metricDefinition struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*Engine) float64
}

func defineGauge(name, help string, getValue func(*Engine) float64) metricDefinition {
	return metricDefinition{prometheus.NewDesc("zephyr_store_"+name, help, nil, nil), prometheus.GaugeValue, getValue}
}

func defineCounter(name, help string, getValue func(*Engine) float64) metricDefinition {
	return metricDefinition{prometheus.NewDesc("zephyr_store_"+name, help, nil, nil), prometheus.CounterValue, getValue}
}

var metricDefinitions = []metricDefinition{
	defineGauge("data_bytes", "Size of the files of the base and the delta.",
		func(e *Engine) float64 { return float64(sumFileBytes(e.treeWriter.getTree())) }),
	defineGauge("delta_bytes", "Size of the files of the delta.",
		func(e *Engine) float64 { return float64(sumFileBytes(e.treeWriter.getTree().getDelta())) }),
	defineGauge("read_amplification", "Number of sorted runs of files.",
		func(e *Engine) float64 { return float64(len(e.treeWriter.getTree())) }),
	defineGauge("compaction_debt_bytes", "Estimated bytes of delta and garbage above their limit, which merges have yet to remove.",
		func(e *Engine) float64 { return float64(e.merger.excessBytes.Load()) }),
	defineGauge("memtable_bytes", "Memory of the memtables.",
		func(e *Engine) float64 { return float64(e.memTables.getAllocatedBytes()) }),
	defineGauge("table_index_bytes", "Memory of the cached indexes and filters of files.",
		func(e *Engine) float64 { return float64(e.files.GetStatistics().IndexBytes) }),
	defineGauge("page_cache_bytes", "Memory of the cached pages of files.",
		func(e *Engine) float64 { return float64(e.files.GetStatistics().PageBytes) }),
	defineCounter("file_reads_total", "Disk reads of the files, for requests and for merges.",
		func(e *Engine) float64 { return float64(e.files.GetStatistics().ReadCount) }),
	defineCounter("file_read_bytes_total", "Bytes of those reads.",
		func(e *Engine) float64 { return float64(e.files.GetStatistics().ReadBytes) }),
	defineCounter("flushed_bytes_total", "Bytes written by flushes.",
		func(e *Engine) float64 { return float64(e.counters.flushedBytes.Load()) }),
	defineCounter("compacted_bytes_total", "Bytes written by merges.",
		func(e *Engine) float64 { return float64(e.counters.getMergedBytes()) }),
	defineCounter("ingested_bytes_total", "Bytes staged for snapshots and imports.",
		func(e *Engine) float64 { return float64(e.counters.ingestedBytes.Load()) }),
	defineCounter("write_delay_seconds_total", "Time by which commits were slowed down because the merges were behind.",
		func(e *Engine) float64 { return time.Duration(e.counters.delayNanoseconds.Load()).Seconds() }),
	defineCounter("write_stalls_total", "Commits that waited because all memtables were full.",
		func(e *Engine) float64 { return float64(e.counters.stallCount.Load()) }),
}

func sumFileBytes(t tree) (byteCount int64) {
	for f := range t.selectFiles() {
		byteCount += f.GetSize()
	}
	return byteCount
}

// collector exports the metrics of an engine.
type collector struct{ engine *Engine }

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, definition := range metricDefinitions {
		descriptions <- definition.description
	}
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	c.engine.closeMutex.RLock()
	defer c.engine.closeMutex.RUnlock()
	if c.engine.isClosed {
		return
	}
	for _, definition := range metricDefinitions {
		metrics <- prometheus.MustNewConstMetric(definition.description, definition.valueType, definition.getValue(c.engine))
	}
}
