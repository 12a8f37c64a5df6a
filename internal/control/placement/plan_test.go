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
	for _, rangeCount := range []int{1, 4, 20, 300} {
		for _, storeCount := range []int{3, 6, 12} {
			t.Run(fmt.Sprintf("%d ranges on %d stores", rangeCount, storeCount), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(20) {
					c := newLoadedCell(seed, storeCount, 3, rangeCount)
					c.runUntilStable(t, 1000)
					// Three stores can each be a tenth below the mean, and the fourth of their zone keeps what they lack.
					c.requireBalance(t, 0.31)
					c.requireNoEmptyStore(t, 0.8)
					c.requireDistinctZones(t)
				}
			})
		}
	}
}

func TestNoisyLoadRarelyCausesActions(t *testing.T) {
	c, random := newLoadedCell(1, 6, 3, 200), rand.New(rand.NewPCG(2, 0))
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

func TestFreshlySplitHotRangesScatterBeforeLargeOnesMove(t *testing.T) {
	c := newLoadedCell(1, 6, 1, 24)
	c.runUntilStable(t, 1000)
	var hot []*Range
	for range 12 {
		hot = append(hot, c.addRange(Load{Writes: 17_000, SizeBytes: 2 * mebibyte}, 1, 2, 3))
	}
	for range 20 {
		for _, action := range c.runPlan(t) {
			require.True(t, action.Kind == Transfer || slices.Contains(hot, action.Range), "a cold range moved")
		}
	}
	require.Less(t, c.getMaxUtilization(), 0.55)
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
	require.Equal(t, "healthy", NewTopology(nil, nil).AssessRange(system, 3, func(id uint32) bool { return id > 2 }).String(), "the counts leave out system ranges")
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
	require.InEpsilon(t, 2*usage[1].SizeBytes, usage[6].SizeBytes, 0.2)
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
	require.Equal(t, ForLoad, Plan(&c.Summary)[0].Reason)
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
	c.runUntilStable(t, 100)
	require.True(t, slices.ContainsFunc(c.Ranges, func(r *Range) bool { return slices.Contains(r.Stores, 4) }))
}
