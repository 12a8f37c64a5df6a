# A backup's listings of ranges grow with the square of the cells

**Found by** an independent model-run test of cells, from the code.

**How it shows.** Each segment of a backup requests a page of ranges, and each page asks every cell for up to 64 ranges. The number of segments grows with the cells too.

**Cause.** `ListRanges` with `start_key` does not use the map from spans to cells. It merges the pages of all cells, and discards what lies beyond the shortest.

**It is open.** A fix would ask only the cells of the next spans, and all cells only where that leaves a gap.

**Tests.** `TestKnownBugPageOfRangesAsksEveryCell`. Its control looks up the same range by a key.
