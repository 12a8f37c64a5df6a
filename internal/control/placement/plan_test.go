package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newLoadedCell returns a cell whose ranges are all on its first 3 stores.
func newLoadedCell(seed uint64, storeCount, zoneCount, rangeCount int) *modelCell {
	c, random := newModelCell(1, storeCount, zoneCount), rand.New(rand.NewPCG(seed, 0))
	for range rangeCount {
		c.addRange(drawLoad(random), 1, 2, 3)
	}
	return c
}

func TestAddedStoresGetTheirShareAndMovesStop(t *testing.T) {
	for _, rangeCount := range []int{4, 20, 300} {
		for _, storeCount := range []int{3, 6, 12} {
			t.Run(fmt.Sprintf("%d ranges on %d stores", rangeCount, storeCount), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(5) {
					if testing.Short() && seed > 0 {
						break
					}
					c := newLoadedCell(seed, storeCount, 3, rangeCount)
					c.Policy = Policy{MinSplitBytes: mebibyte, MinStoreLoad: 1}
					for _, r := range c.Ranges {
						r.Reads, r.Writes = r.Reads*60/float64(min(rangeCount, 60)), r.Writes*60/float64(min(rangeCount, 60))
					}
					planCount := c.runUntilStable(t, 1000)
					t.Logf("%d plans, actions %v, deviations %.3f %.3f %.3f", planCount, c.actionCounts,
						c.getDeviation(leaderLoad), c.getDeviation(writeLoad), c.getDeviation(storedBytes))
					c.requireBalance(t, 0.15)
					c.requireDistinctZones(t)
				}
			})
		}
	}
}

// The search is greedy, so a cell with few ranges may stop with a store just outside the tolerance.
func TestFewGrownCellsStayUneven(t *testing.T) {
	t.Parallel()
	const seedCount = 100
	var unevenCells []string
	for _, rangeCount := range []int{4, 20} {
		for _, storeCount := range []int{3, 6, 12} {
			for seed := range uint64(seedCount) {
				c := newBalancedCell(t, seed, storeCount, rangeCount)
				c.requireBalance(t, 0.3)
				if deviation := max(c.getDeviation(leaderLoad), c.getDeviation(writeLoad), c.getDeviation(storedBytes)); deviation > 0.15 {
					unevenCells = append(unevenCells, fmt.Sprintf("%d ranges on %d stores with seed %d: %.3f", rangeCount, storeCount, seed, deviation))
				}
			}
		}
	}
	t.Logf("%d uneven cells: %q", len(unevenCells), unevenCells)
	require.LessOrEqual(t, len(unevenCells), 9) // The mean is 3.6.
}

// newBalancedCell returns a newLoadedCell in 3 zones after the planner has stopped.
func newBalancedCell(t *testing.T, seed uint64, storeCount, rangeCount int) *modelCell {
	c := newLoadedCell(seed, storeCount, 3, rangeCount)
	c.Policy = Policy{MinSplitBytes: mebibyte, MinStoreLoad: 1}
	for _, r := range c.Ranges {
		r.Reads, r.Writes = r.Reads*60/float64(min(rangeCount, 60)), r.Writes*60/float64(min(rangeCount, 60))
	}
	c.splitHotRanges()
	c.runUntilStable(t, 1000)
	c.requireDistinctZones(t)
	return c
}

func TestNoisyLoadRarelyCausesActions(t *testing.T) {
	c, random := newLoadedCell(1, 6, 3, 200), rand.New(rand.NewPCG(2, 0))
	c.Policy.MinStoreLoad = 1
	var loads []Load
	c.runUntilStable(t, 1000)
	for _, r := range c.Ranges {
		loads = append(loads, r.Load)
	}
	clear(c.actionCounts)
	const planCount = 500
	for range planCount {
		for index, load := range loads {
			c.Ranges[index].Reads = load.Reads * (0.8 + 0.4*random.Float64())
			c.Ranges[index].Writes = load.Writes * (0.8 + 0.4*random.Float64())
		}
		c.runPlan(t)
	}
	t.Logf("actions %v", c.actionCounts)
	require.LessOrEqual(t, c.actionCounts[Move], planCount/100)
	require.LessOrEqual(t, c.actionCounts[Transfer], planCount/10)
}

