# A cache kept an outdated span for good

**Found by** an independent model-run test of many cells.

**How it showed.** A cache whose controller was down for 3 s asked the controller of a cell that was cut off from the root. The answer named a cell that had been drained and stopped. Those keys failed at that cache long after all faults had ended.

**Cause.** A span was requested only while it was absent, and the deltas that would have corrected it had been sent earlier. The cache also never returned to its own controller.

**Fix.** A span that leads to no cache and no working route is looked up again. An answer that changes nothing counts as a failure, so the lookups alternate between the cache's own controller and the others, of which any may be outdated. They have their own call and source, so a dead cell's keys do not delay missing spans. Each subscription resets both sources.

**Cost.** While calls for an unavailable range arrive, each loop that gets them sends at most four lookups per second, and dials another cell's controller at most every 1.5 s.

**Tests.** `TestOutdatedSpanIsReplacedByAnyControllerThatHasTheCurrentOne`.
