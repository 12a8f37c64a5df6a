package clientcore

import (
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