func TestNoisyLoadRarelyMovesRangesOfSettledCells(t *testing.T) {
	t.Parallel()
	const planCount = 500
	const seedCount = 10
	firstMoveSum, laterMoveCount, transferCount := 0, 0, 0
	for seed := range uint64(seedCount) {
		c, random := newLoadedCell(seed, 6, 3, 200), rand.New(rand.NewPCG(seed, 1))
		c.Policy.MinStoreLoad = 1
		var loads []Load
		c.runUntilStable(t, 1000)
		for _, r := range c.Ranges {
			loads = append(loads, r.Load)
		}
		clear(c.actionCounts)
		firstMoveCount := -1
		for range planCount {
			for index, load := range loads {
				c.Ranges[index].Reads = load.Reads * (0.8 + 0.4*random.Float64())
				c.Ranges[index].Writes = load.Writes * (0.8 + 0.4*random.Float64())
			}
			// Until the cell has settled, the noise takes part in the first round of balancing.
			if c.runPlan(t); c.IsSettled && firstMoveCount < 0 {
				firstMoveCount = c.actionCounts[Move]
			}
		}
		require.GreaterOrEqual(t, firstMoveCount, 0, "seed %d: the cell did not settle", seed)
		require.LessOrEqual(t, c.actionCounts[Transfer], planCount/10, "seed %d", seed)
		firstMoveSum += firstMoveCount
		laterMoveCount += c.actionCounts[Move] - firstMoveCount
		transferCount += c.actionCounts[Transfer]
	}
	t.Logf("%d first moves, %d later moves, %d transfers", firstMoveSum, laterMoveCount, transferCount)
	// The means are 55, 0 and 36.
	require.LessOrEqual(t, firstMoveSum, 80)
	require.LessOrEqual(t, laterMoveCount, 1)
	require.LessOrEqual(t, transferCount, 100)
}

func TestSizeJumpsUnderHeavyWritesMoveNothing(t *testing.T) {
	c, random := newModelCell(1, 6, 1), rand.New(rand.NewPCG(1, 0))
	for _, writes := range []float64{8000, 0} {
		for range 12 {
			c.addRange(Load{Writes: writes, SizeBytes: 32 * mebibyte}, 1, 2, 3)
			c.addRange(Load{Writes: writes, SizeBytes: 32 * mebibyte}, 4, 5, 6)
		}
	}
	c.runUntilStable(t, 1000)
	clear(c.actionCounts)
	for range 100 {
		for _, r := range c.Ranges[:24] {
			r.SizeBytes = uint64(32+random.IntN(64)) * mebibyte
		}
		c.runPlan(t)
	}
	require.Zero(t, c.actionCounts[Move])
}

func TestUnevenCountsWaitUntilTheCellIsQuiet(t *testing.T) {
	c := newModelCell(1, 6, 1)
	busy := []*Range{c.addRange(Load{Writes: 20_000}, 1, 2, 3), c.addRange(Load{Writes: 20_000}, 4, 5, 6)}
	for range 20 {
		c.addRange(Load{}, 1, 2, 3)
	}
	c.runUntilStable(t, 100)
	require.Zero(t, c.actionCounts[Move])
	busy[0].Writes, busy[1].Writes = 0, 0
	c.runUntilStable(t, 100)
	require.Less(t, c.getDeviation(replicaCount), 0.15)
}

func TestFreshlySplitHotRangesScatterBeforeLargeOnesMove(t *testing.T) {
	c := newLoadedCell(1, 6, 1, 24)
	c.runUntilStable(t, 1000)
	var hot []*Range
	for range 12 {
		hot = append(hot, c.addRange(Load{Writes: 17_000, SizeBytes: 2 * mebibyte}, 1, 2, 3))
	}
	for planCount := 0; c.getDeviation(writeLoad) > 0.2; planCount++ {
		require.Less(t, planCount, 5)
		for _, action := range c.runPlan(t) {
			require.True(t, action.Kind == Transfer || slices.Contains(hot, action.Range), "a cold range moved")
		}
	}
	leaders := map[uint32]bool{}
	for _, r := range hot {
		leaders[r.Leader] = true
	}
	require.Len(t, leaders, 6)
	c.runUntilStable(t, 100)
	c.requireBalance(t, 0.15)
}

func TestUnsplittableHotRangeMovesNoOtherRange(t *testing.T) {
	c := newLoadedCell(1, 6, 1, 60)
	for _, r := range c.Ranges {
		r.Load = Load{Reads: 500, Writes: 100, SizeBytes: 16 * mebibyte}
	}
	c.runUntilStable(t, 1000)
	clear(c.actionCounts)
	c.Ranges[0].Writes = 200_000
	c.runUntilStable(t, 100)
	require.Zero(t, c.actionCounts[Move]+c.actionCounts[Split])
	require.Equal(t, 1, Assess(&c.Summary).Nodes[c.Ranges[0].Leader].LeaderCount, "the other leaders leave the hot store")
}

