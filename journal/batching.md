# One batching policy

## Problem
A put could meet eight deliberate delays, each with its own rule: the client's hold, the paced reads of the cache, the leader, the
followers and the witnesses, the pause between rounds, the log's wait for other stores, and the hold of the reply. A get could also wait
for the other gets of its batch. The simulation ran only the client's and the stores' rounds, because the pacing followed the loop's CPU
time. Between machines the intervals tripled, and a get took twice its two round trips.

## Method
A throwaway patch read each setting from a shared file, and a script changed it every second of one run. "No LIST" is `main.json` with
gets instead of LISTs. The runs have 2 million keys, 12 server cores and the Pebble engine. Cores are the means of a variant's 3 or 4 seconds.

**Wrong method:** the first runs took the variants in a fixed order, so flushes always met the same ones. Their figures for the stores'
CPU and the p99 say little, and only the caches' column is reliable. Random order and medians work.

## The gain of each delay

No LIST at 600,000 operations/s, on a machine of its own:

| Variant | Cores: caches, stores, witnesses | Get p50, ms | Decision |
| --- | --- | --- | --- |
| All delays, in two runs | 5.05 to 5.21, 2.3 to 2.5, 0.68 to 0.73 | 1.8 to 1.9 | |
| Cache interval 1 ms instead of 1.5 | 5.55, 2.8, 0.76 | 1.9 | 1.5 ms stays |
| Cache interval 2 ms | 5.05, 3.0, 0.65 | 2.2 | |
| Stores and witnesses read at once | 5.16, 3.2, 0.71 | 2.1 | pacing removed |
| Gets are not held for their batch | 5.11, 2.5, 0.66 | 1.8 | hold removed |
| No reply is held | 5.24, 2.9, 0.65 | 1.9 | writes and LISTs are still held |
| No pause between rounds | 5.08, 4.2, 0.95 | 2.5 | stays |
| No wait of the log | 5.06, 3.2, 0.68 | 2.0 | stays on the evidence of [write-path.md](write-path.md); not separable here |

A store's reads were paced in only 4% of its iterations, and a witness's never.

No LIST at 20,000 operations/s, on the shared machine:

| Variant | Cores: caches, stores, witnesses | Get p50, ms |
| --- | --- | --- |
| All delays | 2.19, 2.01, 0.90 | 0.46 |
| No paced reads at all | 2.25, 2.19, 0.92 | 0.50 |
| Followers apply at once | 2.23, 2.48, 0.93 | 0.50 |
| Cache interval always 1.5 ms | 1.29, 1.99, 0.52 | 1.15 |
| Rounds always 5 ms apart | 2.24, 1.46, 0.86 | 0.52 |
| Both | 1.23, 1.24, 0.46 | 1.18 |

## What gained nothing
- **Pacing the whole loop,** so that hits and misses are answered in the same tick and no peer has to wake the cache. Ticks of 500, 750
  and 1,000 µs took 5.61, 5.43 and 5.20 cores in the caches, at a p50 of 2.1 to 2.5 ms. Two ticks per read took 4.81, at 2.8 ms.
- **Ticks aligned on the wall clock,** so that a witness wakes once for all loops: 5.70 cores in the caches.
- **A client hold of 700 µs:** the caches' CPU was unchanged, and the p50 rose by 0.7 ms.

## Choice
`internal/base/batching` has one rule: an interval in proportion to the arrival rate, up to a maximum. The stores' rounds already worked
that way. For a cache an arrival is a connection that shares a read with another, so a single client never waits. The rule needs no CPU
time, so the simulation runs it, and a fifth of the seeds force the longest interval. The round trip no longer matters. That was not measured between machines.

**The CPU at 20,000 operations/s did not fall:** `main.json` takes 5.1 cores. Over a quarter is `sendto` between nodes, mostly the interrupt
that wakes a halted virtual CPU, and each get wakes two witnesses and its own loop again. The longest intervals would bring it to 2.9 cores. But at
3,300 requests/s per loop, independent arrivals look like a few sequential callers, whose throughput would fall to a third. I found no cheap
test that tells them apart, and chose latency while CPUs are idle. A lower `FullRate` in both stages makes the other choice.

Declarations of durations outside tests and the benchmark fell from 207 to 203.
