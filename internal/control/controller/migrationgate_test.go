package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

func TestOnlyLastingOrLargeImbalancesCauseMigrations(t *testing.T) {
	var gate migrationGate
	for index, step := range []struct {
		now             time.Duration
		writesPerSecond float64 // of cell 1, where three other cells have 10,000
		isListing       bool
	}{
		{0, 13_000, false},
		{migrationDelay - 1, 10_000, false},
		{migrationDelay, 13_000, false},
		{2*migrationDelay - 1, 13_000, false},
		{2 * migrationDelay, 13_000, true},
		{2*migrationDelay + 1, 10_000, false},
		{2*migrationDelay + 2, 50_000, true},
		{2*migrationDelay + 3, 13_000, true},
	} {
		var cells []*wire.CellUsage
		for cell := range uint32(4) {
			cells = append(cells, &wire.CellUsage{Cell: cell + 1, StoreCount: 3, CapacityBytes: 1 << 40, WritesPerSecond: 10_000})
		}
		cells[0].WritesPerSecond = step.writesPerSecond
		total, targets := placement.PairCells(cells, placement.Policy{})
		gate.recordUsages(cells, total, placement.Policy{}, step.now)
		targets = gate.filterTargets(targets, placement.Policy{}, step.now)
		require.Equal(t, step.isListing, len(targets) > 0, "step %d", index)
	}
}

func TestLastCellToReportTheEndOfALoadGetsNoTargets(t *testing.T) {
	var gate migrationGate
	filterPairing := func(now time.Duration, writeRates ...float64) map[uint32][]*wire.CellUsage {
		var cells []*wire.CellUsage
		for index, rate := range writeRates {
			cells = append(cells, &wire.CellUsage{Cell: uint32(index + 1), StoreCount: 3, CapacityBytes: 1 << 40, WritesPerSecond: rate})
		}
		total, targets := placement.PairCells(cells, placement.Policy{})
		gate.recordUsages(cells, total, placement.Policy{}, now)
		return gate.filterTargets(targets, placement.Policy{}, now)
	}
	require.Empty(t, filterPairing(0, 10_000, 10_000, 10_000))
	require.Empty(t, filterPairing(migrationDelay, 10_000, 10_000, 10_000))
	require.Empty(t, filterPairing(migrationDelay+time.Second, 10_000, 0, 0))
}

// recordWriteRates records one pairing, and returns its permitted targets.
func recordWriteRates(gate *migrationGate, now time.Duration, writeRates []float64) map[uint32][]*wire.CellUsage {
	var cells []*wire.CellUsage
	for index, rate := range writeRates {
		cells = append(cells, &wire.CellUsage{Cell: uint32(index + 1), StoreCount: 3, CapacityBytes: 1 << 40, WritesPerSecond: rate})
	}
	total, targets := placement.PairCells(cells, placement.Policy{})
	gate.recordUsages(cells, total, placement.Policy{}, now)
	return gate.filterTargets(targets, placement.Policy{}, now)
}

func TestCellThatStaysOverloadedPlansWithItsMinimum(t *testing.T) {
	var gate migrationGate
	recordWriteRates(&gate, 0, []float64{30_000, 10_000, 10_000})
	require.Nil(t, gate.getBaseline(1, 0).Source)
	recordWriteRates(&gate, 2*migrationDelay, []float64{30_000, 10_000, 10_000})
	recordWriteRates(&gate, 2*migrationDelay+1, []float64{33_000, 10_000, 10_000})
	require.EqualValues(t, 30_000, gate.getBaseline(1, 2*migrationDelay+1).Source.GetWritesPerSecond())
}

func TestFirstCellToReportAResumedLoadSeesNoIdleTarget(t *testing.T) {
	var gate migrationGate
	recordWriteRates(&gate, 0, []float64{30_000, 10_000, 10_000})
	recordWriteRates(&gate, time.Second, []float64{0, 0, 0})
	targets := recordWriteRates(&gate, 10*time.Second, []float64{30_000, 0, 0})
	require.GreaterOrEqual(t, targets[1][0].WritesPerSecond, 10_000.0)
}

func TestLoadOfAnArrivedRangeCountsAtOnce(t *testing.T) {
	var gate migrationGate
	recordWriteRates(&gate, 0, []float64{10_000, 10_000, 10_000})
	require.Empty(t, recordWriteRates(&gate, 2*migrationDelay, []float64{10_000, 10_000, 10_000}))
	gate.recordMigratedLoad(1, &wire.LoadChange{WritesPerSecond: 4000})
	require.NotEmpty(t, recordWriteRates(&gate, 2*migrationDelay+1, []float64{14_000, 10_000, 10_000}))
}

func TestTargetsOfSettledCellsCountAsLarger(t *testing.T) {
	var gate migrationGate
	writeRates := []float64{11_800, 10_000, 10_000, 10_000}
	recordWriteRates(&gate, 0, writeRates)
	gate.recordMigration(2 * migrationDelay)
	require.EqualValues(t, 10_000, recordWriteRates(&gate, 2*migrationDelay, writeRates)[1][0].WritesPerSecond)
	require.EqualValues(t, 10_500, recordWriteRates(&gate, 2*migrationDelay+migrationSettlePeriod, writeRates)[1][0].WritesPerSecond)
}
