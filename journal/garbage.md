# The periodic spikes were garbage collections

## Problem
A typical second of the main job had a get p99 of 3.5 ms, and single seconds had 30 to 200 ms. They recurred 22 s apart at 370,000 arrivals/s.

**Wrong guess: flushes.** A memtable of 256 MiB fills in about the same time as a process allocates its 1 GiB of garbage, so the period fitted both.

## Evidence
A throwaway build logged each flush, merge and checkpoint, each slow sync and each iteration over 8 ms, beside `GODEBUG=gctrace=1`. At 450,000 arrivals/s on 12 EPYC cores, with 4.8% steal:

- Seconds 9 to 11, 25 to 28, 42 to 47 and 59 to 65 had a collection in one of the stores, of 31 to 69 ms. They had all p99s above 18 ms but that of the first second, and iterations of about 20 ms.
- The median get p99 was 7.8 ms in the 27 seconds with a flush, and 7.6 ms in the 43 without.
- No sync in a slow second took over 12 ms.

A runtime trace shows why a cycle hurts. A store has 10 or 11 processors, and its other threads have one or two CPUs. The runtime starts a mark worker on every idle processor, and the kernel
switches between them at its tick of 4 ms. A worker suspended a cache's loop to scan its stack, lost its CPU, and the loop waited 4.7 ms. The store's loop, the witness and the log's thread queue behind the same workers.

## A gentler cycle: not found
The runtime has no setting for its idle workers. A small program had a polling loop, a periodic loop and a worker on two CPUs, and lowered `GOMAXPROCS` around each of 40 cycles.
The table has the median of each cycle's longest stall, in ms.

| `GOMAXPROCS` during the cycle | Polling loop | Periodic loop | Worker |
| --- | --- | --- | --- |
| No cycle | 0.1 | 0.1 | 0.1 |
| 10, unchanged | 4.8 | 10.1 | 5.8 |
| 5 | 4.1 | 5.2 | 15.6 |
| 4 | 4.1 | 4.3 | 18.4 |
| 3 | 10.3 | 13.3 | 23.9 |

What the loops gain, the syncs and scans lose. So the cycles had to become rare instead.

## Less garbage
Shares are those of a heap profile of one store at 200,000 arrivals/s, where it allocated 23 MB/s.

| Source | Share | Change |
| --- | --- | --- |
| Cached and sent LIST pages | 25% | See [list-pages.md](list-pages.md). |
| The data of log entries | 19% | `replica.EntryPool` reuses it after the truncation and two more synced batches. |
| The results of writes | 6% | An apply job keeps them in an arena. |
| Rebuilt shards of the deduplication index | 5% | A shard keeps its memory while its size is right within a sixteenth. |
| Headers of Raft batches, and calls to witnesses | 4% | Each connection reuses its own. |

The rest is flat, with no source above 4%. The `first_sent_at` of a request is 2%. It stays, because the generated decoder cannot tell a reused empty field from an absent one.

## With little memory
At 1,400 MiB for all nodes and 90,000 arrivals/s, a store allocated 40 MB/s and collected every 1 to 2 s, for 20 ms each time.

| Source | Share | Change |
| --- | --- | --- |
| Buffers of LIST pages | 62% | The loop's pool dropped its largest buffer when it was full, so medium ones filled it for good. It now drops the oldest. |
| Flows of the admission queue, one for each disk read | 4% | The queue reuses them. |
| Page readers of the overwrite sampler, and buffers of table writers | 9% | Their owners keep them. A `sync.Pool` has one for each processor, and a collection empties it. |

Garbage may also take a quarter of a node's memory instead of an eighth, while the budgets leave that unused. The runtime's limit is unchanged.
At 120,000 arrivals/s, without the change to table writers, the store then allocated 11 MB/s and collected every 7 s. Its resident memory rose from 320 to 350 of 410 MiB.

## Result
One run of 300 s at 590,000 arrivals/s on 12 EPYC cores, with 4.9% steal, was near saturation. A store collected about every 33 s, where the earlier build would have every 13 s. The cycles took 20 to 63 ms.

That run missed the limits for another reason: the get p99 of the median second rose from 6.2 ms in the first 50 s to 16.6 in the last. Seconds with a flush had 11.0 ms, and the others 9.6.
The cause of the rise is not known. On a Xeon at half the scale it did not occur within 120 s, and profiles of its seconds 12 and 108 differed in the merges, and otherwise by a uniform 20% in the cache's loops, system calls included.
The merges kept up: the debt beyond the allowance was at most 0.36 GB on all stores together, and 0.13 GB at the end.

## What remains
A cycle still stalls the loops. In an overload the cache allocates an operation for each waiting request, so collections come when they hurt most. The runtime also forces one every two minutes.
