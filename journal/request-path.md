# Doubling the main job's rate

## Problem
With [a cache in each store's process](colocation.md), no run met the latency limits at 420,000 arrivals/s on 12 cores. The target is 600,000.
That leaves 20 µs per operation for all nodes, and 10 µs of the six cache loops.

## Method
Profiles come from a half-scale cluster on a shared Xeon: 6 server CPUs, 128 clients and 5 million keys. Latencies come from an EPYC of its
own with 12 server CPUs and 20 million keys, on which the same work takes about a third longer. There a throwaway patch switched between
variants every second, and timed the loops' iterations, the checks and the gets.

## The budget before
At 224,000 operations/s on the Xeon, without the time for which loops poll:

| µs per operation | |
| --- | --- |
| Cache loop: receiving datagrams | 0.50 |
| Sending datagrams | 1.08 |
| TCP to witnesses and stores, and LIST pages | 0.55 |
| Encryption | 0.45 |
| Decoding and encoding | 0.60 |
| Validation, admission and the state of an operation | 0.80 |
| Entry table | 0.60 |
| Engine lookups | 1.15 |
| The fetch around a local lookup | 0.50 |
| Checks, without their packets | 0.35 |
| Writes and LISTs, without their packets | 0.70 |
| Timers and the rest | 0.65 |
| **Cache loops together** | **7.9** |
| Store's loop | 3.5 |
| Workers: scans, the log, flushes, the collector | 2.0 |
| Witness | 1.2 |

## Changes
**A key in memory needs no fetch.** A miss used to create a fetch and a `Read`, which can be joined, timed and hedged, and ran an iteration later.
Now each batch of 32 gets looks up its misses in the engine while the gets are still in the CPU's cache. Only a key on disk, or a barrier that the
replica has not reached, becomes a fetch. The earlier estimate of this gain was 0.1 µs. The profile shows 0.45.

**A usual get is decoded in one pass.** The frame policy, two searches for the body and the generated decoder each passed over it. Decoding fell from 0.42 to 0.24 µs.

**Replies wait, instead of requests.** An intake interval of 1.5 ms forms batches, but every later delay adds to it. A loop with busy clients now reads
every 0.75 ms, and holds a reply until its request is 2 ms old. A slow check then passes within the hold. Replies may fill the path's segment size.

| EPYC, 580,000 arrivals/s, 4 s each | Datagrams/s | Checks/s | Busy cores of 6 | Time of a get in the cache, p50 / p90, ms |
| --- | --- | --- | --- | --- |
| Intake 1.5 ms, no hold | 160,000 | 7,300 | 5.32 | 1.2 / 2.3, after up to 1.5 in the socket |
| Intake 0.5 ms, hold to 2 ms | 130,000 | 18,100 | 5.68 | 0.8 / 1.8, after up to 0.5 |
| Intake 0.75 ms, hold to 2 ms, clients wait 0.5 ms | 120,000 | 13,000 | 5.33 | 0.9 / 2.1, after up to 0.75 |
| Intake 1 ms, hold to 2.2 ms, clients wait 0.5 ms | 120,000 | 10,500 | 5.17 | 0.9 / 2.3, after up to 1 |

**Wrong guess:** that checks are cheap enough to send every 0.25 ms. Each further message cost a loop about 40 µs, with the smaller batches around it, and a witness 25.

**Loops avoid the runtime's preemption.** Every 10 to 20 ms the runtime stopped a pinned loop, and a thread on the store's busy CPUs had to hand it back.
Resetting the runtime's counter is unsafe, and `runtime.Gosched` wakes a thread that often takes the goroutine. But the runtime's `goyield` queues it locally and wakes nobody.
With the counter as a stand-in, at 500,000 arrivals/s and 5% steal, a get's time in the cache fell from 1.0 / 2.5 / 7.8 ms at the p50 / p90 / p99 to 0.75 / 1.8 / 4.3.
At 580,000 and 1% steal the p90 of a check fell from 1.5 ms to 1.3 to 1.4. The store's loop keeps its thread, because a new one would have a lower priority.
