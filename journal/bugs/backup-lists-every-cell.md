# A backup's listings of ranges grow with the square of the cells

**Found by** an independent model-run test of cells, from the code.

**How it showed.** Each segment of a backup requests a page of ranges, and each page asked every cell for up to 64 ranges. The number of segments grows with the cells too.

**Cause.** `ListRanges` with `start_key` did not use the map from spans to cells. It merged the pages of all cells, and discarded what lay beyond the shortest.

**Fix.** The cache's controller names the cells of the next spans, at most 16, and the key at which those spans end. The page asks these cells and ends there. It asks the others only if the ranges leave a gap, as after a migration that the map lacks, or in an outage. The request needs version 6, so a cluster asks all cells until its upgrade is finalized.

**Cost.** A listing of all ranges has more pages if the cells' spans alternate: one per 16 spans at worst. The time with hundreds of cells is unmeasured.

**Tests.** `TestPageOfRangesAsksOnlyTheCellsOfItsKeys`, `TestPageOfRangesAsksAllCellsIfTheDirectoryIsOutdated` and `TestPageOfRangesAsksAllCellsBeforeVersion6`.
