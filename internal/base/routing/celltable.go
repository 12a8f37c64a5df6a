package routing

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// CellTable maps cells to their entry points. Updates may arrive in any order. The zero value is empty.
type CellTable struct {
	// cells is sorted by ID. It is replaced and never modified, so copies of the table share it.
	cells []*wire.Cell
}

// UpdateCells adds those of cells for which neither the same nor a higher version is known, and
// reports whether there were any. They must not be modified afterwards.
func (t *CellTable) UpdateCells(cells ...*wire.Cell) (isChanged bool) {
	for _, cell := range cells {
		index, isKnown := t.searchCell(cell.Id)
		if isKnown && t.cells[index].Version >= cell.Version {
			continue
		}
		if !isChanged {
			t.cells, isChanged = slices.Clone(t.cells), true
		}
		if isKnown {
			t.cells[index] = cell
		} else {
			t.cells = slices.Insert(t.cells, index, cell)
		}
	}
	return isChanged
}

// GetCell returns the cell with the given ID, or nil.
func (t *CellTable) GetCell(id uint32) *wire.Cell {
	if index, isKnown := t.searchCell(id); isKnown {
		return t.cells[index]
	}
	return nil
}

// Cells returns all cells in ID order. The caller must not modify the slice.
func (t *CellTable) Cells() []*wire.Cell { return t.cells }

func (t *CellTable) searchCell(id uint32) (index int, isKnown bool) {
	return slices.BinarySearchFunc(t.cells, id, func(cell *wire.Cell, id uint32) int { return cmp.Compare(cell.Id, id) })
}

// IsReplaced reports whether other cells have taken over the keys of cell, which may be nil.
func IsReplaced(cell *wire.Cell) bool { return cell.GetReplacement() != nil }
