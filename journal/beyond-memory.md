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
