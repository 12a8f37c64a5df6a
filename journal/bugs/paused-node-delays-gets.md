# A node's failure delays some gets for hundreds of milliseconds

**Found by** [the benchmark of failures](../../docs/performance.md#failures).

**How it showed.** At 360,000 arrivals/s, the slowest get took 345 to 927 ms when a node was paused or cut off. With two caches in their own processes it took 0.4 to 1.2 s.

**Causes and fixes.** [A traced build](../stall-recovery.md#the-second-round) logged the stages of the slow gets.

| Where they waited | Cause | Fix |
| --- | --- | --- |
| 900 ms for the attempt's timeout | The failure had delayed the other caches too, so they had penalties. The hedge then went to the stopped cache, which still counted as responsive. | A hedge prefers a cache that answers. |
| 250 to 370 ms in the survivor's queue, after a kill | An iteration took 58 ms, probably because all clients that had watched the killed cache made a handshake within 20 ms. | They spread those over a second. With the read limit, the slowest get with two caches fell to 22 and 47 ms. |
| 60 ms for witnesses, at every cache | A witness that had been paused earlier stayed the spare for over 10 s, with the longest hedge delay, because it got four probes per second. | A dense loop asks all three, whatever their mean latency. |
| 100 ms for credit, in a model | Late replies to writes made a stopped cache look alive. | A cache is silent while it returns no credit. |
| In the survivors' queues | [The backlog grew by itself.](stall-leaves-backlog.md) | That bug's fixes. |

**Cost.** A client's routes can be a second older after the failure of the cache that it watches.

**Tests.** `TestHedgeLeavesAStoppedCacheForOneWithAPenalty`, `TestClientsOfAKilledCacheSpreadTheHandshakesOfTheirWatches`, `TestDenseCacheAsksAWitnessThatWasSlowAgain` and `TestGetDoesNotWaitForCreditAtASilentCacheBehindSlowWrites`.

## What remains
At 60% of the full rate, two survivors get 92,000 requests per second and loop. With an affinity a request takes 8 to 9.7 µs, and the slowest get took 45 to 57 ms. Without one, a packet has 1.3 to 2 requests, a request takes 10.7 to 11.1 µs,
and the loops are saturated. The slowest get then took 105 ms at 0.9% steal, and 1.6 and 2.3 s with refusals at 6.3%. No client has an affinity while one cache reads its disk for over 5% of its misses, as for about 15 s after a start.
The packet budget does not help in time, because short iterations keep the checks punctual.

A client now holds its calls for 1.5 ms on all connections of a cell that has lost a cache, if a survivor makes an offer. In a simulation of one client with 1,430 calls per second, that raises the requests per packet from 1.22 to 1.87, against 2.86 with an affinity. So it saves a third of the packets, and
removes three fifths of the difference. Whether that ends the saturation is unmeasured, because three CPUs could not reproduce it. `TestSurvivorsGetBatchesAlthoughOneIsCold` shows the gain, and `TestKnownBugOneColdSurvivorLeavesBothWithSmallerBatches` the rest.

Two designs would close the gap, and were rejected on paper. A wait of 3 ms exceeds `MaxBatchDelay`. An affinity for the cold cache would cost it a third of its hits while its misses read the disk, and it has no rate to balance by.

Two smaller misses remain. The slowest write after a pause took 442 to 631 ms, against a target of 600. A get of a key with a write in flight can wait 900 ms for its fetch from the paused leader, although the election ends after 450.

## Figures before these fixes
The runs had the faults of `workloads/faults/machine.json`, or those of one process with `--caches 2`. The table has the slowest get / write in ms, and in parentheses the highest p99 of a second after the return. Bold figures **miss** the targets.

| Node | Steal | Killed | Paused | Isolated | Slow disk |
| --- | --- | --- | --- | --- | --- |
| Default layout, seed 1 | 0.8% | 66 / **248** (8.1 / 18) | **365** / **770** (**16** / 22) | 66 / 573 (**16** / **41**) | 38 / 492 (3.6 / 14) |
| Default layout, seed 2 | 2.9% | 88 / 190 (7.7 / 19) | **345** / **721** (**16** / 22) | **527** / **918** (**14** / 37), **4 refusals** | 39 / 557 (3.9 / 15) |
| Store, with `--caches 2` | 0.5% | 46 / 145 (6.9 / 24) | 64 / **606** (4.5 / 18) | 24 / 446 (3.7 / 15) | 57 / 434 (3.6 / 17) |
| Cache, with `--caches 2` | The same run | **514** / **426** (6.8 / 18) | 56 / 80 (4.7 / 17) | 53 / 62 (**13** / 25) | |
| Witness, with `--caches 2` | The same run | 46 / 57 (**13** / 25) | | | |
| Store, with `--caches 2` | 3.3% | 36 / 147 (4.4 / 18) | 37 / 565 (7.4 / 26) | 29 / 557 (4.4 / 21) | **720** / **877** (3.8 / 20) |
| Cache, with `--caches 2` | The same run | **604** / **532** (5.1 / 17) | **1,219** / **1,229** (**217** / **242**) | **976** / **999** (**43** / **54**) | |
| Witness, with `--caches 2` | The same run | 27 / 35 (9.2 / 20) | | | |
