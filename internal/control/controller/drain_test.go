package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/test/simulation"
)

func (f *fixture) sendDrain(cell uint32, drain *zephyrv1.DrainRequest) *wire.Message {
	return f.call(&wire.Control{Cell: cell, Body: &wire.Control_Drain{Drain: drain}})
}

func (f *fixture) observeCellDrain(cell uint32) *zephyrv1.DrainResponse {
	return f.sendDrain(cell, &zephyrv1.DrainRequest{Cell: cell, ObserveOnly: true}).GetControlResponse().GetDrain()
}

// listCells returns the cells in the root's directory.
func (f *fixture) listCells() []uint32 {
	return f.requireCall(&wire.Control{Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}).GetListCells().Cells
}

func (f *fixture) listNodeStates(node *simulation.Node) (states []string) {
	for _, status := range f.getStatus(node.Cell).Nodes {
		if status.Address == node.Address {
			states = append(states, status.State)
		}
	}
	return states
}

func (f *fixture) killCell(cell uint32) {
	for _, node := range f.Nodes {
		if node.Cell == cell {
			node.Kill()
		}
	}
}

func TestDelayedDrainDoesNotUndoACancellation(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 4})
	store := f.GetNodes(1, simulation.RoleStore)[3]
	delayed := &zephyrv1.DrainRequest{Node: store.Name, IfOrderCount: new(uint64(0))}
	cancellation := &zephyrv1.DrainRequest{Node: store.Name, Cancel: true, IfOrderCount: new(uint64(0))}
	require.Nil(t, f.sendDrain(1, cancellation).GetError())
	f.restartController(1)
	require.Contains(t, f.sendDrain(1, delayed).GetError().GetMessage(), "superseded")
	require.Nil(t, f.sendDrain(1, cancellation).GetError(), "a repeated order succeeds")

	observed := f.sendDrain(1, &zephyrv1.DrainRequest{Node: store.Name, ObserveOnly: true}).GetControlResponse().GetDrain()
	require.False(t, observed.IsDraining)
	require.EqualValues(t, 1, observed.OrderCount)
}

func TestDrainOutlastsTheRetirementOfItsNode(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 4, WitnessCount: 4})
	var nodes []*simulation.Node
	for _, role := range []wire.NodeRole{simulation.RoleStore, simulation.RoleWitness, simulation.RoleCache} {
		candidates := f.GetNodes(1, role)
		nodes = append(nodes, candidates[len(candidates)-1])
	}
	requireState := func(expected ...string) {
		t.Helper()
		for _, node := range nodes {
			f.waitUntil(fmt.Sprintf("%s to be %v", node.Name, expected), func() bool { return slices.Equal(f.listNodeStates(node), expected) })
		}
	}
	for _, node := range nodes {
		require.Nil(t, f.drain(node).GetError())
	}
	requireState("drained")
	for _, node := range nodes {
		node.Kill()
	}
	f.RunFor(5 * time.Second)
	for _, node := range nodes {
		require.Equal(t, []string{"drained"}, f.listNodeStates(node), node.Name)
	}
	requireState()
	f.StartAll()
	f.RunFor(10 * time.Second)
	requireState("drained")
	for _, node := range nodes {
		require.Nil(t, f.sendDrain(1, &zephyrv1.DrainRequest{Node: node.Name, Cancel: true}).GetError())
	}
	requireState("live")
}

func TestDeadStoreIsRetiredOnceAnotherHasItsNameAndRanges(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 4})
	stores := f.GetNodes(1, simulation.RoleStore)
	replaced, replacement := stores[2], stores[3]
	replaced.Kill()
	replacement.Kill()
	replacement.Name = replaced.Name
	replacement.Start()
	f.RunFor(time.Minute)
	require.Empty(t, f.listNodeStates(replaced))
	require.Equal(t, []string{"live"}, f.listNodeStates(replacement))
}

func TestDrainedCellLeavesTheCluster(t *testing.T) {
	for _, cell := range []uint32{1, 2} { // Cell 1 also has the root range.
		t.Run(fmt.Sprint("cell ", cell), func(t *testing.T) {
			f := newFixture(t, simulation.Options{CellCount: 3})
			f.splitAtLeaderAcrossCells(11)
			f.requireService("005")
			require.Nil(t, f.sendDrain(cell, &zephyrv1.DrainRequest{Cell: cell}).GetError())
			f.RunFor(20 * time.Millisecond)
			f.restartController(cell)
			f.waitUntil("the removal", func() bool { return !slices.Contains(f.listCells(), cell) })
			require.Contains(t, f.sendDrain(cell, &zephyrv1.DrainRequest{Cell: cell, Cancel: true}).GetError().GetMessage(), "has left")

			f.killCell(cell)
			f.restartController(3)
			for index := range 12 {
				f.requireService(fmt.Sprintf("%03d", index))
			}
			require.Len(t, f.listCells(), 2)
			var systemRangeCount uint32
			for _, other := range f.listCells() {
				f.waitUntil("a healthy cell", func() bool {
					status := f.getStatus(other)
					return status.UnderReplicatedRangeCount == 0 && !status.MayLackRanges && status.RangeCount > 0
				})
				systemRangeCount += f.getStatus(other).SystemRangeCount
			}
			require.EqualValues(t, 3, systemRangeCount)
		})
	}
}

// splitAtLeaderAcrossCells splits the first user range, and waits until every cell has a part.
func (f *fixture) splitAtLeaderAcrossCells(count int) {
	f.splitAtLeader(count)
	f.waitUntil("ranges in every cell", func() bool {
		return !slices.ContainsFunc(f.listCells(), func(cell uint32) bool { return f.getStatus(cell).RangeCount == 0 })
	})
}

