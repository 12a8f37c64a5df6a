# A cache stayed ready although it could not reach a leader

**Found by** an independent model-run test of partial partitions.

**How it showed.** A store lost its links to one cache and to the controller's store, and kept leading busy ranges with the third store. They failed through that cache for as long as the fault lasted, and the cache passed `/readyz` and stayed listed.

**Cause.** The controller took the silent store for dead, and ignored the caches' reports about it. So neither the store nor the cache was blamed.

**Fix.** The controller cannot ask that store to hand off its ranges. It now unlists the caches that name such a store while a working replica still follows it, unless they are more than half of the cell's. A follower forgets a leader that has stopped, so a real crash unlists no cache.

**Cost.** The cache takes no clients until one of the two links returns. The ranges stay on their leader, so a client that knows only this cache still fails.

**Test.** `TestCacheIsUnlistedForALeaderThatTheControllerCannotReachEither`.