func TestUnsplittableHotRangeSplitsNoCoarseNeighbour(t *testing.T) {
	c := newModelCell(1, 6, 1)
	c.addRange(Load{Writes: 200_000}, 1, 2, 3)
	for _, stores := range [][]uint32{{2, 4, 5}, {4, 5, 6}, {5, 6, 3}, {6, 4, 3}} {
		c.addRange(Load{Reads: 4000, Writes: 1000, SizeBytes: 32 * mebibyte}, stores...)
	}
	c.runUntilStable(t, 100)
	require.Zero(t, c.actionCounts[Split])
}

func TestRangeThatIsAboutToSplitStaysInPlace(t *testing.T) {
	c := newModelCell(1, 6, 1)
	for range 2 {
		c.addRange(Load{Writes: 100_000}, 1, 2, 3).IsAboutToSplit = true
	}
	require.Empty(t, Plan(&c.Summary))
	c.Ranges[0].IsAboutToSplit = false
	require.NotEmpty(t, Plan(&c.Summary))
}

func TestMovesWaitForARangeThatIsAboutToSplit(t *testing.T) {
	c := newModelCell(1, 6, 1)
	for leader := range uint32(3) {
		c.addRange(Load{Writes: 30_000}, 1, 2, 3).Leader = leader + 1
	}
	hot := c.addRange(Load{Writes: 200_000}, 1, 2, 3)
	hot.IsAboutToSplit = true
	c.runUntilStable(t, 10)
	require.Zero(t, c.actionCounts[Move])
	hot.IsAboutToSplit = false
	c.runUntilStable(t, 100)
	require.Positive(t, c.actionCounts[Move])
}

func TestEqualHotRangesDoNotAlternateBetweenStores(t *testing.T) {
	c, random := newModelCell(1, 6, 1), rand.New(rand.NewPCG(1, 0))
	for range 7 {
		c.addRange(Load{Writes: 20_000, SizeBytes: 4 * mebibyte}, 1, 2, 3)
	}
	c.runUntilStable(t, 100)
	clear(c.actionCounts)
	for range 500 {
		for _, r := range c.Ranges {
			r.Writes = 20_000 * (0.92 + 0.16*random.Float64())
		}
		c.runPlan(t)
	}
	require.Empty(t, c.actionCounts)
}

// The noise exceeds the hysteresis only if all seven ranges are at its extremes at once.
func TestEqualHotRangesRarelyMoveInALongRun(t *testing.T) {
	t.Parallel()
	c, random := newModelCell(1, 6, 1), rand.New(rand.NewPCG(1, 0))
	for range 7 {
		c.addRange(Load{Writes: 20_000, SizeBytes: 4 * mebibyte}, 1, 2, 3)
	}
	c.runUntilStable(t, 100)
	const planCount = 50_000
	actionCount := 0
	for range planCount {
		for _, r := range c.Ranges {
			r.Writes = 20_000 * (0.92 + 0.16*random.Float64())
		}
		actionCount += len(c.runPlan(t))
	}
	t.Logf("%d actions", actionCount)
	require.LessOrEqual(t, actionCount, 35) // The mean is 21.
}

func TestBackoffDelaysBalancingButNotRepair(t *testing.T) {
	c := newLoadedCell(1, 4, 1, 20)
	for _, r := range c.Ranges {
		r.MovableAt = time.Hour
	}
	c.runUntilStable(t, 100)
	require.Zero(t, c.actionCounts[Move]+c.actionCounts[Split])
	c.Stores[2].State = Dead
	c.runUntilStable(t, 100)
	require.Equal(t, 20, c.actionCounts[Move])
}

