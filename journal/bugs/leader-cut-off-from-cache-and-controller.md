# A leader that neither a cache nor the controller reached kept its ranges

**Found by** an independent model-run test of partial partitions.

**How it showed.** A store lost its links to one cache and to the controller's store, and kept leading busy ranges with the third store. They failed through that cache for as long as the fault lasted, and the cache passed `/readyz` and stayed listed.

**Cause.** The controller took the silent store for dead, and ignored the caches' reports about it. So neither the store nor the cache was blamed.

**Fix.** The reports count while a working replica follows the store. A follower forgets a leader that has stopped, so a real crash blames nobody. The controller sends the transfer to the successor, which forwards it to the leader. That precedes the range's repair, because only a leader that the controller reaches can carry out a move.

**Wrong guesses.** The first fix only unlisted the cache. Clients that knew no other still failed. The second counted the silent leader like a working store. A model-run test showed that another store which one cache missed was then no longer the only such store, so neither handed off. Now both do. If that other store is the only follower that the silent leader reaches, it has no successor. The caches that miss it are then unlisted after another 5 s, unless they are more than half of all.

**Remainder.** With four or five broken links, a model-run test still saw ready caches fail 2 to 5 of 12 keys. [A later entry](ready-cache-fails-ranges.md) has the causes, one of which was that limit of half.

**Cost.** The controller counts a forwarded transfer as a failed operation if it takes over 0.7 s.

**Tests.** `TestCacheIsUnlistedForASilentLeaderWithoutASuccessor`, `TestSilentLeaderAndAnotherUnreachableStoreBothHandOffTheirRanges` and `TestLeaderThatNeitherACacheNorTheControllerReachesHandsOffItsRange`.
