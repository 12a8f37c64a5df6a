# All caches failed `/readyz` while the system range could not commit

**Found by** an independent model-run test of [an earlier fix](one-link-cuts-cache-off.md), which had caused it.

**Symptom.** With one store and all witnesses killed, every cache of the cell failed `/readyz` after 30 to 39 s, on real processes. A load balancer would then have had no cache for the ranges and cells that still served.

**Cause.** A cache counted as cut off if stores named a leader of the system range, and no heartbeat succeeded. But a leader that cannot commit answers no heartbeat, although the cache reaches it.

**Fix.** A named leader counts only while the cache's connection to its store has failed. A cache that misses that store and another is still unready after 33 s. There is no cost.

**Wrong guess.** The first attempt exempted a leader that redirects the heartbeat, as a new one does before it starts its controller. An old leader keeps its controller, whose replies time out.

**Test.** `TestCacheStaysReadyWhileTheSystemRangeCannotCommit` runs both cases.
