package clientcore

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// homeCell is the cell that forwards a client's requests if it does not know their span, or does not
// connect to their cell. A client connects to its home cell and to those with the next IDs, so its
// connections do not grow with the fleet. journal/fleet-routing.md has the measurements.
type homeCell struct {
	// seed is random, so that clients spread evenly over the cells.
	seed            uint64
	directCellCount int
	// id is 0 while no cell has a cache.
	id uint32
	// The direct cells are those whose ID minus id, with wraparound, is at most maxDirectOffset.
	maxDirectOffset uint32
}

// listServingCells returns those of cells that have caches.
func listServingCells(cells []*wire.Cell) []*wire.Cell {
	return slices.DeleteFunc(slices.Clone(cells), func(cell *wire.Cell) bool { return len(cell.CacheAddresses) == 0 })
}

// chooseCell uses rendezvous hashing, so that few clients move when a cell comes or goes. cells is in
// ID order.
func (h *homeCell) chooseCell(cells []*wire.Cell) {
	cells = listServingCells(cells)
	h.id, h.maxDirectOffset = 0, math.MaxUint32
	var bestScore uint64
	var homeIndex int
	for index, cell := range cells {
		var encodedID [4]byte
		binary.LittleEndian.PutUint32(encodedID[:], cell.Id)
		if score := xxh3.HashSeed(encodedID[:], h.seed); score >= bestScore {
			h.id, homeIndex, bestScore = cell.Id, index, score
		}
	}
	if len(cells) > h.directCellCount {
		h.maxDirectOffset = cells[(homeIndex+h.directCellCount-1)%len(cells)].Id - h.id
	}
}

// redirectCell returns the cell to which the client sends a key of owner, which is 0 if it is unknown.
func (h *homeCell) redirectCell(owner uint32) (cell uint32, isIndirect bool) {
	if owner == 0 || !h.isDirect(owner) {
		return h.id, owner != 0
	}
	return owner, false
}

// isDirect reports whether the client connects to the caches of cell.
func (h *homeCell) isDirect(cell uint32) bool { return cell-h.id <= h.maxDirectOffset }
