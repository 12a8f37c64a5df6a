package lsm

import "math"

// Every get needs a block of each run's filter, so filters that outgrow the cache cost a disk read per
// run. Less debt has smaller filters, but multiplies the rewriting of the base. journal/filter-memory.md
// has the measurements.
const (
	// targetFilterShare is the part of their memory that the filters get at the limit of the debt. Paced merges exceed that limit.
	targetFilterShare = 2.0 / 3
	// Below minDebtShareForIndexes, the rewriting costs more than the reads of indexes that it saves.
	minDebtShareForIndexes = 1.0 / 32
	// Below minDebtShareForFilters, merges would write over 64 bytes for each flushed byte.
	minDebtShareForFilters = 1.0 / 128
)

// filterBudget is the memory of the cache, and the sizes of what competes for it.
type filterBudget struct{ cacheBytes, indexBytes, filterBytes int64 }

// measureFilterBudget counts the whole filter of a cut file, because any key may need any of its blocks.
func measureFilterBudget(t tree, cacheBytes int64) filterBudget {
	b := filterBudget{cacheBytes: cacheBytes}
	for f := range t.selectFiles() {
		b.indexBytes, b.filterBytes = b.indexBytes+f.GetIndexSize(), b.filterBytes+f.GetFilterSize()
	}
	return b
}

// getMaxDebtShare returns the debt, as a share of the base, whose filters fit the cache beside the
// indexes, or else alone. debtShare is that of the measured tree.
func (b filterBudget) getMaxDebtShare(debtShare float64) float64 {
	if b.filterBytes == 0 {
		return math.Inf(1)
	}
	sharePerByte := targetFilterShare * debtShare / float64(b.filterBytes)
	besideIndexes, alone := sharePerByte*float64(b.cacheBytes-b.indexBytes), sharePerByte*float64(b.cacheBytes)
	return max(besideIndexes, min(alone, minDebtShareForIndexes), minDebtShareForFilters)
}
