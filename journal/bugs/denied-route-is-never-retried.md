# A cache forwarded the requests of its own healthy range to a lost cell

**Found by** an independent model-run test of [an earlier fix](recover-needs-migration-target.md).

**Symptom.** A range was recovered in its source cell, after the loss of its target, which had the root. The range was healthy, but requests failed until the target's cache was killed.

**Cause.** The cache counted its route as denied, probably because the new replicas refuse requests until they have their snapshots. It then follows the span map, which still named the target, because the root was gone. Only a success ends a denial, and the route was never tried again. In the simulation, a short partition after an ordinary migration does the same while the root is down.

**Fix.** A forward that fails as `unavailable` gives a denied local route one more attempt.

**Rejected.** A local route could overrule an older span. But the span of a range that has moved back without the root's knowledge stays old, so a cache would then [keep an outdated route](outdated-route-is-kept.md).

**Cost.** One more local attempt for each failed forward of a range that has left the cell.

**Test.** `TestCacheReturnsToItsOwnRouteIfForwardingFails`.
