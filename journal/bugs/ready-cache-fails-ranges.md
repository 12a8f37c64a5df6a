# Caches stayed ready while ranges failed through them

**Found by** independent model-run tests of [an earlier fix](leader-cut-off-from-cache-and-controller.md), and then by a search in the simulation.

**How it showed.** With four broken links among three machines, two of three caches failed 3 of 12 ranges and passed `/readyz` for as long as the fault lasted. The search gave each of 240 cells two to six random broken links or crashes, and wrote to every range through every cache for a minute. In 35 of them, a ready cache failed a range that another cache served. Two faults were enough.

| Cause | Fix | Test |
| --- | --- | --- |
| A leader that reached no fit successor unlisted the caches that missed it only if it was silent, and only if they were at most half. The latter caused the first case. | They are unlisted while it leads. | `TestMostCachesAreUnlistedForALeaderWithoutASuccessor` |
| The controller reached neither the leader nor a follower, and took the leader for stopped. | The caches ping the silent stores of a range without a working majority. One that answers any cache counts as running. | `TestCacheIsUnlistedForASilentLeaderWithASilentFollower` |
| A range with a dead store waited for its repair and was never handed off, even with no spare store. | It is handed off if the plan has no repair for it. | `TestRangeThatCannotBeRepairedIsStillHandedOff` |
| Each cache missed another store. All were blamed, and so all stayed listed. | The stores are blamed instead, if a live one remains that no cache misses. | `TestStoresHandOffTheirRangesIfEveryCacheMissesOne` |
| A cache missed the controller, and so did the stores that it reached. It took the cell for one without a controller. | It asks the witnesses whether they reach one. | `TestCacheThatReachesOnlyAStoreWithoutTheControllerIsNotReady` |

**What those fixes left.** Twelve of the 240 cells still showed it. Two have no controller, which alone compares the caches: `TestKnownBugCacheMissesALeaderAndStaysReadyWithoutAController`. In the others every cache misses a store that keeps its ranges, and one must stay listed: `TestKnownBugCachesStayReadyIfEachMissesALeaderWithoutASuccessor`.

**Wrong guess.** The fourth fix first applied also beside a store that all caches missed. An independent model-run test showed that one cache which missed its followers then left it without a successor, so its range failed through every cache. The fix now applies only while no store is missed by most caches, or by one and the controller: `TestOneCacheBlocksNoHandOffFromAStoreThatAllCachesMiss`.

**Rejected.** A cache could fail `/readyz` by itself whenever a follower names a leader that it cannot reach. If all caches miss one, a load balancer would then turn the outage of some ranges into that of the cell. Passing a range through a store that other caches miss can leave it there.

**Cost.** Most of a cell's caches can be unlisted for one range, and the others then carry all clients. The messages have three more optional fields, without which a node behaves as before. The pings and the questions to witnesses are sent only during these faults.

## Forwarding ends the kind

Each fix above taught the controller one more way to see who is at fault, and none can work without a controller or a cache that reaches everything. A cache already forwards requests to other cells. It now also passes them to the next cache of its own cell, once it has missed the leader or a majority for 1 s. The order is that of the key, so a request visits each cache once.

`TestReadyCachesServeTheSameRangesWithRandomBrokenLinks -broken-link-seeds 240` is the search again, with other seeds. It writes six ranges through every cache once a second for a minute, and counts the writes that a ready cache failed while another served the range.

| Variant | Cells with 3 such failures in a row | With 10 | Such writes | Seconds of unready caches, times six |
| --- | --- | --- | --- | --- |
| Before | 129 | 60 | 5,349 | 13,164 |
| Forwarding to listed caches | 6 | 3 | 737 | 13,164 |
| That, without the caches' pings of silent stores | 6 | 3 | 737 | 13,440 |
| That, with the pings, and no cache ever unlisted for a store | 6 | 3 | 737 | 4,524 |
| Forwarding to formerly listed caches too, without the pings | 0 | 0 | 342 | 13,440 |

- The pings of the second fix gained nothing any more, and are deleted with their two fields. If the caches do not reach each other either, that case now fails again.
- Unlisting stays. The search breaks no link between two caches, which a broken network port would, and each forwarded request costs a second cache's work.
- **Wrong guess:** that the listed caches are the ones to ask. The cache that reaches the leader is often the one that has lost the controller.
- **Wrong guess:** that the leader in the route is enough. In seed 322 the cache reached only a replica that was cut off itself, and that the route named. So a missing majority counts too.
- The delay of 1 s keeps forwarding out of an ordinary failover, where the next cache may share the failed leader's process.