func TestRepairRespectsStatesAndBudgets(t *testing.T) {
	c := newLoadedCell(1, 6, 3, 60)
	c.runUntilStable(t, 1000)
	system := c.addRange(Load{}, 2, 1, 3)
	system.IsSystem, system.Witnesses = true, nil

	c.Stores[0].State = Suspect
	for _, action := range Plan(&c.Summary) {
		require.Equal(t, slices.Contains(action.Range.Stores, 1), slices.Contains(action.Target.Stores, 1), "a suspect store keeps its replicas")
	}

	c.Stores[0].State = Dead
	actions := c.runPlan(t)
	require.Same(t, system, actions[0].Range)
	// Store 4 is the only other one in the zone of store 1, so it receives every repair. Its budget admits three
	// large ranges, or more small ones.
	var repairedBytes uint64
	for _, action := range actions {
		if action.Reason == ForRepair {
			repairedBytes += min(action.Range.SizeBytes+4*mebibyte, 64*mebibyte)
		}
	}
	require.LessOrEqual(t, repairedBytes, uint64(3*64*mebibyte))
	require.LessOrEqual(t, len(slices.DeleteFunc(actions, func(a Action) bool { return a.Reason != ForRepair })), 3)
	c.runUntilStable(t, 1000)
	c.requireDistinctZones(t)

	c.Stores[1].State = Draining
	c.runUntilStable(t, 1000)
	c.requireDistinctZones(t)
	assessment := Assess(&c.Summary)
	require.Zero(t, assessment.UnderReplicatedCount)
	require.Zero(t, assessment.Nodes[1].RangeCount+assessment.Nodes[2].RangeCount)
	require.Equal(t, "healthy", AssessRange(system, 3, func(id uint32) bool { return id > 2 }).String(), "the counts leave out system ranges")
	require.Empty(t, system.Witnesses)
}

func TestRangeWithoutQuorumIsLeftAlone(t *testing.T) {
	c := newLoadedCell(1, 6, 1, 1)
	c.Stores[1].State, c.Stores[2].State = Dead, Suspect
	require.Empty(t, Plan(&c.Summary))
	require.Equal(t, 1, Assess(&c.Summary).UnavailableCount)
}

func TestReplicasLeaveSharedMachinesOnlyIfThereAreOthers(t *testing.T) {
	c := newModelCell(1, 5, 1)
	r := c.addRange(Load{}, 1, 2, 3)
	for index := range c.Stores {
		c.Stores[index].Machine = "a"
	}
	require.Empty(t, Plan(&c.Summary))
	c.Stores[3].Machine, c.Stores[4].Machine = "b", "c"
	c.runUntilStable(t, 10)
	require.Subset(t, r.Stores, []uint32{4, 5})
}

func TestBytesFollowDiskSpace(t *testing.T) {
	c := newModelCell(1, 7, 1)
	for range 200 {
		c.addRange(Load{SizeBytes: 256 * mebibyte}, 1, 2, 3)
	}
	capacities := []uint64{100 << 30, 100 << 30, 100 << 30, 100 << 30, 100 << 30, 200 << 30, 100 << 30}
	for isStable := false; !isStable; isStable = len(c.runPlan(t)) == 0 {
		usage := Assess(&c.Summary).Nodes
		for index, capacity := range capacities {
			store := &c.Stores[index]
			store.CapacityBytes, store.AvailableBytes = capacity, capacity-usage[store.ID].SizeBytes
		}
		c.Stores[6].AvailableBytes = 1 << 30 // filled by other files
	}
	usage := Assess(&c.Summary).Nodes
	require.InEpsilon(t, 2*usage[1].SizeBytes, usage[6].SizeBytes, 0.15)
	require.Zero(t, usage[7].RangeCount)
}

func TestStoreWithUnknownDiskKeepsItsReplicas(t *testing.T) {
	c := newModelCell(1, 4, 1)
	for index := range uint32(40) {
		c.addRange(Load{SizeBytes: 256 * mebibyte}, 1+index%4, 1+(index+1)%4, 1+(index+2)%4)
	}
	for index := range 3 {
		c.Stores[index].CapacityBytes, c.Stores[index].AvailableBytes = 100<<30, 90<<30
	}
	require.Empty(t, Plan(&c.Summary))
}

func TestWitnessesChangeOnlyWhenNeeded(t *testing.T) {
	c := newModelCell(1, 3, 1)
	r := c.addRange(Load{}, 1, 2, 3)
	r.Witnesses, c.Witnesses[2].State = nil, Suspect
	require.Empty(t, Plan(&c.Summary), "two witnesses make no set")
	c.Witnesses[2].State = Live
	c.runUntilStable(t, 2)
	require.Len(t, r.Witnesses, 3)

	c.addWitnesses(1)
	c.Witnesses[0].State = Suspect
	require.Empty(t, Plan(&c.Summary))

	c.Witnesses[0].State, c.Witnesses[1].State = Draining, Dead
	c.runUntilStable(t, 2)
	require.ElementsMatch(t, []uint32{firstWitnessID, firstWitnessID + 2, firstWitnessID + 3}, r.Witnesses, "the only spare replaces the dead one")
}

