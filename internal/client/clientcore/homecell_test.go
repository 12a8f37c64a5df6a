package clientcore

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestClientsSpreadOverCellsAndConnectToABoundedNumber(t *testing.T) {
	const clientCount, cellCount, directCellCount = 2000, 10, 4
	cells := []*wire.Cell{{Id: 1}} // It has no caches.
	for index := range uint32(cellCount) {
		cells = append(cells, &wire.Cell{Id: 1000 * (index + 1), CacheAddresses: []string{"cache"}})
	}
	clientCounts := map[uint32]int{}
	for seed := range uint64(clientCount) {
		home, actualCount := homeCell{seed: seed, directCellCount: directCellCount}, 0
		home.chooseCell(cells)
		clientCounts[home.id]++
		for _, cell := range cells[1:] {
			if home.isDirect(cell.Id) {
				actualCount++
			}
		}
		require.Equal(t, directCellCount, actualCount)
		require.True(t, home.isDirect(home.id))
	}
	for _, cell := range cells[1:] {
		require.InEpsilon(t, clientCount/cellCount, clientCounts[cell.Id], 0.25)
	}
}

func TestRequestsForOtherThanDirectCellsGoToTheHomeCell(t *testing.T) {
	f := newFixture(t, Config{MaxDirectCells: 1})
	f.runLoad(100, time.Millisecond, func(index int) { f.startGet([]string{"clips", "videos"}[index%2], index) })
	f.waitForResults(100)
	isHomeInCell2 := f.client.router.home.id == 2
	for _, request := range f.received {
		require.Equal(t, isHomeInCell2, request.cache == "d")
		require.Equal(t, isHomeInCell2 == (request.message.GetGet().Bucket == "clips"), request.message.IsIndirect)
	}
}

func TestRoutingStateOfFortyTrillionObjectsStaysUnder50MB(t *testing.T) {
	const cellCount, spanCount = 350, 400_000
	readHeapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	formatKey := func(index int) []byte {
		return fmt.Appendf(nil, "bucket-%07d\x00events/2027/01/08/part-%016d", index, index)
	}
	initialBytes, peakBytes := readHeapBytes(), 0
	router := newFixture(t, Config{}).client.router
	for id := range uint32(cellCount) {
		cell := &wire.Cell{Id: id + 1, Version: 2}
		for zone := range 3 {
			cell.CacheAddresses = append(cell.CacheAddresses, fmt.Sprintf("cache-%d.zone-%d.example.com:7401", id, zone))
		}
		router.applyUpdate(&wire.RoutingUpdate{Cells: []*wire.Cell{cell}})
	}
	for index := range spanCount {
		span := &wire.Span{StartKey: formatKey(index), EndKey: formatKey(index + 1), Cell: uint32(1 + index%cellCount), Generation: 2}
		router.applyUpdate(&wire.RoutingUpdate{Spans: []*wire.Span{span}})
		if index%10_000 == 0 {
			peakBytes = max(peakBytes, readHeapBytes()-initialBytes)
		}
	}
	t.Logf("the peak is %d MB", peakBytes/1e6)
	require.Less(t, peakBytes, 50_000_000)
}
