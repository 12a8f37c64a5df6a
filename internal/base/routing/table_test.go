package routing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const testKeyCount = 12

func newTestRoute(rangeID uint64, start, end byte, generation uint64) *wire.Route {
	return &wire.Route{Range: &wire.Descriptor{RangeId: rangeID, StartKey: []byte{start}, EndKey: []byte{end}, Generation: generation}}
}

// drawHistory returns every descriptor of a random sequence of splits and merges.
func drawHistory(t *rapid.T) (history []*wire.Route) {
	current := []*wire.Route{newTestRoute(1, 0, testKeyCount, 1)}
	history = slices.Clone(current)
	for step := range rapid.Uint64Range(0, 20).Draw(t, "step_count") {
		key := rapid.ByteRange(1, testKeyCount-1).Draw(t, "key")
		index := slices.IndexFunc(current, func(r *wire.Route) bool { return ContainsKey(r.Range, []byte{key}) })
		d := current[index].Range
		if d.StartKey[0] == key {
			left := current[index-1].Range
			merged := newTestRoute(left.RangeId, left.StartKey[0], d.EndKey[0], max(left.Generation, d.Generation)+1)
			current, history = slices.Replace(current, index-1, index+1, merged), append(history, merged)
		} else {
			parts := []*wire.Route{newTestRoute(d.RangeId, d.StartKey[0], key, d.Generation+1), newTestRoute(step+2, key, d.EndKey[0], d.Generation+1)}
			current, history = slices.Replace(current, index, index+1, parts...), append(history, parts...)
		}
	}
	return history
}

func TestTableHoldsNewestDescriptorOfEachKeyInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := NewTable()
		var expected [testKeyCount]*wire.Descriptor
		for _, route := range rapid.Permutation(drawHistory(t)).Draw(t, "order") {
			before, snapshot := expected, table.Clone()
			for key := route.Range.StartKey[0]; key < route.Range.EndKey[0]; key++ {
				if expected[key].GetGeneration() < route.Range.Generation {
					expected[key] = route.Range
				}
			}
			require.Equal(t, before != expected, table.Update(route))
			require.False(t, table.Update(route), "an update is idempotent")

			rangeCount := 0
			for key, d := range expected {
				require.Same(t, d, table.Find([]byte{byte(key)}).GetRange())
				require.Same(t, d, table.FindBefore([]byte{byte(key + 1)}).GetRange())
				require.Same(t, before[key], snapshot.Find([]byte{byte(key)}).GetRange())
				if d != nil && d.StartKey[0] == byte(key) {
					require.Same(t, d, table.FindByID(d.RangeId).GetRange())
					rangeCount++
				}
			}
			require.Equal(t, rangeCount, table.Len())
			isOutdated := func(d *wire.Descriptor) bool {
				return d == nil || slices.ContainsFunc(expected[d.StartKey[0]:d.EndKey[0]], func(other *wire.Descriptor) bool { return other != d })
			}
			require.Equal(t, !slices.ContainsFunc(expected[:], isOutdated), table.Covers(&wire.Span{StartKey: []byte{0}, EndKey: []byte{testKeyCount}}))
		}
	})
}

func TestTableKeepsNewestLeaderHint(t *testing.T) {
	table := NewTable()
	steps := []struct {
		generation, term       uint64
		leader, expectedLeader uint32
	}{
		{generation: 1, term: 2, leader: 7, expectedLeader: 7},
		{generation: 1, term: 2, leader: 0, expectedLeader: 7},
		{generation: 1, term: 1, leader: 8, expectedLeader: 7},
		{generation: 2, term: 1, leader: 8, expectedLeader: 7},
		{generation: 2, term: 3, leader: 0, expectedLeader: 0},
		{generation: 1, term: 3, leader: 9, expectedLeader: 9},
	}
	for index, step := range steps {
		route := newTestRoute(1, 0, 5, step.generation)
		route.Term, route.LeaderStoreId = step.term, step.leader
		table.Update(route)
		require.Equal(t, step.expectedLeader, table.Find([]byte{3}).LeaderStoreId, "step %d", index)
		require.Same(t, table.Find([]byte{3}), table.FindByID(1))
	}
	require.EqualValues(t, 2, table.FindByID(1).Range.Generation)
}