func TestGrossWitnessImbalanceIsCorrected(t *testing.T) {
	c := newLoadedCell(1, 3, 1, 100)
	c.addWitnesses(3)
	c.runUntilStable(t, 1000)
	usage := Assess(&c.Summary).Nodes
	for _, witness := range c.Witnesses {
		require.Positive(t, usage[witness.ID].RangeCount)
	}
	require.Less(t, c.actionCounts[ChangeWitnesses], 150)
}

func TestSmallColdNeighboursMerge(t *testing.T) {
	c := newModelCell(1, 6, 3)
	for range 40 {
		c.addRange(Load{}, 1, 2, 3).IsCold = true
	}
	hot, pinned, large := c.Ranges[10], c.Ranges[20], c.Ranges[30]
	hot.IsCold, pinned.IsPinned, large.SizeBytes = false, true, 6*mebibyte
	c.runUntilStable(t, 20)
	require.Len(t, c.Ranges, 40, "nothing merges before the delay")
	require.Positive(t, c.actionCounts[Move])

	c.Now += time.Hour
	c.runUntilStable(t, 100)
	require.Len(t, c.Ranges, 6)
	require.Subset(t, c.Ranges, []*Range{hot, pinned, large})
}

func TestDisabledLoadSplitsLeaveAHotRangeWhole(t *testing.T) {
	c := newModelCell(1, 3, 1)
	c.addRange(Load{Reads: 50_000, SizeBytes: 64 * mebibyte}, 1, 2, 3)
	require.Equal(t, Split, Plan(&c.Summary)[0].Kind)
	c.Policy.DisableLoadSplits = true
	require.Empty(t, Plan(&c.Summary))
}

func TestCoarseRangeIsHalvedByLoadOnceItIsSteady(t *testing.T) {
	c := newModelCell(1, 3, 1)
	r := c.addRange(Load{Reads: 50_000, SizeBytes: 64 * mebibyte}, 1, 2, 3)
	r.IsFluctuating = true
	require.Empty(t, Plan(&c.Summary))
	r.IsFluctuating = false
	require.True(t, Plan(&c.Summary)[0].IsByLoad)
}

func TestPlanIsDeterministic(t *testing.T) {
	c := newLoadedCell(1, 12, 3, 200)
	c.Stores[2].State = Dead
	require.Equal(t, Plan(&c.Summary), Plan(&c.Summary))
}

func BenchmarkPlan(b *testing.B) {
	c, random := newModelCell(1, 12, 3), rand.New(rand.NewPCG(1, 0))
	for range 25_000 {
		stores := []uint32{1 + 3*random.Uint32N(4), 2 + 3*random.Uint32N(4), 3 + 3*random.Uint32N(4)}
		random.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
		c.addRange(drawLoad(random), stores...)
	}
	c.runUntilStable(b, 1000)
	run := func(b *testing.B) {
		for b.Loop() {
			Plan(&c.Summary)
			Assess(&c.Summary)
		}
	}
	b.Run("balanced", run)
	c.Stores = newModelCell(1, 15, 3).Stores
	b.Run("three empty stores", run)
	c.Stores[0].State = Dead
	b.Run("dead store", run)
}

func TestLeadersAreBalancedByTheLoadThatFollowsThem(t *testing.T) {
	c := newModelCell(1, 3, 3)
	c.addRange(Load{Reads: 90_000, ScanShare: 1}, 1, 2, 3)
	for range 3 {
		c.addRange(Load{Reads: 30_000}, 2, 3, 1)
		c.addRange(Load{Reads: 30_000}, 3, 1, 2)
	}
	for range 10 {
		c.runPlan(t)
	}
	lookupsByStore := map[uint32]float64{}
	for _, r := range c.Ranges {
		lookupsByStore[r.Leader] += r.Reads * (1 - r.ScanShare)
	}
	require.Equal(t, map[uint32]float64{1: 60_000, 2: 60_000, 3: 60_000}, lookupsByStore)
}

func TestRangeThatFitsNoOtherStoreIsSplitToRelieveFullStores(t *testing.T) {
	c := newModelCell(1, 4, 1)
	r := c.addRange(Load{SizeBytes: 320 * mebibyte}, 1, 2, 3)
	for index := range c.Stores {
		store := &c.Stores[index]
		store.CapacityBytes, store.AvailableBytes, store.ReserveBytes = 400*mebibyte, 370*mebibyte, 50*mebibyte
		if slices.Contains(r.Stores, store.ID) {
			store.AvailableBytes -= r.SizeBytes
		}
	}
	c.Now = SettlePeriod
	c.runUntilStable(t, 100)
	require.True(t, slices.ContainsFunc(c.Ranges, func(r *Range) bool { return slices.Contains(r.Stores, 4) }))
}
