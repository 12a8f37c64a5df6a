# What limits a fleet

## Problem
6 million operations/s on 600 cores allows 100 µs per operation, the network included.
[first-release-fleet.md](first-release-fleet.md) has the results. They reach that rate per core only far outside
the latency limits, so the 6-million run was not started. The sections below are in the order of the work.

## Where the time goes
104 machines at 530,000 operations/s. The processes use 120 µs per operation (store 69, cache 42,
witness 9). The whole guests use about 295 µs, so **most CPU is outside the processes' own count**:
the tunnel, its kernel threads and interrupts. Profiles of 10 s:

| Process | Cores | Shares |
| --- | --- | --- |
| Store | 1.14 | Event loop 37% (socket calls 8%), reads 21%, compactions 15%, apply 11%, Raft log 5% |
| Cache | 0.66 | Socket calls 26%, replies from nodes 16%, client requests 15%, TLS 13% |
| Witness | 0.13 | Socket calls 23%, checks and announcements 8%, TLS 9% |

Much of the cost is per iteration. The same 3 stores took 109 µs per operation at 20,000/s and 48 at
60,000/s. The generators were 59% busy, with a send delay p99 of 5.8 ms, which is part of the latency.

## Options
| Layout of 4-core servers, 60,000 arrivals/s | Server cores | µs per op | Get p99, ms |
| --- | --- | --- | --- |
| All roles on each machine, 3 cells | 36 | 198 to 237 | 43 to 77 |
| One cell of 6 stores, and 3 caches with witnesses | 36 | 116 to 152 | 47 to 84 |
| One cell, one role on each of 9 machines | 36 | 83 | 43 |
| **One cell of 3 stores, and 3 caches with witnesses** (at 80,000) | 24 | 74 | 37 |

Few, busy stores are cheapest. [fleet-pacing.md](fleet-pacing.md) covers the one change to the code.

**A home cache lost.** Each client sent everything but LISTs to one cache, with a 2 ms delay, and that
cache forwarded it. On 104 machines at 520,000 arrivals/s, socket writes rose from 1.68 to 1.99 per
operation, cache CPU from 42 to 60 and 62 µs, and the get p99 from 64 to 207 and 762 ms. Compactions
overlapped both runs. 78 cache loops forwarding to 39 caches have no more to batch than the clients
had. Only the generators gained (31 against 43 µs). It was a throwaway patch.

**A wrong guess:** that the unbatched client edge would dominate. On 12 machines at 80,000 arrivals/s,
340 clients instead of 26 cost 10 µs more per operation, and raised the get p99 from 37 to 65 ms.

## After the single-machine work
The figures above predate cheaper reads and applies and the pacing of intake only; their result files are in the
history. On 104 machines at 530,000 operations/s with 64 clients, **that work gained nothing**: 139 µs per
operation against 136, and a get p99 of 64 against 57 ms. Overloaded, goodput rose from 1.03 to 1.38 million. The
limits, once met at 40,000, were missed (get p99 22 against 14 ms). The machines differed, and nothing was run alternately.

| Process | Cores | Shares, from 5 s on three machines |
| --- | --- | --- |
| Store | 0.92 | Event loop 52%, system calls 28%, Raft log 9%, scans 6% |
| Cache | 0.57 | System calls 37%, TLS 14%, client requests 10% |
| Witness | 0.13 | System calls 47%, TLS 12% |

Tried on one-core machines, without a gain:
- **Polling every 2 ms in the generator,** alone and with 1 ms in the servers: 84 and 80 µs per operation in the generator against 87,
  and a get p99 of 147 and 145 ms against 88. The runs with longer pacing between peers failed in the test script, so `pacer.go` is unchanged.
- **Witnesses beside the stores, 4 caches and 5 generators per cell,** with 830 clients. Two single cells reached 19,000 and 29,000 operations/s,
  and 20 cells collapsed ([fleet-overload.md](fleet-overload.md)). It was not repeated after the fixes.

## With datagrams and the congestion hold
Build `0d319ec` also has the cheaper read and write paths of the stores and caches. The machines differed from those above, and nothing was run
alternately, so the gain belongs to all changes together. [fleet-overload.md](fleet-overload.md) has those that were measured apart.