func newFixtureWithTwoKnownCells(t *testing.T) *fixture {
	f := newFixture(t, simulation.Options{CellCount: 2})
	f.waitUntil("cell 2 knows of cell 1", func() bool {
		return len(f.requireCall(&wire.Control{Cell: 2, Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}).GetListCells().Cells) == 2
	})
	return f
}

func TestLastCellIsNotDrainedAndADrainCanBeCancelled(t *testing.T) {
	f := newFixtureWithTwoKnownCells(t)
	store := f.GetNodes(2, simulation.RoleStore)[2]
	store.Kill()
	require.Nil(t, f.sendDrain(2, &zephyrv1.DrainRequest{Cell: 2}).GetError())
	f.RunFor(5 * time.Second)
	require.Contains(t, f.observeCellDrain(2).Obstacle, store.Name+" is down")
	require.Contains(t, f.sendDrain(1, &zephyrv1.DrainRequest{Cell: 1}).GetError().GetMessage(), "only cell in service")

	require.Nil(t, f.sendDrain(2, &zephyrv1.DrainRequest{Cell: 2, Cancel: true}).GetError())
	store.Start()
	f.splitAtLeaderAcrossCells(7)
}

// The target cell grants a placement, and the source carries the move out only after the removal.
func TestRemovedCellRefusesAMoveThatItGrantedEarlier(t *testing.T) {
	f := newFixtureWithTwoKnownCells(t)
	route := f.listUserRanges()[0]
	offer := &wire.OfferRange{Load: &wire.RangeLoad{RangeId: route.Range.RangeId}, IsManual: true}
	grant := f.requireCall(&wire.Control{Cell: 2, Body: &wire.Control_OfferRange{OfferRange: offer}}).GetOfferRange()
	require.Nil(t, f.sendDrain(2, &zephyrv1.DrainRequest{Cell: 2}).GetError())
	f.waitUntil("the removal", func() bool { return len(f.listCells()) == 1 })

	route = f.listUserRanges()[0]
	require.NotNil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(route, grant, done) }).GetError())
	f.killCell(2)
	f.waitUntil("the end of the move", func() bool { return routing.IsSettled(f.listUserRanges()[0].Range) })
	f.requireService("key")
}

func TestWithdrawnOfferNoLongerCountsInItsTargetCell(t *testing.T) {
	f := newFixtureWithTwoKnownCells(t)
	sendOffer := func(offer *wire.OfferRange) *wire.Message {
		return f.call(&wire.Control{Cell: 2, Body: &wire.Control_OfferRange{OfferRange: offer}})
	}
	// The target takes one such range from this source, and would be busier than it with two.
	source := &wire.CellUsage{Cell: 1, StoreCount: 3, WritesPerSecond: 20_000}
	offerRange := func(rangeID uint64) *wire.Error {
		return sendOffer(&wire.OfferRange{Load: &wire.RangeLoad{RangeId: rangeID, WritesPerSecond: 10_000}, Source: source, Total: source, IsForLoad: true}).GetError()
	}
	require.Nil(t, offerRange(1001))
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, offerRange(1002).GetCode())
	require.Nil(t, sendOffer(&wire.OfferRange{Load: &wire.RangeLoad{RangeId: 1001}, IsWithdrawal: true}).GetError())
	require.Nil(t, offerRange(1002))
}

func TestCellDrainSurvivesRandomRestarts(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 24, 144, 204} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newSeededFixture(t, seed, simulation.Options{CellCount: 3})
			f.splitAtLeaderAcrossCells(11)
			f.requireService("005")
			cell := uint32(1 + seed%2)
			require.Nil(t, f.sendDrain(cell, &zephyrv1.DrainRequest{Cell: cell}).GetError())
			stores := f.GetNodes(0, simulation.RoleStore)
			for range 10 {
				f.RunFor(time.Duration(f.Rand().IntN(400)) * time.Millisecond)
				store := stores[f.Rand().IntN(len(stores))]
				store.Kill()
				store.Start()
			}
			f.waitUntil("the removal", func() bool { return !slices.Contains(f.listCells(), cell) })
			f.killCell(cell)
			for index := range 12 {
				f.requireService(fmt.Sprintf("%03d", index))
			}
			require.Len(t, f.listCells(), 2)
		})
	}
}

func TestCellWithALostStoreIsDrained(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	f.splitAtLeaderAcrossCells(7)
	f.requireService("key")
	store := f.GetNodes(1, simulation.RoleStore)[2]
	id := store.GetID()
	store.Kill()
	f.RunFor(10 * time.Second)
	require.Nil(t, f.sendDrain(1, &zephyrv1.DrainRequest{Cell: 1}).GetError())
	f.waitUntil("the exports", func() bool { return f.observeCellDrain(1).GetRemainingRangeCount() == 0 })
	require.Len(t, f.listCells(), 2)
	require.Nil(t, f.call(&wire.Control{Cell: 1, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: id}}}).GetError())
	f.waitUntil("the removal", func() bool { return len(f.listCells()) == 1 })
	f.killCell(1)
	f.requireService("key")
}

func TestDrainReportsTooFewRemainingStores(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 4})
	stores := f.GetNodes(1, simulation.RoleStore)
	stores[3].CutPower()
	require.Nil(t, f.drain(stores[0]).GetError())
	f.waitUntil("the death of the only target", func() bool { return slices.Contains(f.listNodeStates(stores[3]), "dead") })
	progress := f.observeDrain(stores[0])
	require.Positive(t, progress.RemainingRangeCount)
	require.Contains(t, progress.Obstacle, "add one first")
}
