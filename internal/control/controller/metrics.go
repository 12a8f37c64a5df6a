package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics is shared by the controllers of one process. A gauge is 0 or absent while the process
// does not run the controller that sets it.
type metrics struct {
	isLeader, ranges, underReplicated, unavailable, leaderless, underWitnessed, atRisk, inconsistent, moves prometheus.Gauge

	nodes, faults                           *prometheus.GaugeVec
	events, failedOperations, verifications *prometheus.CounterVec

	cells, spans prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "zephyr_controller_"
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	return &metrics{
		isLeader:        newGauge("is_leader", "1 if this store runs its cell's controller."),
		ranges:          newGauge("ranges", "User ranges in the cell."),
		underReplicated: newGauge("under_replicated_ranges", "Ranges with a voter on a suspect or dead store, or one that lags by over a second."),
		unavailable:     newGauge("unavailable_ranges", "Ranges without a majority of working replicas, or that wait for a voter. Keys that no store reports count as one."),
		leaderless:      newGauge("leaderless_ranges", "Ranges without a known leader on a working store."),
		underWitnessed:  newGauge("under_witnessed_ranges", "Ranges with fewer than 3 working witnesses."),
		atRisk:          newGauge("at_risk_ranges", "Ranges that the loss of one machine or zone would stop."),
		inconsistent:    newGauge("inconsistent_ranges", "Ranges whose last verification found different checksums."),
		moves:           newGauge("moves_in_progress", "Ranges that are being copied within, into or out of the cell."),
		nodes: factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "nodes", Help: "Nodes of the cell."},
			[]string{"role", "state"}),
		faults:           factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "faults", Help: "Nodes of the cell that run with a fault."}, []string{"fault"}),
		events:           newCounters("events_total", "Splits, merges, moves, transfers and membership changes.", "kind"),
		failedOperations: newCounters("failed_operations_total", "Operations on ranges that were refused or timed out.", "kind"),
		verifications:    newCounters("verifications_total", "Checksum comparisons: consistent, inconsistent or incomplete.", "result"),
		cells:            newGauge("root_cells", "Cells in the root controller's directory."),
		spans:            newGauge("root_spans", "Spans in the root controller's directory."),
	}
}

func (m *metrics) clearCell() {
	for _, gauge := range []prometheus.Gauge{
		m.isLeader, m.ranges, m.underReplicated, m.unavailable, m.leaderless, m.underWitnessed, m.atRisk, m.inconsistent, m.moves,
	} {
		gauge.Set(0)
	}
	m.nodes.Reset()
	m.faults.Reset()
}

func (m *metrics) clearRoot() {
	m.cells.Set(0)
	m.spans.Set(0)
}
