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
A loop changes threads about ten times per second, which takes 62 µs at the median. On the Xeon at 320,000 arrivals/s, a get's p90 / p99 in the cache was 0.9 / 2.0 ms
with preemption, 0.75 / 2.0 with `goyield` and 0.75 / 1.4 with the counter, in 4 s each. The counter for the store's loop too gave no clear gain.

**An entry advances only when its barrier comes near.** Every hit used to write the range's newest position to its entry. Now it does so once the entry is in
the older half of the distance between barrier and newest position. The profile had 0.04 µs per operation for queueing those writes, and more for applying them. It was not timed alone.

**Checks are datagrams** on a loop with busy clients. On the Xeon, in 6 s each at 280,000 arrivals/s, the cache loops were 1.67 cores busy instead of 1.73, and the witnesses
0.32 instead of 0.35. At 360,000 it was 1.97 instead of 2.04, and 0.36 instead of 0.39.

**Clients avoid a cache without a replica.** A loaded cache that has to ask another store tells the client the range's bounds, at most once per 16 gets. The client keeps
that for a minute. With affinity, it ranks all caches and takes the first that has the range. A list of each cache's ranges would be exact, but it grows with the
ranges and not with those in use, and needs a subscription per client and cache. The hints' own gain was not timed.

**Other changes** in the same period: [a LIST](list-pages.md) takes 13 µs of a cache's loop instead of 60, and [writes](write-path.md) are announced later and leave less garbage.
The gets that waited for a write in flight fell from about 850 per second to 150 on the Xeon.

| Considered | Why not |
| --- | --- |
| A second path that keeps gets only as arrays | It would repeat admission, hedging and the freshness rule. After the changes above it could save about 0.5 µs. |
| The witness in the store's process, checked through memory | It would halve the checks' messages, an estimated 6% of the CPU. But a store's crash would then take a witness's memory, on which [recovery](recovery-on-evidence.md) relies. Not built. |
| No entry for a key that was read from memory | No change of the loops' load in 4 s: 5.32 against 5.33 cores. |
| Holding replies to 1.6 ms | 163,000 datagrams per second instead of about 120,000, in an overloaded run. |
| Fewer processors for the collector's idle workers | With a collection every second, the get p99 of those seconds was 7 to 17 ms with 10, 5 or 4 processors. |

## The budget after
On the Xeon at 300,000 operations/s, before checks became datagrams:

| µs per operation | Measured | Estimated floor of this design |
| --- | --- | --- |
| Cache loop: receiving and sending datagrams | 0.95 | 0.9, for 0.46 packets in and 0.2 out |
| TCP to witnesses and stores | 0.4 | 0.2 |
| Encryption | 0.35 | 0.3 |
| Decoding and encoding | 0.35 | 0.15 |
| Validation, admission, checks and the state of an operation | 1.15 | 0.6 |
| Entry table | 0.5 | 0.3 |
| Engine lookups | 0.9 | 0.6 |
| Writes, LISTs, timers and the rest | 0.9 | 0.6 |
| **Cache loops together** | **5.5** | **3.7** |
| Store's loop | 2.7 | 1.8 |
| Workers | 1.7 | 1.2 |
| Witness | 1.25 | 0.7 |

Each half of the CPUs now has about 5.5 µs per operation. At 75% utilization that allows 68,000 operations per second per core on the Xeon, and the floors about 100,000.
The floors are judgements from the profile, not measurements.

## Results
**An earlier comparison,** of the previous release with the first build that had caches in the stores' processes, alternated on the EPYC at 370,000 arrivals/s for 30 s.
The old get p99 was 11.1, 5.0 and 5.3 ms, and the new 4.4, 4.8 and 5.6. Both took 24.2 to 25.4 µs of server CPU per operation. Single bad seconds, 22 s apart, turned out to be garbage collections.

**Wrong method:** the first run on a fresh virtual machine had 3 to 5% steal twice, and later runs about 1% or less. The guess is that the host had yet to back the guest's memory,
so later benchmarks touched it first. Two more lost 27 and 30% of their CPU time to the host, collapsed at 580,000 and 600,000 arrivals/s, and show nothing else.
Touching 35 to 40 GB did not end it: steal still fell from about 4% to 0.2% over four minutes. After touching 108 GB, one benchmark had at most 0.23% and the next 7.7%, so the guess is unconfirmed.

