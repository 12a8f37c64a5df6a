package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// unevenCells is two cells, of which only the first has load.
type unevenCells struct {
	*loadedFleet
	// isWaiting makes the stores of the first cell report waiting writes.
	isWaiting bool
}

// newUnevenCells returns once the ranges have had their load for a minute.
func newUnevenCells(t *testing.T, sizeBytes uint64, readsPerSecond float64) *unevenCells {
	options := simulation.Options{CellCount: 2, CacheCount: 1}
	options.Controller.Policy.MergeDelay, options.Controller.Policy.CPUCapacity = time.Hour, 20_000
	c := &unevenCells{loadedFleet: &loadedFleet{fixture: newFixture(t, options)}}
	c.splitAtLeader(2*rangesPerCell - 1)
	c.RunFor(10 * time.Second)
	for _, route := range c.listUserRanges() {
		load := &wire.RangeLoad{RangeId: route.Range.RangeId, SizeBytes: sizeBytes}
		if c.loads = append(c.loads, load); route.Range.Cell == 1 {
			load.ReadsPerSecond = readsPerSecond
		}
	}
	c.Filter = func(packet *simloop.Packet) bool {
		if heartbeat := packet.Message.GetControl().GetHeartbeat(); c.isWaiting && heartbeat.GetStore() != nil && heartbeat.Node.Cell == 1 {
			heartbeat.Store.WriteWaitMilliseconds = 50
		}
		return c.replaceLoads(packet)
	}
	c.RunFor(time.Minute)
	return c
}

func (c *unevenCells) scaleLoads(factor float64) {
	for _, load := range c.loads {
		load.ReadsPerSecond *= factor
	}
}

func TestStallOfASteadilyBusyCellMovesNoRange(t *testing.T) {
	c := newUnevenCells(t, 1<<20, 200)
	c.isWaiting = true
	for _, factor := range []float64{0.2, 8, 1 / 1.6} { // The stall, its backlog, and the usual load.
		c.scaleLoads(factor)
		require.Zero(t, c.countMigrations(2*time.Second))
	}
	require.Positive(t, c.countMigrations(15*time.Second), "a lasting wait moves ranges")
}

func TestNewLoadLeavesASaturatedCellAtOnce(t *testing.T) {
	c := newUnevenCells(t, 1<<20, 100)
	c.isWaiting = true
	c.scaleLoads(4)
	require.Positive(t, c.countMigrations(4*time.Second))
}

func TestLargeRangesLeaveACellAfterAChronicOverload(t *testing.T) {
	c := newUnevenCells(t, 1<<30, 200)
	c.isWaiting = true
	require.Zero(t, c.countMigrations(9*time.Minute))
	require.Positive(t, c.countMigrations(2*time.Minute))
}
