# A short stall of a busy cache left a backlog of seconds

**Found by** [benchmarks at the full rate](../stall-recovery.md#what-stood-in-the-way-then).

**How it showed.** At 600,000 arrivals/s, a stall of 100 ms delayed gets for 2 s or more, and calls were refused. With real clients and model caches at 88% load, a stall of 300 ms delayed attempts for about 10 s.

**Cause.** The loop read the whole backlog in iterations of up to 190 ms. That made its checks late, so the packet budget slowed the clients down, for seconds. Clients also hedged every overdue call, and left the cache for good after one penalty.
The first guess, that a request in a backlog takes more CPU, was wrong.

**Fix.** The backlog stays in the sockets, the send interval ends with it, a few probes precede the other hedges, and an affinity outlasts a short penalty. The stall now takes 0.2 to 0.3 s to clear, and the model's 1.9 to 3.1 s.
[The journal](../stall-recovery.md#the-second-round) has the gain of each change.

**Cost.** A flood reaches the cache's fair queue up to a second later, and waits in the sockets until then. Most calls leave a stopped cache one round trip later.

**Tests.** `TestShortStallOfABusyCacheLeavesNoLastingBacklog`, `TestSendIntervalEndsSoonAfterAStallOfAllCaches`, `TestBacklogOfAStallStaysInTheSockets`, `TestWritesThatWaitAtEveryCacheAreProbedByFewHedges` and `TestAffinityOutlastsAShortPenalty`.
