package store

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	reads, writes, readErrors, shed       prometheus.Counter
	elections, splits, merges             prometheus.Counter
	lagWaitSeconds                        prometheus.Counter
	snapshots, snapshotBytes              prometheus.Counter
	replicas, leaders, awakeReplicas      prometheus.Gauge
	recoveringReplicas, divergedReplicas  prometheus.Gauge
	holders, silentHolders                prometheus.Gauge
	diskCapacityBytes, diskAvailableBytes prometheus.Gauge
	logSyncSeconds                        prometheus.Histogram

	// shedCount mirrors shed for the report to the controller.
	shedCount atomic.Int64
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "zephyr_store_" + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: "zephyr_store_" + name, Help: help})
	}
	return &metrics{
		reads:              newCounter("reads_total", "Point lookups and scans served."),
		writes:             newCounter("writes_total", "Writes proposed and applied as leader."),
		readErrors:         newCounter("read_errors_total", "Reads that failed in the database, for example on a corrupt block."),
		shed:               newCounter("shed_total", "Reads and writes refused because of load or a full disk."),
		lagWaitSeconds:     newCounter("lag_wait_seconds_total", "Time in which a flood of writes was held back for a lagging voter."),
		elections:          newCounter("elections_total", "Elections won, not counting transfers and splits."),
		splits:             newCounter("splits_total", "Splits applied as leader."),
		merges:             newCounter("merges_total", "Merges applied."),
		snapshots:          newCounter("snapshots_installed_total", "Snapshots installed."),
		snapshotBytes:      newCounter("snapshot_sent_bytes_total", "Snapshot bytes sent."),
		replicas:           newGauge("replicas", "Replicas on this store."),
		leaders:            newGauge("leaders", "Ranges that this store leads."),
		awakeReplicas:      newGauge("awake_replicas", "Replicas that are not quiescent."),
		recoveringReplicas: newGauge("recovering_replicas", "Replicas that wait for evidence from other voters, or catch up after it."),
		divergedReplicas:   newGauge("diverged_replicas", "Stopped replicas with committed entries that their range has lost."),
		holders:            newGauge("position_holders", "Stores that keep this store's log position: 5 or 0."),
		silentHolders:      newGauge("silent_position_holders", "Position holders that do not answer."),
		diskCapacityBytes:  newGauge("disk_capacity_bytes", "Size of the data directory's file system."),
		diskAvailableBytes: newGauge("disk_available_bytes", "Free space of the data directory's file system."),
		logSyncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "zephyr_store_log_sync_seconds", Help: "Time to write and fsync one batch of the Raft log.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}),
	}
}

// countShed is safe for concurrent use.
func (m *metrics) countShed(count int) {
	if count > 0 {
		m.shedCount.Add(int64(count))
		m.shed.Add(float64(count))
	}
}
