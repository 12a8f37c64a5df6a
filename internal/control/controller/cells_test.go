package controller_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newFixtureWithCells returns a cluster whose 12 ranges have spread evenly over the cells.
func newFixtureWithCells(t *testing.T, options simulation.Options) *fixture {
	options.Controller.Policy.MergeDelay = time.Hour
	f := newFixture(t, options)
	f.splitAtLeader(11)
	f.waitUntil("an even spread", func() bool {
		counts := map[uint32]int{}
		for _, route := range f.listUserRanges() {
			counts[route.Range.Cell]++
		}
		return len(counts) == options.CellCount && slices.Max(slices.Collect(maps.Values(counts))) <= 12/options.CellCount && f.CheckReplication() == nil
	})
	f.RunFor(5 * time.Second)
	return f
}

// findKeyInCell returns a user key of a range that splitAtLeader has made.
func (f *fixture) findKeyInCell(cell uint32) string {
	for index, route := range f.listUserRanges() {
		if route.Range.Cell == cell {
			return fmt.Sprintf("%03d", index)
		}
	}
	require.FailNow(f.t, "no range", "cell %d", cell)
	return ""
}

func TestRangesSpreadOverCellsAndEveryDirectoryFollows(t *testing.T) {
	f := newFixtureWithCells(t, simulation.Options{CellCount: 3})
	generations := f.sumGenerations()
	f.restartController(0)
	f.restartController(2)
	f.RunFor(30 * time.Second)
	require.Equal(t, generations, f.sumGenerations())
	for _, route := range f.listUserRanges() {
		d := route.Range
		for cell := range uint32(4) {
			directory := f.requireCall(&wire.Control{Cell: cell, Body: &wire.Control_ListCells{ListCells: &wire.ListCells{Key: d.StartKey}}}).GetListCells()
			require.Equal(t, []uint32{1, 2, 3}, directory.Cells)
			require.Equal(t, d.Cell, directory.CellOfKey)
		}
		for _, store := range f.GetNodes(0, simulation.RoleStore) {
			require.Equal(t, store.Cell == d.Cell, f.hasReplica(store, d.RangeId))
		}
	}
}

func TestCellRestartsAndServesWhileTheRootIsDown(t *testing.T) {
	f := newFixtureWithCells(t, simulation.Options{CellCount: 2})
	key := f.findKeyInCell(2)
	f.requireService(key)
	for _, node := range f.Nodes {
		node.CutPower()
	}
	for _, node := range f.Nodes {
		if node.Cell == 2 {
			node.Start()
		}
	}
	f.client = f.NewClient()
	f.requireService(key)
}

func TestMoveThatTheRootMissesServesAndPublishesNoSpan(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	f.RunFor(5 * time.Second)
	var spans []*wire.Span
	f.Filter = func(packet *simloop.Packet) bool {
		spans = append(spans, packet.Message.GetRoutingUpdate().GetSpans()...)
		return len(packet.Message.GetControl().GetCellReport().GetSpans()) == 0
	}
	route, change := f.listUserRanges()[0], &wire.Reconfigure{Cell: 2}
	for index, store := range f.GetNodes(2, simulation.RoleStore) {
		change.Stores = append(change.Stores, store.GetMember())
		change.Witnesses = append(change.Witnesses, f.GetNodes(2, simulation.RoleWitness)[index].GetMember())
	}
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(route, change, done) }).GetError())
	f.RunFor(5 * time.Second)
	f.requireService("key")
	for _, span := range spans {
		require.NotEqualValues(t, 2, span.Cell, "a cache received a span that the root has not recorded")
	}
}

func TestReplicaThatMissedAMoveToAnotherCellIsRemoved(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	// Only the controller is left to tell the store.
	f.Filter = func(packet *simloop.Packet) bool {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			if message.RemovedBy != nil {
				return false
			}
		}
		return true
	}
	route, change := f.listUserRanges()[0], &wire.Reconfigure{Cell: 2}
	var absent *simulation.Node
	for index, store := range f.GetNodes(2, simulation.RoleStore) {
		change.Stores = append(change.Stores, store.GetMember())
		change.Witnesses = append(change.Witnesses, f.GetNodes(2, simulation.RoleWitness)[index].GetMember())
		if candidate := f.GetNodes(1, simulation.RoleStore)[index]; candidate.GetID() != route.LeaderStoreId {
			absent = candidate
		}
	}
	absent.Kill()
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(route, change, done) }).GetError())
	f.RunFor(10 * time.Second)
	f.restartController(1)
	absent.Start()
	for _, store := range f.GetNodes(1, simulation.RoleStore) {
		f.waitUntil("the removal from "+store.Name, func() bool { return !f.hasReplica(store, route.Range.RangeId) })
	}
	require.Zero(t, f.getStatus(1).RangeCount)
}

func TestRootRefusesInvalidCells(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	var genuine *wire.CellReport
	f.Filter = func(packet *simloop.Packet) bool {
		if report := packet.Message.GetControl().GetCellReport(); report != nil && genuine == nil {
			genuine = proto.CloneOf(report)
		}
		return true
	}
	f.waitUntil("a report", func() bool { return genuine != nil })
	f.restartController(0)
	for expected, modify := range map[string]func(*wire.CellReport){
		"already has another cell with number 1": func(report *wire.CellReport) { report.FounderIncarnation++ },
		"belongs to cluster":                     func(report *wire.CellReport) { report.ClusterId++ },
		"cell number 0":                          func(report *wire.CellReport) { report.Cell = nil },
	} {
		report := proto.CloneOf(genuine)
		modify(report)
		require.Contains(t, f.call(&wire.Control{Body: &wire.Control_CellReport{CellReport: report}}).GetError().GetMessage(), expected)
	}
}