| | Before | After |
| --- | --- | --- |
| 104 four-core machines: highest goodput per server core | 4,420, with 8.9% errors | 11,250, with 0.33% |
| The same without errors | 1,700 | 3,400 |
| A hot prefix has 99% acknowledged from second | 11 | 1 |
| 984 one-core machines: highest goodput per server core | 760, with 42% errors | 2,550, with 17% |
| As a share of 12 machines' | 29% | 57% |

**Exports need a lasting or large imbalance.** Flushes and drift always put some pair of cells beyond the tolerance for a moment: 13 cells made 17 to 30 exports in each
6 s of steady load. The root now waits 20 s, unless a cell is 50% above the mean. Twelve cells made 20 in 50 s, and 0 to 11 in the runs of 8 s. The effect on latency was not measured.
A hot prefix passes the second rule, and left its cell after 4 s.

**The network takes the latency limit.** I expected pacing or batching to explain the get p99 at light load. A plain UDP echo with two round trips in sequence, during the same runs, had a p99 of 10 to 22 ms
at 1,000 to 3,000 arrivals/s per cell, and gets had 17 to 31 ms in their worst class. One cache thread instead of two, and 64 clients instead of 520, each gave 17 ms against 22, in single runs
whose echo differed by about 2 ms. No code was changed for it.

**Later runs on one cluster were too easy.** A run repeated the reads of the one before, because the seed also names the dataset. At 3,000 arrivals/s the hit rate
was 63% after other runs, and 14 to 16% after a cache restart or a lighter run. A generator now draws new operations on a used cluster. The figures of the earlier sections have this bias.

**1,000 processes on one machine** serve less than they did, probably because the preload now scatters the data over all 100 cells instead of 19, and the idle nodes then use 15 of 24 cores. At 10,000 arrivals/s,
which had no error before, about a third were never sent. At 2,000, three runs had 5.8% errors, one error (with `GOMAXPROCS=1`) and none; the first two also read every node's metrics meanwhile.
An idle node's CPU is twice the earlier figure for the same traffic. The cause was not established.

## Open
- The 6-million run has two more unknowns: 2,000 clients put fewer requests in a packet than 512, and 25 cells of 3 stores would hold 80 million keys on each store instead of 5 million.
- Latency grows with the number of machines at equal load per cell, and so does that of the echo. How much of it a real network would have is unknown.
- [fleet-preload.md](fleet-preload.md) and [fleet-overload.md](fleet-overload.md) have their own lists.

## One cell against the first release

The question was whether halving the bytes into the caches, from about 1,000 to 500 per operation, brings one cell of six 4-core machines to 300,000
operations per second within `loaded-fleet`. It does not. Both builds ran on the same machines, alternately, for 15 s per row.
[new-engine-runs.md](new-engine-runs.md#fleet-performance) has the method. The latencies are those of the class `web`.

| Build | Arrivals/s | Errors | Get p50 / p99, ms | Write p99, ms | Server µs per op | Echo p50 of the cache machines, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `29de412` | 80,000 | 0 | 14 / 34 | 47 | 64 | 3.7 to 4.4 |
| `f7d0421` | 80,000 | 0 | 16 / 53 | 111 | 60 | 3.6 to 5.1 |
| `29de412` | 300,000 | 270 | 53 / 213 | 238 | 21 | 5.4 to 10.8 |
| `f7d0421` | 300,000 | 0 | 53 / 126 | 154 | 22 | 7.2 to 11.0 |

The medians of the new build are over all classes. Its tail at 80,000 is worse than the old one's, and one run cannot tell whether the build or a store's busy host is the cause.
The median get is about twice two echoes, and the target is 1.3 times.

On busier hosts, where a guest waited for up to 1.7 of its 4 cores, `c919e7f` had a get p50 / p99 of 25 / 101 ms at 80,000 arrivals/s, 50 / 141 at 240,000,
80 / 426 at 300,000 with 25 errors, and 99 / 811 at 400,000 with 0.1% errors.

The echo's own median doubles under load, so packets still queue outside the processes. At 300,000 the servers make 0.49 socket writes per operation, against 0.37 before.
The next step is to measure the wait of each hop, on quiet hosts.
