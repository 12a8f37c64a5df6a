# Caches without enough CPU served almost nothing

**Found by** runs on many machines and the fleet simulation. The fleet test tolerated it.

**Symptom.** The test looked at the first seconds and saw a third of the capacity. Over longer periods it was worse: at twice the capacity of 90,000 per second, three simulated one-core caches served 0, 655 and 1,626 in the next three seconds. At four times they served none.

**Cause.** A cache must read a request to refuse it, and that takes a third of the CPU of an answer. Clients bounded their retries and spaced their packets, but sent every first attempt.

**Fix.** A cache whose loop has been late for so long that its request limit is at its minimum marks its refusals. So does one that refuses for that limit while it is falling. A client that receives one, even after its call has timed out, limits its attempts in flight to that cache for the next 3 s. The limit starts at what has succeeded in the last 250 ms, falls by one with each marked refusal, and rises by a quarter with each success. An attempt beyond it waits in the client, for at most half of its remaining time. Heavy accounts wait first, and an account with nothing in flight has four times the limit.

In the cell of an eighth of the size that the test uses, goodput at four times the capacity is above 70% after the first second, and errors end within 5 s of the flood.

**Wrong guess.** The first version refused such attempts at once. On a starved machine, 256 sequential callers then failed puts that used to be only slow.

**The mark came late.** At first only the minimum counted. The limit needs seven iterations to reach it, and in a flood each is longer than the last. These are the successes per second in each 250 ms of a sudden flood, at a capacity of 11,250:

| Mark | 0 to 1 s | 1 to 2 s |
| --- | --- | --- |
| At the minimum | 1,892, 4,212, 3,268, 396 | 20, 0, 2,132, 8,380 |
| Also while the limit falls | 1,892, 4,212, 3,268, 3,616 | 8,156, 9,024, 9,948, 9,756 |
| None needed: a congested connection gets twice the attempts that it has lately answered | 2,536, 10,984, 10,196, 9,628 | 8,552, 8,872, 10,412, 10,280 |

The last row was dropped for the first reason below: calls that wait for an unavailable range look the same to a client.

**Rejected on paper.** Treating every refusal or timeout as the signal would let one hot or unavailable range throttle a client's other calls. A limit without an end would refuse the first burst after a quiet hour.

**Still open.** The first marked refusal waits behind everything that was sent before it. A sudden flood of four times the capacity therefore costs most of one second of goodput in the test's cell, and two at full size. Only a limit that applied before any signal could change that. gRPC and JSON clients have no such limit, and a cache cannot make up for it: in the model a refusal costs over a quarter of an answer, so at four times the capacity the refusals alone take the whole CPU. Requests that it left unread would wait in the socket until their callers had given up. `fleet.TestKnownBugCachesWithoutCPULoseGoodputAtTheOnsetOfAnOverload` shows the onset, and `fleet.TestKnownBugCallersWithoutALimitKeepGoodputLow` such callers.

**Cost.** One more field in an error. For 3 s after a saturation, a burst is sent in growing parts although the cache could serve it again.

**Tests.** `fleet.TestCachesWithoutCPUServeTheirCapacityInALastingOverload`, `clientcore.TestOnlyASaturatedCacheLimitsTheAttemptsOfHeavyAccounts`.

**Later.** The onset is fixed, and the attempt limit is gone. [The design that replaced the limiters](../admission.md) has the measurements.
