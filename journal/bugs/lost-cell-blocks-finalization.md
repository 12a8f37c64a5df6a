# A lost cell blocked the finalization that its restore needs

**Found by** an independent model-run test of the operator's tools.

**How it showed.** In a cluster of version 4, `restore --cell` asked for `upgrade finalize`, which asked for the nodes of the lost cell.

**Cause.** The finalization, and the check of `replicas`, made an obstacle of every cell without a controller.

**Fix.** Both skip such a cell if another knows it as lost.

A model-run test of this fix showed that a declaration outlived the return of its cell, so the finalization skipped a serving cell of the old release during a
short outage. A controller now asks each lost cell once per second, and withdraws the declaration when it answers.

**Tests.** `TestLostCellIsNoObstacleToAnUpgrade` and `TestCellThatHasReturnedNoLongerCountsAsLost`.

## What remains

The same model-run test showed that a lost cell which still has the old binary serves its old data if it boots after the finalization, although it reaches the
others. Version 4 asks no other cell. Version 5 asks, but gives up the handshake when it reads version 6 in the answer, before it has named its own version.

So the finalization now skips a lost cell only at version 4, which has no other way out. At version 5 it asks for the restore first, which keeps the cell's
query working until the operator has erased its disks. That costs the record of deletes which `import-unproven` needs, because only a restore at version 6 keeps one.

A cell whose disks outlast the finalization was still exposed, until [a later fix](outdated-cell-misses-replacement.md).
