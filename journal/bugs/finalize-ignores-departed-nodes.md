# `upgrade finalize` ignored witnesses and caches that were down

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A witness and a cache of the old release had been down for 36 s, and `status` listed them as `DOWN`. The finalization succeeded, and neither could connect after its restart.

**Cause.** The check read the cell's nodes, which a silent witness leaves after 15 s and a cache after 30 s.

**Fix.** It also reads the departed nodes that are dead. `zephyr remove` takes such a node off that list.

**Cost.** None. The list forgets a node after ten dead timeouts, or when the controller changes. It is then no node of the cell for `status` either.

**Test.** `TestCrashedWitnessAndCacheHoldUpAFinalizationUntilTheyAreRemoved`.
