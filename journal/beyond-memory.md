# The main job beyond memory

## Problem
With 20 million keys, 6 cores and 1,400 MiB for all nodes, the main job met its limits only at 30,000 arrivals/s. The target is 75,000.
At that rate the stores took 28.5 µs per operation on a CPU with AVX-512, and 39 on an older one. The caches hit 28% of the gets.

**All figures are from single runs on a shared host that was often overloaded.** Where variants took turns every second within one
run, the noise hit them alike. Other comparisons only show large effects.

## Roofline
The disk served 133,000 random reads/s. At 40,000 their p99 was 0.13 ms, and 0.28 ms beside three syncing logs and a writer of 40 MB/s.
**Wrong guess:** that reads wait behind merges or syncs. A read costs 7 µs in the kernel and 3 to verify, cache and search, so half a read per
operation is 5 µs. The rest was messages, scans, writes and thread switches.

## Changes

| Change | Gain |
| --- | --- |
| The nodes get 15/16 of the cap instead of 3/4: 224 MiB per cache instead of 120, and 256 per store instead of 240. | The hit rate of the first minute rose from 28% to 36%. |
| [Deduplication](deduplication.md#only-an-index-in-memory) borrows its memory instead of reserving a third. | A store of 256 MiB caches 80 MB of pages. One of 240 MiB had 32. |
| The reads of an iteration share one job, where four keys had been enough for one. | Not measured apart. |
| The loop submits the disk reads of lookups and takes their results. | The stores took 2.15 cores instead of 2.43, taking turns at 75,000 arrivals/s. The p99 did not change. |
| The log is written directly. | `fio` took 48 to 62 µs of CPU per write and sync instead of 75 to 86. |
| Each store has one CPU, and the witnesses share the fourth. | See below. |

The loop's reads carry `RWF_NOWAIT`. A read that would block or that fails goes to a worker, so errors still have one path, which the simulation covers.

**A failure on the way:** the unused part of the deduplication budget had been the garbage collector's headroom. Without it a store collected
six times per second, which emptied its pools and so made more garbage. The headroom is now a budget of its own.

## Who gets the memory
**Wrong guess:** the caches, because an object takes 245 bytes there and 4 KiB in a store. But a store's pages also serve listings and neighboring keys.
At 75,000 arrivals/s, where the first build made 0.56 disk reads per operation:

| Store, cache in MiB | Hit rate | Disk reads per operation | A store's collections per second | Get p99, ms |
| --- | --- | --- | --- | --- |
| 160, 366 | 42% | 0.50 | 1.1 | 6.9 |
| 202, 303, as in the other runs of this file | 39% | 0.48 | 0.7 | 8.5 |
| **256, 222** | 36% | 0.48 | 0.4 | 5.5 |

## Which CPUs
At 110,000 arrivals/s, three stores and three witnesses used 2.8 of the four CPUs that they shared. Yet a store's timed wait ended 3.6 ms late at the p99,
and a pinned cache's 0.3 ms. Two runs at 100,000 arrivals/s changed the layout every second, 12 s each. The table has the get p99 of the median second.

| Stores | Witnesses | First run, ms | Second run, ms | Stores' cores in the second |
| --- | --- | --- | --- | --- |
| Share four CPUs | The same | 14.4 | 47 | 2.44 |
| The same, with 200 µs time slices | The same | 16.5 | | |
| The same, with 100 µs slices for the loops | The same | 17.8 | | |
| The same, with `GOMAXPROCS` 2 | The same | | 18 | 2.53 |
| One each, and the fourth | The fourth | 10.2 | 14 | 2.33 |
| **One each** | **The fourth** | 6.8 | 12 | 2.14 |
| The same, with 100 µs slices for the loops | The fourth | 11.2 | | |
| The same, with `GOMAXPROCS` 3, 2 or 1 | The fourth | | 12, 18, 178 | 2.19, 2.49, 2.13 |

Near saturation, at 130,000 arrivals/s, the order was the same: 38 ms shared, 25 with the fourth CPU, and 16 with one each.

## A cold cache
A store now reads its files into free cache memory after a boot, indexes and filters first, at 60% of one thread's time. Three stores of 2.3 GB
each made no disk read for requests in a run that began to measure about 30 s after their start.

## Disk reads per get
Stores with `--memory 96MiB` give their engine 25 MB, which is a 93rd of their 2.3 GB. After 30 s of the main job they had five or six runs. Uniform
gets with caching off then caused 1.006 reads of the device each.

## The engine's CPU
`BenchmarkMainJob` with 64 MiB memtables, the builds side by side, in µs per write:

| Build | Commit | Flush and merge |
| --- | --- | --- |
| Before | 0.81, 0.90, 0.88 | 1.02, 1.10, 1.14 |
| A memtable node is searched without jumps on the key's bits. A page is measured only near its end. | 0.68, 0.77, 0.74 | 0.93, 0.99, 1.00 |
| And iterators follow the memtable's leaves, and prefetch values and the next page | 0.74 | 0.89 |

Comparing bounds by their first 16 bytes, and prefetching files and roots, changed nothing there: a get stayed at 1.9 µs. That benchmark has
few files in warm CPU caches, while in a running store those steps were a quarter of a lookup. Passing pages on within the delta was not measured apart.

## Result
**No run of this file met the limits at 75,000 arrivals/s, and none lasted 300 s.** The best had a get p99 of 5.5 ms for 24 s, at 22.7 µs per operation in the stores.
Three runs of 90 to 170 s, beside builds and tests on the same disk, had 20 to 41 ms and shed up to 0.4%. On a machine of its own without AVX-512, and still with
shared CPUs, the p99 was 11 ms without an error, at 32.8 µs. No run had a merge backlog.

Faster stores alone cannot reach 25,000 operations per second per core. At 75,000 arrivals/s each cache already uses 0.55 to 0.75 of
its one CPU, half of it to send. A read that lands directly in a cache frame would save about 3% of the stores' CPU.

## With a cache in each store's process
These runs had 10 million keys, which is half the data, and three CPUs for all nodes and the generator together. They check the layout, and give no score.
The previous release ran with two caches in their own processes.

| Memory, arrivals/s | Build | Disk reads per operation | Server µs per operation | Get p50, ms |
| --- | --- | --- | --- | --- |
| 700 MiB, 15,000 | Previous release, 20 s | 0.69 | 108 | 4.1 |
| | Colocated, 40 s | 0.67 | 126 | 3.3 |
| 1,400 MiB, 35,000, alternately for 20 s | Previous release | 0.49, 0.57, 0.46 | 51, 50, 48 | 14, 10, 4.0 |
| | Colocated | 0.65, 0.63 | 51, 54 | 2.5, 6.5 |

The CPUs were nearly saturated, so the times per operation mostly show the CPU that was available, and every run missed the limits. No run had an error or a violation.

- **Memory.** No process was killed. In a further run of 45 s, each process peaked at 304 of its 410 MiB, with 56 MB of cached pages and no major page fault.
- **Loops do not wait for the disk.** Of 20,662 sampled context switches of one store's loops, all were preemptions, polls or two yields.
- **Local reads cost about a quarter more disk reads here.** The likely cause is that each store now reads keys of every range, so the three stores cache the same pages,
  where leaders cached different ranges. That was not tested. It should matter less as the data grows against the memory.
- **The profile** of a store: 21% sending, 19% receiving, 12% for lookups on the disk (4.7% of it in `io_submit`), 5% the log, 4% scans, 4% cached lookups, 4% apply, and 3% flushes and merges.

## On six cores of their own
Single runs with all 20 million keys and colocated caches, on an EPYC guest with at most 1.1% steal. Server CPU includes the three polling loops.

| Build | Arrivals/s | Get p99 of the worst class, ms | Disk reads per operation | Server µs per operation |
| --- | --- | --- | --- | --- |
| Before [the work on garbage](garbage.md#with-little-memory), and on LIST | 120,000 for 30 s | 197, with a collection in every second | 0.58 | 44.7 |
| After | 100,000 for 35 s | 5.2; the other classes had 3.9 to 4.6 | 0.52 | 47.6 |
| After | 120,000 for 45 s | 3,572: from second 13 on it served about 76,000 per second | 0.51 | 60.0 |

At 100,000 the CPU that a store, its workers and its witness share was 62% busy. At 120,000 the run entered a state that it did not leave: collections of 100 ms followed each other, with the heap at its limit.
A profile of a similar state on another machine showed that [the caches avoided their own stores](bugs/local-store-penalty-never-decayed.md), which was fixed after these runs.
With that fix and other changes, one run of 35 s at 120,000 had no error and a get p99 of 22.5 ms, and one at 100,000 had 5.9 ms.

On a Xeon with 8 million keys, 120,000 arrivals/s left that CPU 44% busy, and the seconds' get p99 was 2.8 to 5.7 ms after the first. Two fifths of it were the messages and wake-ups of the store's and the witness's loops, whose number
hardly depends on the load. A cache's loop spent 3.4 µs to submit a disk read, and 2.6 to verify, cache and search the page.

**Fewer processors during a collection** gained nothing there either. With one forced every second, the get p99 of the seconds was 4 to 12 ms with 10, 7 and 5 processors, and worse with 4.

Colocation's extra disk reads are small at this size: 0.52 against 0.46 to 0.52 for an earlier release.

## Memory in a flood
Three colocated stores with `--memory 263MiB` shared one CPU for 40 s, under about ten times their capacity. A tenth of the requests were for objects of 8 KB, with pages of up to 1,000. Their resident memory peaked at 233 to 237 MiB.

## What one store can use
A store of 16 cores at 50,000 operations per second each would apply 384,000 writes per second. No machine at hand can drive three such stores, so this is only a profile of its serial stages, with 280,000 writes per second on three Xeon CPUs per store.

| Serial stage | Share of one CPU | At 384,000 |
| --- | --- | --- |
| The store's loop, apart from applying, which workers take over | 29% | 40% |
| The engine's commit lock | 22% | 30% |
| The flusher | 19% | 26% |

A write then took 18.8 µs on all nodes together, without polling: 5.1 to apply it three times, 3.2 for flushes and merges, 5.3 in the cache, 1.1 in the witnesses and 4.1 for Raft, its messages and the log.

## Where the time goes
One run of 25 s at 120,000 arrivals/s, on an EPYC guest of family 25 with 0.1% steal, with [the same tracing and profile](time-budget.md#method) as in memory. It had the first two changes against backlogs, and the first four against garbage, which follow below.

```sh
zephyr bench --local --workload workloads/main.json --import --skip-read-back \
  --server-cpus 0-5 --server-memory 1400MiB --rate 120000 --ramp-up 5s --warmup 15s --duration 25s
```

### Limits
| Resource | Need per operation | Limit | Arrivals/s at 100% |
| --- | --- | --- | --- |
| The virtual disk | 0.52 reads, of which about 0.45 are for gets | 110,000 to 133,000 reads/s | 210,000 to 255,000 |
| Three cache loops | 19.4 µs, of which packets take 7.2 and the submission of reads 2.8 | 3 CPUs | 155,000 |
| Stores, workers and witnesses | 13.5 µs | 3 CPUs | 220,000 |

So the cache loops are the limit. They are 78% busy at 120,000, which is about the most that the latency limits allow, and 150,000 would need 97%. Each of the 256 clients sends a cache a request every 6 ms, so almost no packet has two.
The disk's interrupts ran on a CPU outside the six, and are not counted.

A process has 410 MiB. About 78 hold cache entries, 41 to 53 pages, 6 to 9 indexes and filters, 19 memtables and 9 the deduplication index. The binary takes 45, the rest of the live heap about 45, and garbage up to 85.
Its peak is 355 to 376. Memory cannot remove most reads: the gets of `cold` and of missing keys are 0.16 per operation, and `web` reads 7 million keys with a flat tail. Twice the entries would save an estimated tenth of the reads, or 0.6 µs.

| µs per operation | Computing | Sending and receiving | Disk | Waking and sleeping | Sum | Without work |
| --- | --- | --- | --- | --- | --- | --- |
| Cache loops | 9.1 | 7.2 | 2.8 | 0.3 | 19.4 | 5.1, polling |
| Store loops | 3.3 | 1.65 | 0 | 0.8 | 5.7 | |
| Workers | 3.0 | 0.3 | 1.0 | 0.8 | 5.1 | |
| Witnesses | 1.2 | 0.8 | 0 | 0.6 | 2.6 | |
| The three CPUs of the last three rows | | | | | 13.5 | 10.8, idle |

### Requests
Each cell is the mean in µs of the typical requests, and then of those at the p99.

| Stage | Get, hit | Get, miss | Write | LIST |
| --- | --- | --- | --- | --- |
| The generator and the client | 89 / 625 | 92 / 727 | 104 / 609 | 106 / 239 |
| In the socket, until the cache's iteration starts | 637 / 798 | 706 / 803 | 655 / 687 | 635 / 1,001 |
| In that iteration, until the check or the write leaves | 258 / 611 | 254 / 648 | 2,402 / 3,704 | 267 / 390 |
| The witnesses' check | 401 / 978 | 395 / 902 | | 405 / 705 |
| The disk after the check, the commit, or the scan | 0 / 1 | 430 / 1,434 | 3,998 / 8,257 | 1,346 / 3,917 |
| The reply waits, and returns | 257 / 1,131 | 263 / 1,179 | 2,892 / 3,971 | 704 / 2,745 |
| **p50 / p99, ms** | **1.6 / 4.1** | **2.1 / 5.4** | **10.1 / 17.2** | **3.5 / 8.7** |

1.0% of the gets took over 5 ms, and **two thirds of those were near a garbage collection.** A store collected every 10 s, for 20 to 30 ms. A runtime trace shows why that hurts a loop with a CPU of its own: a mark worker
suspends it to scan its stack, loses the shared CPU, and resumes it 6 ms later. A loop that is 78% busy then needs 20 ms to catch up.

## Backlogs that did not end
At 150,000 arrivals/s on the family 26, a stall of the disk left the cluster at 95,000 operations per second for good. Each request of a backlog cost more than one without:

| Cause | Share in that state | Change |
| --- | --- | --- |
| A loop had 128 reads in flight, and gave the rest to workers | 7.5% of the shared CPU | They wait in the loop's queue, which takes no lock and allocates nothing. |
| Lookups and scans shared an admission queue, so each free slot cost a pass over all waiting flows | About a tenth of a loop | One queue for each. |
| The pools of operations and flows overflowed at each sweep, and the heap was at its limit | A collection every 0.15 s | A pool keeps as many items as are in use. |

After the first two, three stores were paused together for 0.2 s at 130,000 arrivals/s, once with each build. The old one served 91,000 to 123,000 per second for the remaining 10 s, and failed 207,000 gets. The new one had caught up after 3 s, and failed one.

**That was not enough on the slower family 25.** A run of 300 s at 120,000 fell behind in its warm-up, with 3.2% steal, and served 76,000 per second to the end. A store collected over 2,200 times, with 100 MB live and a goal of 116.
The third change followed. With builds that were slowed by `-gcflags=-N`, at 150,000 arrivals/s on the family 26, it took the goodput from 115,000 to 121,000, and the collections since the preload began from 68 to 46, in one run each.

| Tried | Result |
| --- | --- |
| `--cache-max-in-flight` of 4,096 or 1,024 | At 190,000 offered, 100,000 and 130,000 served instead of 95,000. With the slowed build, which had the third change, 113,000 and 90,000 instead of 121,000. The fair queue then prefers the accounts that miss, and the disk saturates at 0.7 to 0.8 reads per operation. A low limit would also hold gets behind the writes of an election. Not changed. |
| One cache for each client, so that replies share packets | The hit rate fell from 35% to 21%, the reads rose to 0.64, and the loops were no less busy. |
| Caching a page only at its second miss | 0.518 reads instead of 0.520, and at most 0.2 µs less. It would double the reads of a client that walks a directory. Not kept. |
| `GODEBUG=gcstoptheworld=1` | Each pause took over 18 ms, and the run collapsed. The marking is real work, of 17 to 27 ms on a busy host. |

## Less garbage
A store allocated 10 MB/s at 120,000 arrivals/s, and collected every 7 s. Shares are those of a heap profile. The changes were not timed apart.

| Source | Share | Change |
| --- | --- | --- |
| Buffers of Raft batches | 17% | A heartbeat is copied, because its peer kept the recycled buffer of the largest batch with it. A connection takes a pooled buffer from 2 KiB on. |
| The names of busy accounts, which a loop also sorted each second | 9% | Their tables are reused, and the busiest are selected. |
| Buffers of LIST pages | 9%, then 1% | A small cache keeps four times as many. |
| Compressors for the status that the benchmark polls | 7% | Admin replies below 64 KiB are not compressed. |
| The overwrite sampler, and scratch memory in `sync.Pool` | 9% | Package `scratch` keeps four objects for all processors. |

With the first four, a store collected every 10 s. The rest is flat, and no source exceeds 4%.

A scan also reads the first pages of all runs with one submission now. That was not timed apart: disk reads were 3.3% of the shared CPUs before, and 2.6% after, in profiles of different runs.

## Two causes of backlogs that kept themselves
With the third change, a pause of one node still left a backlog. A profile of that state had a cache's loop 21% polling and 17% in write barriers, and only 5% reading the disk.

### Long iterations starved the disk
A loop has 64 reads in flight, and refills them once per iteration. In a backlog an iteration started over 1,024 requests, of which about half missed. So the misses piled up where each holds 2.3 KB and is polled,
which made the iterations longer still. The live heap reached 115 MB of a goal of 135, and a collection of 130 ms ran every 0.27 s.

An iteration now ends once its misses fill two such queues, and the rest waits in the admitter, at 900 bytes and no CPU. It may always start 16 misses, so a slow disk does not hold up the hits.
**Not built:** stopping all gets while the disk has a backlog. The fair queue would then give an account of hits no more turns than the disk has reads.

One run of each build, on the family 25 at 120,000 arrivals/s, with a pause of 2 s:

| Build | Errors after the node's return, for | Get p99 below 10 ms again after | Live heap, MB | Disk reads per operation |
| --- | --- | --- | --- | --- |
| Before | 7 s | 13 s | 74 to 86 | 0.68 |
| After | 2 s | 2 s | 51 to 66 | 0.59 |

### Clients avoided the caches in turn
With 4 to 6% steal, backlogs of 4 to 6 s still recurred. Their hit rate was 23% instead of 35%, which is what two caches of three give, and one profile had one cache's CPU 23% idle beside two saturated ones.
A client [avoided a cache that was slower than its peers](slow-hosts.md) at once, and forgot that only by a few probes per second. The other two then had 1.5 times the load and more misses, so one of them was avoided next.

A model of one cell reproduced it, with 16 busy clients and 25% more work for a moved key. The table has the attempts that waited for 25 ms or more in the 5 s after one cache's stall, of about 40,000.

| At 85% load, after a stall of | 20 ms | 40 ms | 100 ms | 500 ms |
| --- | --- | --- | --- | --- |
| Avoided at once | 28,218 | 29,997 | 32,534 | 36,380 |
| That, with a first penalty of 12 ms instead of 100 after a hedge | 27,586 | 119 | 31,067 | 35,275 |
| **Avoided after 1 s** | 0 | 693 | 1,258 | 17,644 |
| That, with the shorter penalty | 0 | 119 | 928 | 21,962 |
| Never avoided | 0 | 693 | 1,258 | 16,130 |

The kept rule adds up the time for which a cache was slow, less that for which it was not. Its threshold is a trade-off with hosts that stay slow. The fleet's tests that were sensitive to it passed with 0.5, 0.7 and 1 s.
With 1.5 s the test of a busy host after a zone's loss failed, and with 2 s also that of the cold start. Avoiding at once a cache with a send interval above 0, 8 or 25 ms brought the collapse back, and above 100 ms it failed two of those tests.

On real processes of the family 26, at 140,000 arrivals/s with four pauses of 0.05 to 1 s, calls failed in 14 of 26 seconds before and in 4 with a threshold of 2 s. The median hit rate rose from 25% to 34%. That is one run each, on a shared disk.

## A gentler collection: not kept
A timeline of samples showed a cache's loop stopped for 4 to 12 ms near the start of most cycles, with its CPU idle. The likely cause is in the runtime's source: after a mark worker has scanned the loop's stack, the loop waits in that worker's
run queue, and no processor steals, because all idle ones are marking. Commit 26a7a872 starts the cycles itself with four processors, and has a timerfd interrupt the idle worker every 250 µs so that it steals.

| A small program with a polling loop: the sum of stalls over 1 ms in the median cycle, ms | Polling loop | Periodic loop | Jobs of a worker |
| --- | --- | --- | --- |
| 10 processors | 10 | 19 | 9 |
| With the timerfd | 9 | 21 | 5 |
| 4 processors | 1 | 7 | 117 |
| Both | 2 | 9 | 10 |

In a cluster, five cycles of each kind at 140,000 arrivals/s did not differ beyond their scatter, and a longer comparison had 3.6% steal and showed nothing. The runtime also often started its cycle before the commit's trigger. So it was reverted, neither proven nor refuted.

## Merge debt
The reported debt is the excess over the allowance, which is an eighth to a third of the base. The merges' duty cycle rises with it, and is 100% when the excess equals the allowance. So a load that the merges can follow at all settles at some excess below that.
The 360 MB of three stores at 600,000 arrivals/s are about 15% of their allowances.

| Run | One store's excess |
| --- | --- |
| 36 million keys, 128 MiB, 18,000 overwrites/s for 420 s | It rose for 180 s to 152 MB, and then stayed between 88 and 130. |
| The main job on 2.5 million keys at 250,000 arrivals/s for 170 s, which nearly doubled the files | 0 in 14 of 16 samples. The others had 60 and 48 MB, and the first was gone 10 s later. |

No commit was delayed in either. The main job at its full size has not run for longer than 300 s.

## Figures of earlier builds
`enqueue_previous` makes every replica read the old value. With 3.3 GB of data in 1,000 MiB (`--key-scale 0.5`), three runs without and with that workload field gave:

| Workload | Disk reads per op | Server CPU, µs per op | Write p99, ms |
| --- | --- | --- | --- |
| Main, 30,000 arrivals/s | 0.48–0.51 → 0.56–0.58 | 107–113 → 113–118 | 10–21 → 12–19 |
| Only uniform `put_overwrite`, 10,000/s | 0.01–0.20 → 2.81–2.88 | 192–240 → 262–282 | 10–15 → 16–42 |

Three stores on separate 8-core machines, with `--memory 512MiB`, held 80 million keys each in 117 bytes of disk per key. Under 30,000 arrivals/s, a killed store was ready again in 0.4 to 0.7 s, and a wiped one was rebuilt at 115 MB/s. A store's resident memory peaked at 440 MiB, during a flood of 200,000 puts/s.

## What stands in the way
[Three runs of 300 s](../docs/performance.md#data-beyond-memory) kept 20,000 per core, and none met the limits.

- **The calm run missed by 1 ms.** Its median second had a get p99 of 4.4 ms, and 92 seconds exceeded 5 ms. Three stores that each collect every 10 s would explain that count, but that run did not log its cycles. The reverted commit is the next thing to time on a quiet host.
- **The other two had backlogs of up to 3 s with 0.3% steal.** Nothing recorded the latency of the shared host's disk, which is the first suspect.
- In a backlog, new flows go first in the admitter, so the busiest accounts take most of the delay. A small backlog therefore shows as a p99 of hundreds of milliseconds.
- In the model at 88% load, a pause of 2 s took 44 s to work off, against about 16 s if no cache is ever avoided. At 84% it took 12 s.
- At 25,000 per core the loops are saturated: the median second had 11 ms. Sending takes 27% of a loop, and submitting disk reads 16%.