func TestTableReportsMergedRanges(t *testing.T) {
	table := NewTable()
	table.Update(newTestRoute(1, 0, 4, 2))
	table.Update(newTestRoute(2, 4, 8, 2))
	_, removed := table.Replace(newTestRoute(1, 0, 8, 4))
	require.Equal(t, []uint64{2}, removed)
	require.Nil(t, table.FindByID(2))
}

func TestSpanMapExportRebuildsTheMap(t *testing.T) {
	const spanCount = 2*SpansPerUpdate + 1
	getKey := func(index int) []byte { return fmt.Appendf(nil, "%06d", index) }
	original := NewSpanMap()
	original.Apply(&wire.RoutingUpdate{Cells: []*wire.Cell{{Id: 2, Version: 5}, {Id: 1, Version: 1}, {Id: 2, Version: 4}}})
	for index := range spanCount {
		original.UpdateSpan(&wire.Span{StartKey: getKey(index), EndKey: getKey(spanCount), Cell: uint32(1 + index%2), Generation: uint64(index)})
	}
	require.False(t, original.UpdateSpan(&wire.Span{StartKey: getKey(5), EndKey: getKey(9), Cell: 1, Generation: 5}))

	updates, copied := []*wire.RoutingUpdate{{Cells: original.Cells()}}, NewSpanMap()
	for from := []byte{}; from != nil; {
		update := &wire.RoutingUpdate{}
		update.Spans, from = original.ExportSpans(from)
		updates = append(updates, update)
	}
	require.Len(t, updates, 4)
	for _, update := range slices.Backward(updates) {
		require.True(t, copied.Apply(update))
	}
	for index := range spanCount {
		require.EqualValues(t, 1+index%2, copied.FindCellID(getKey(index)))
	}
	require.Zero(t, copied.FindCellID(getKey(spanCount)))
	require.EqualValues(t, 5, copied.GetCell(2).Version)
}

func TestPickCacheSpreadsKeysAndMovesOnlyThoseOfARemovedCache(t *testing.T) {
	const keyCount = 40_000
	addresses := []string{"cache-a:1", "cache-b:1", "cache-c:1", "cache-d:1"}
	counts := make([]int, len(addresses))
	for hash := range uint64(keyCount) {
		var ranking []int
		for rank := range addresses {
			ranking = append(ranking, PickCache(hash, addresses, rank))
		}
		counts[ranking[0]]++
		require.Equal(t, []int{0, 1, 2, 3}, slices.Sorted(slices.Values(ranking)))
		require.Equal(t, ranking[0], PickCache(hash, addresses, len(addresses)))
		require.Equal(t, slices.DeleteFunc(ranking, func(index int) bool { return index == 3 })[0], PickCache(hash, addresses[:3], 0))
	}
	for _, count := range counts {
		require.InEpsilon(t, keyCount/len(addresses), count, 0.05)
	}
}

func BenchmarkTableFind(b *testing.B) {
	for _, rangeCount := range []int{50, 25_000} {
		b.Run(fmt.Sprintf("%d ranges", rangeCount), func(b *testing.B) { benchmarkFind(b, rangeCount) })
	}
}

func benchmarkFind(b *testing.B, rangeCount int) {
	table, boundaries := NewTable(), make([][]byte, rangeCount+1)
	for index := range boundaries {
		boundaries[index] = fmt.Appendf(nil, "bucket-%04d\x00photos/2027/%08d", index/10, index)
	}
	for index := range rangeCount {
		table.Update(&wire.Route{Range: &wire.Descriptor{RangeId: uint64(index + 1), StartKey: boundaries[index], EndKey: boundaries[index+1]}})
	}
	for index := 0; b.Loop(); index += 7919 {
		table.Find(boundaries[index%rangeCount])
	}
}
