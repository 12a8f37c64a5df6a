# One stopped node of any cell failed imports and restores

**Found by** an independent model-run test of operators' situations.

**How it showed.** With one store or zone of a surviving cell down, `restore --cell` failed after the replacement. Imports and whole restores failed beside one
machine in maintenance, with "has not moved to cell 2 yet".

**Cause.** A bulk load had to migrate a range to every cell, and the controller dropped the target's refusal. A replacement took the first cell as its target,
which needed all replicas of a range to be live.

**Fix.** A cell says why it cannot place a range, and the split reports that at its deadline. A bulk load then leaves the range where it is, and asks that cell
no more. A replacement prefers a cell with a full set of stores, otherwise creates the range with a live majority, and changes nothing if no cell has one.

Leaving such cells out of the list beforehand was rejected, because a cell that has just started would have been left out of benchmarks without notice.

**Cost.** 5 s once per command, and a less even load.

**Tests.** `TestBulkLoadLeavesOutACellThatLacksAStore` and `TestReplacementNeedsOnlyAMajorityOfItsStores`.
