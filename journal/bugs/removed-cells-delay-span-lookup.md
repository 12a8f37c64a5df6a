# Each removed cell prolonged a cache's outage

**Found by** an independent model-run test of many cells.

**How it showed.** After a link fault of 1.5 s, a cache with 20 removed cells failed the keys of other cells for 13 to 15 s.

**Cause.** The lookup of spans gave every cell of the table three timeouts of 250 ms, and returned to the cache's own only after all others.

**Fix.** It skips removed cells, and tries the own controller between any two others.

**Cost.** While the own controller is down, each further lost cell costs 1.5 s instead of 0.75 s.

**Tests.** `TestRemovedCellsDoNotDelayTheLookupOfASpan`.
