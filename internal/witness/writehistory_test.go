package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestHistoryCoversOneTagInOneTermOrNothing(t *testing.T) {
	oldTag, newTag := routing.Tag{RangeID: testRangeID, WitnessEpoch: 4}, routing.Tag{RangeID: testRangeID, WitnessEpoch: 5}
	for name, endHistory := range map[string]func(*simloop.World, *historyTable, *Gate){
		"the term ends":     func(_ *simloop.World, _ *historyTable, gate *Gate) { gate.Close() },
		"the lifetime ends": func(world *simloop.World, _ *historyTable, _ *Gate) { world.RunFor(2 * historyLifetime) },
		"the floor rises": func(_ *simloop.World, table *historyTable, gate *Gate) {
			table.record(testRangeID, gate, 13, &wire.Announcement{WitnessEpoch: 5, RaisesFloor: true})
		},
		"the range splits again": func(_ *simloop.World, table *historyTable, gate *Gate) {
			table.record(testRangeID, gate, 13, &wire.Announcement{WitnessEpoch: 5, RaisesFloor: true, IsSplit: true})
		},
		"the keys exceed the limit": func(_ *simloop.World, table *historyTable, gate *Gate) {
			table.record(testRangeID, gate, 13, &wire.Announcement{WitnessEpoch: 5, KeyHashes: make([]uint64, maxHistoryKeyCount)})
		},
	} {
		world, gate := simloop.NewWorld(1), NewGate(8)
		table := &historyTable{loop: world.StartProcess("store")}
		table.record(testRangeID, gate, 9, &wire.Announcement{WitnessEpoch: 4, KeyHashes: []uint64{1}})
		table.record(testRangeID, gate, 10, &wire.Announcement{WitnessEpoch: 4, RaisesFloor: true, IsSplit: true})
		table.record(testRangeID, gate, 11, nil)
		table.record(testRangeID, gate, 12, &wire.Announcement{WitnessEpoch: 5, KeyHashes: []uint64{2, 3}})
		require.Nil(t, table.find(oldTag), name)
		require.Equal(t, []uint64{2, 3}, table.find(newTag).keyHashes, name)
		endHistory(world, table, gate)
		require.Nil(t, table.find(newTag), name)
	}
}

func TestUninitializedWitnessHasNoBoundForAnEndedTag(t *testing.T) {
	f := newFixture(t)
	f.getBoundIndexes(7) // starts the recording
	f.announce(NewGate(4), 5, 7)
	check := newCheck(1, 1, 7)
	check.EndedIndexes = []uint32{0}
	require.Equal(t, []uint64{0}, f.sendCheck(check).GetCheckResponse().Bounds)
}

func TestSplitRaisesOnlyTheBoundsOfOrdinaryChecks(t *testing.T) {
	f, gate := newFixture(t), NewGate(4)
	f.initialize(4)
	f.announce(gate, 5, 7)
	split := &wire.Announcement{RangeId: testRangeID, WitnessEpoch: 1, Position: uint64(routing.NewPosition(1, 6)), RaisesFloor: true, IsSplit: true}
	f.announcer.Announce(testRangeID, gate, 6, split, f.members)
	f.RunFor(5 * time.Millisecond)
	require.Equal(t, []uint64{6, 6, 6}, f.getBoundIndexes(7, 8, 0))

	f.sendCheck(newCheck(1, 2, 7)) // supersedes epoch 1
	check := newCheck(1, 1, 7, 8)
	check.EndedIndexes = []uint32{0, 1}
	expected := []uint64{uint64(routing.NewPosition(1, 5)), uint64(routing.NewPosition(1, 4))}
	require.Equal(t, expected, f.sendCheck(check).GetCheckResponse().Bounds)
}
