# One batch was shed on a slow machine

**Found by** `TestBatchOutlastsAnUnavailableRange`, under the race detector on a slow machine.

**Symptom.** One `Batch` of 1,000 deletes, on an otherwise idle cluster, got `resource_exhausted` for the keys of a healthy range after 303 ms. With the nodes on one CPU beside three busy loops, one run of three failed, in its batch of gets.

**Cause.** A queue counted as standing once everything that it started for 100 ms had waited for 50 ms. The design assumed that a burst drains sooner, which depends on the machine. Any burst that takes over 250 ms met the rule, although nothing arrived behind it. At 1 s, the cache's limit on an operation's age would have ended the rest.

**Wrong guess:** that the keys of the unavailable range held the credit of the others. They use another connection, and the batch of gets failed while all ranges were healthy.

**Fix.** Shedding helps only the requests that arrive later. So while a flow's backlog was at most one batch, an entry's age counted only up to the latest arrival, a rule that [was later replaced](later-request-sheds-batch.md). And the limit of 1 s does not end an operation while its range still answers those ahead of it. Six runs beside four busy loops and two beside nine then passed.

The first version exempted a backlog of any size. The end of a flood was then served for 2 s instead of shed, and so was a burst of 12,000 gets.

**What remains.** A cache's loop refuses an operation that it has not started after 500 ms. It starts a cost of 2,048 at once, so that concerns only a batch of more than 1 MiB on a loop whose iterations take hundreds of milliseconds.

**Tests.** `TestBurstIsServedWholeBySlowResource` and `TestBurstOnSlowStoresIsServedWhole`.

The test on real processes failed once more, under the race detector at a load average near 300. The cache's own loop took 1,032 ms to start the first get, which then got `unavailable`. For a while the test therefore repeated the batch after any retryable error.

That hid a fault of the cache: it counted its own lateness against the limit of 1 s, and so gave up reads that it had only just sent. It now leaves that time out (`TestPauseOfTheCacheItselfFailsNoGet`), and the test allows no retry again. [A later request](later-request-sheds-batch.md) had been a second cause. These runs had the race detector, and the test and all nodes on one CPU:

| Busy loops on that CPU | Passed while the lateness counted | Passed without it |
| --- | --- | --- |
| 2 to 9 | 16 of 16 | 24 of 24 |
| 25 | 1 of 2 | 12 of 12 |
| 40 | 0 of 2 | 3 of 6 |

In those three failures the batch was at or near its deadline of 5 s. In one, the cache's loop alone had taken 3.5 s of it.

## Descriptors of evicted handshakes

`TestClientsCannotExhaustNodes` failed once under load too: a store with 375 slots for handshakes had 660 descriptors. An evicted connection left its slot at once, but kept its descriptor until its goroutine ran, and the acceptor could outpace those goroutines without bound. It now waits while the evicted connections exceed a quarter of the slots. `TestAcceptWaitsUntilEvictedConnectionsAreClosed` covers that.
