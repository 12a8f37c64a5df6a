package controller_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

const (
	loadedCellCount = 8
	rangesPerCell   = 16
	// With tightCPUCapacity, the average cell is just short of being near its capacity.
	tightCPUCapacity = 220_000
)

// loadedFleet is a cluster whose controllers receive generated loads in the stores' reports.
type loadedFleet struct {
	*fixture
	loads []*wire.RangeLoad
	// isLoadPaused makes all reported rates zero.
	isLoadPaused bool
}

// newLoadedFleet returns a fleet in which one indivisible range has the writes of about 1.5 cells.
func newLoadedFleet(t *testing.T, cpuCapacity float64) *loadedFleet {
	options := simulation.Options{CellCount: loadedCellCount, CacheCount: 1}
	options.Controller.Policy.MergeDelay, options.Controller.Policy.CPUCapacity = time.Hour, cpuCapacity
	f, random := &loadedFleet{fixture: newFixture(t, options)}, rand.New(rand.NewPCG(1, 0))
	f.splitAtLeader(loadedCellCount*rangesPerCell - 1)
	f.RunFor(10 * time.Second)
	for _, route := range f.listUserRanges() {
		f.loads = append(f.loads, &wire.RangeLoad{
			RangeId: route.Range.RangeId, SizeBytes: (128 + random.Uint64N(384)) << 20,
			ReadsPerSecond: 4000 * math.Exp(random.NormFloat64()), WritesPerSecond: 1000 * math.Exp(random.NormFloat64()),
		})
	}
	f.loads[0].WritesPerSecond = 48_000
	f.Filter = f.replaceLoads
	return f
}

func (f *loadedFleet) replaceLoads(packet *simloop.Packet) bool {
	heartbeat := packet.Message.GetControl().GetHeartbeat()
	if report := heartbeat.GetStore(); report != nil {
		report.Loads = nil
		for _, load := range f.loads {
			if f.Ranges.FindByID(load.RangeId).GetLeaderStoreId() == heartbeat.NodeId {
				reported := proto.CloneOf(load)
				if f.isLoadPaused {
					reported.ReadsPerSecond, reported.WritesPerSecond = 0, 0
				}
				report.Loads = append(report.Loads, reported)
			}
		}
	}
	return true
}

// countMigrations runs for duration, and returns how many times a range changed its cell.
func (f *loadedFleet) countMigrations(duration time.Duration) (count int) {
	for range duration / time.Second {
		routes := f.listUserRanges()
		var cells []uint32
		for _, route := range routes {
			cells = append(cells, route.Range.Cell)
		}
		f.RunFor(time.Second)
		for index, route := range routes {
			if f.Ranges.FindByID(route.Range.RangeId).Range.Cell != cells[index] {
				count++
			}
		}
	}
	return count
}

func TestBalancedCellsStayBalancedThroughPausesInTheLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	const pauseCount = 3
	f := newLoadedFleet(t, tightCPUCapacity)
	require.Positive(t, f.countMigrations(90*time.Second))
	require.Zero(t, f.countMigrations(30*time.Second))
	migrationCount := 0
	for range pauseCount {
		f.isLoadPaused = true
		require.Zero(t, f.countMigrations(13*time.Second))
		f.isLoadPaused = false
		migrationCount += f.countMigrations(24 * time.Second)
	}
	require.LessOrEqual(t, migrationCount, 2*pauseCount)
}

func TestNoisyLoadRarelyCausesMigrations(t *testing.T) {
	t.Run("spare capacity", func(t *testing.T) { require.Zero(t, countMigrationsUnderNoise(newLoadedFleet(t, 0))) })
	t.Run("near capacity", func(t *testing.T) {
		require.LessOrEqual(t, countMigrationsUnderNoise(newLoadedFleet(t, tightCPUCapacity)), loadedCellCount*rangesPerCell/6)
	})
}

func countMigrationsUnderNoise(f *loadedFleet) int {
	f.Filter = func(packet *simloop.Packet) bool {
		f.replaceLoads(packet)
		heartbeat := packet.Message.GetControl().GetHeartbeat()
		for _, load := range heartbeat.GetStore().GetLoads() {
			factor := 1 + 0.15*rand.New(rand.NewPCG(uint64(heartbeat.Node.Cell), uint64(f.Now()/time.Second))).NormFloat64()
			load.ReadsPerSecond, load.WritesPerSecond = factor*load.ReadsPerSecond, factor*load.WritesPerSecond
		}
		return true
	}
	f.RunFor(90 * time.Second)
	return f.countMigrations(2 * time.Minute)
}