The last table has the final runs. **The target is missed:** 35,650 per core met the limits for 300 s, and 40,750 missed them by 0.44 ms.
An earlier alternation of 20 s each gave the previous release a get p99 of 11.8, 8.0 and 12.8 ms at 370,000, 400,000 and 540,000 arrivals/s. The new build had 11.5 and 9.9 at 540,000 and 510,000 with
3.7% steal, and 4.5 at 480,000 with 0.1%.

**What is left.** The deliberate delays alone give a p99 of 3.7 ms, so 1.3 ms remain. At 480,000 the median second rose from 4.35 ms in the first 50 s to 4.9 after 150 s, and 23 of the 300 seconds
exceeded 10 ms. At 420,000 it rose from 3.8 to 4.45, with 8 such seconds. A forced collection gave such a second on the Xeon. The cause of the rise was not found. Shorter delays
gained nothing in one run at 500,000 with 7.7% steal. The median second had 5.7 ms as built, 6.6 with a hold of 1.5 ms, 8.2 with clients that wait 0.25 ms, 7.8 with both, and 7.4 with those clients, an intake of 1 ms and no hold.

## The runs that these replace
The second release, with caches in their own processes:

| Run | Arrivals/s | Per core | Limits | Get p50 / p99, ms | Write p99, ms | LIST p99, ms | Server µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 s | 370,000 | 31,400 | met | 2.0 / 4.9 | 16 | 12 | 24.0 |
| 10 s | 395,000 | 33,500 | **missed** | 2.0 / 6.3 | 15 | 13 | 22.9 |
| 300 s, seed 1, 4.5% steal | 355,000 | 30,100 | **missed** | 2.0 / 6.9 | 18 | 16 | 24.7 |
| 300 s, seed 2, 49% steal | 330,000 | 27,800 | **missed**, 0.7% shed | 11 / 114 | 174 | 250 | 22.7 |
| 300 s, seed 3, 43% steal | 295,000 | 25,000 | **missed** | 5.6 / 23 | 49 | 49 | 26.0 |
| `--ranges 500`, 5 million keys, 8 s, 42% steal | 296,000 | 25,100 | **missed** | 7.2 / 37 | 70 | 70 | 27.2 |
| Caching off, 5 million keys, 8 s, 39% steal | 330,000 | 27,900 | **missed** | 6.2 / 47 | 74 | 81 | 24.1 |

The first build with caches in the stores' processes, for 15 s each:

| Run | Arrivals/s | Get p50 / p99, ms | Median second's get p99, ms | Write p99, ms | LIST p99, ms | Server µs per op |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6% steal | 420,000 | 2.0 / 10.8 | 4.9 | 21 | 17 | 22.2 |
| 1.8% steal | 460,000 | 2.3 / 22 | 6.9 | 57 | 51 | 21.9 |
| 1.0% steal | 500,000 | 2.5 / 75 | 8.2 | 107 | 106 | 19.3 |
| `--stores 6`, 0.4% steal | 360,000 | 4.5 / 39 | 19 | 385 | 172 | 31.2 |

The first and second releases, alternately at 330,000 arrivals/s with 5 million keys for 8 s:

| Build | Get p99, ms | Write p99, ms | Server µs per op |
| --- | --- | --- | --- |
| First release | 4.2, 4.0, 4.2 | 13.1, 12.9, 13.1 | 22.8, 21.8, 23.4 |
| Second release | 3.6, 3.7, 3.6 | 11.1, 11.5, 11.5 | 21.9, 23.1, 22.8 |

The final runs of this entry, alternately with the previous release, at a steal of at most 0.23%:

| Build | Run | Arrivals/s | Per core | Limits | Get p50 / p99 / p99.9, ms | Write p99, ms | LIST p99, ms | Server / generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Previous | 25 s | 370,000 | 31,400 | **missed** | 2.1 / 5.3 / 14 | 15 | 12 | 24.5 / 29.5 |
| Current | 25 s | 540,000 | 45,800 | **missed** | 2.7 / 6.0 / 23 | 18 | 10 | 17.9 / 20.8 |
| Previous | 25 s | 370,000 | 31,400 | **missed** | 2.1 / 5.2 / 14 | 15 | 12 | 24.2 / 29.3 |
| Current | 300 s, seed 1 | 480,000 | 40,750 | **missed** | 2.7 / 5.4 / 15 | 15 | 8 | 20.3 / 22.7 |
| Previous | 25 s | 370,000 | 31,400 | met | 1.9 / 4.4 / 12 | 13 | 10 | 23.2 / 28.2 |
| Current | 300 s, seed 2 | 420,000 | 35,650 | met | 2.6 / 4.5 / 11 | 13 | 7 | 22.3 / 24.1 |
