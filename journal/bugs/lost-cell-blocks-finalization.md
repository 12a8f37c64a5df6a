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

| Rejected | Why |
| --- | --- |
| Answer every dialer with the old version, and allow an old one only this query | It helps only version 5, and replaces the one check that keeps old nodes out of a finalized cluster. Not built. |
| Refuse the finalization at version 5 until the cell is restored | A replaced cell is as exposed after the later finalization, and `import-unproven` needs a restore at version 6. |

The operator already confirms that the machines stay off, and the prompt now names this case. `TestKnownBugReplacedCellOfAnOlderReleaseServesAfterTheFinalization` shows it.
