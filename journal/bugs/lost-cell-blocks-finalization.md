# A lost cell blocked the finalization that its restore needs

**Found by** an independent model-run test of the operator's tools.

**How it showed.** In a cluster of version 4, `restore --cell` asked for `upgrade finalize`, which asked for the nodes of the lost cell.

**Cause.** The finalization, and the check of `replicas`, made an obstacle of every cell without a controller.

**Fix.** Both skip such a cell if another knows it as lost.

A model-run test of this fix showed that a declaration outlived the return of its cell, so the finalization skipped a serving cell of the old release during a
short outage. A controller now asks each lost cell once per second, and withdraws the declaration when it answers.

**Tests.** `TestLostCellIsNoObstacleToAnUpgrade` and `TestCellThatHasReturnedNoLongerCountsAsLost`.
