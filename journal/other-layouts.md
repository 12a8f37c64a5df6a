# Many ranges, six stores and floods

## Problem

The main job missed its limits with 500 ranges, with six stores and with caches in their own processes. A flood on one prefix raised other
tenants' p99 by 2.3 to 19 times. The guess was that a Raft entry costs too much.

## Method

A throwaway patch recorded the time at which one write in 64 passed each stage, in the cache and in the leader, and joined both by the request's hash. It also
recorded one get in 256, every write of the log, and every packet of a store by its type. `perf` gave the CPU time by kind of thread. Unless stated, the
servers had 12 cores of an EPYC of family 25, the main workload had 3 to 5 million keys, and a figure is one run of about 10 s.

## Where the time went

These are a write's milliseconds from the cache's read to its result, before any change. Each cell has the mean of the middle tenth, and of the slowest 1%.

| Stage | Waits for | 11 ranges, 480,000/s | 508 ranges, 450,000/s | Six stores, 420,000/s | Own caches, 456,000/s | Others beside a random flood | The same, six stores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| In the cache | The round, or credit | 2.9 / 8.6 | 3.0 / 3.7 | 3.9 / 309 | 3.0 / 3.9 | 2.7 / 8.3 | 6.1 / 8.4 |
| To the store | Its loop | 0.4 / 3.2 | 0.5 / 2.8 | 0.4 / 105 | 0.3 / 1.9 | 0.8 / 2.1 | 1.8 / 82 |
| Until proposed | The round | 0.8 / 3.1 | 1.0 / 5.4 | 2.6 / 153 | 0.7 / 3.8 | 1.5 / 4.1 | 2.5 / 154 |
| Until synced | Other stores, the disk, the loop | 2.3 / 4.0 | 3.1 / 13.9 | 3.1 / 25 | 2.1 / 5.0 | 3.6 / 9.8 | 5.3 / 18 |
| Until committed | Witnesses, a follower | 0.7 / 0.9 | 1.5 / 3.6 | 1.4 / 11 | 0.7 / 1.1 | 1.8 / 0.5 | 2.0 / 0.1 |
| Apply | Its queue, the CPU | 0.6 / 1.5 | 1.0 / 7.7 | 3.0 / 38 | 1.0 / 2.6 | 1.8 / 49 | 8.7 / 35 |
| To the cache | Both loops | 0.4 / 0.6 | 0.5 / 4.9 | 1.2 / 134 | 0.6 / 1.4 | 0.5 / 11 | 3.1 / 8.2 |
| **Write** | | 7.9 / 22 | 10.6 / 42 | 16 / 775 | 8.2 / 20 | 12.7 / 85 | 29 / 307 |
| Of the sync, on the disk | | 0.9 / 2.5 | 0.8 / 2.5 | 1.0 / 8.7 | 0.7 / 2.9 | 1.1 / 5.6 | 1.1 / 13 |
| **Get** in the cache | | 0.7 / 8.1 | 0.7 / 6.7 | 3.3 / 212 | 0.9 / 4.4 | 0.8 / 20 | 5.9 / 88 |
| Of that, after its check | A replica | 0 / 0 | 0 / 2.3 | 0 / 13 | 0 / 1.4 | 0 / 1.2 | 0 / 0 |
| µs per operation: cache loops | | 10.1 | 10.7 | 12.6 | 12.4 | 15.1 | 23.3 |
| Store loops, and their sending | | 3.3, 0.7 | 4.8, 0.7 | 5.0, 1.2 | 4.5, 1.6 | 8.4, 1.5 | 7.5 |
| Workers; witnesses | | 3.2; 2.0 | 3.2; 2.2 | 6.3; 1.2 | 3.2; 1.6 | 6.8; 3.1 | 12.8; 1.9 |
| Steal | | 6.7% | 2.2% | 7.1% | 1.4% | 4.4% | 2.4% |

The least time of a write is about 5 ms: half a round, the cache's lead of 1 ms, one sync and four messages. The disk explains little of the slowest writes.
They were slow at every step that needs a store's loop, because the loops, the workers and the witnesses together used 78% of their six CPUs with 500 ranges, and all of them in a flush.
With six stores, ranges were moving throughout the run.

## Changes

| Change | Effect |
| --- | --- |
| **Commit notices** need no response, and a follower's request makes the leader promise them for 10 s. | With 508 ranges, packets per second that ask for a commit fell from 2,700 to 50, those with commits from 2,850 to 1,130, and acknowledgements from 2,500 to 1,130. |
| A durable position uses the connection of the announcements. | It shares their packet on a busy store. The loops' sending fell from 0.68 to 0.52 µs per operation, together with the row above. |
| The log syncs once the stores of the previous round have delivered, and after 2 ms at most. It used to wait 1 ms. | With 11 ranges a write's sync stage fell from 1.9 to 1.5 ms. With 508, a store still synced 265 times per second instead of 200. |
| Followers apply during the next sync, instead of every 20 ms. | Jobs fell from 3,800 to 2,300 per second, with the notices. |
| The loop applies one job per iteration, up to twice the earlier rate. | In a flood, jobs on workers fell from 880 to 70 per second. The latency did not change. |
| Replicas, gates, published states and the index of deduplication records hold what their events need. | The lines that were changed had 0.6 of a loop's 8.0 µs in a profile with mostly writes. The machine's noise was larger than that, so the gain is unproven. |
| **A busy store compacts no emptied range.** | With 500 ranges, deleting the oldest keys empties one about every second. Each compaction flushed the memtable at full speed on all stores, and the small runs needed more merges. Flushes, merges and compactions were 2.3 of the workers' 6.7 µs. |
| A page that crosses ranges returns its buffers. | They were about a quarter of the garbage with 500 ranges. |
| [Ranges move only when they must](fast-moves.md#a-second-pass). | With six stores, the moves end within the first seconds of the load. |

**Wrong guess: that packets and entries were the cause.** The first five changes together gained nothing that two pairs of runs with 508 ranges could show. The store's loop took 4.6 µs before
and 4.7 after, because a notice for every entry costs what the requests did. The write p99 was 33 and 49 ms before, and 47 and 38 after. With the other changes, and with those
of the same period to [the request path](time-budget.md), it was 17 ms at 430,000 arrivals/s and 24 at 480,000. They were not timed one by one. The compactions are the likely cause, and only a
difference of two profiles by function showed them.

One job per iteration first had no escape. With 4,000 ranges an iteration took in more entries than its job applied, and writes waited 113 ms for their apply. Workers now take over when the queue has not been empty for 5 ms.

| Considered | Why not |
| --- | --- |
| Writing the log with Linux AIO from the loop | `RWF_NOWAIT` is expected to refuse a write that changes the file's time, and without it a hung journal would stop the loop. Not tried. Waking the worker by a futex cut its start from 0.4 to 0.15 ms. |
| Several loops per store | With 500 ranges the second CPU of a store's half is as busy as the first. |
| Rounds of 10 ms with many ranges | An estimated 0.9 µs less, but a write p99 of 17.5 ms without any queue. |
| Short rounds for the ranges beside a flood | See below. |
| Stores in fixed groups of three | Six stores would then cost what three do, but a rebuild could use only two. |

These were the results, in runs of 15 s with 5 million keys. With 32% steal, 500 ranges served only 368,000 of 480,000 arrivals/s.

| Flags | Arrivals/s | Per core | Steal | Limits | Get p50 / p99, ms | Write p99, ms | LIST p99, ms | Server µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--caches 2` | 456,000 | 38,700 | 0.3% | met | 2.6 / 4.1 | 16 | 8 | 21.1 |
| The same | 500,000 | 42,400 | 0.2% | **missed** | 2.7 / 5.8 | 19 | 11 | 19.1 |
| The same, caching off | 456,000 | 38,700 | 0.3% | **missed** | 2.7 / 7.9 | 26 | 19 | 20.8 |
| `--stores 6` | 420,000 | 35,700 | 0.9% | met | 2.6 / 4.5 | 18 | 11 | 23.0 |
| The same | 470,000 | 39,900 | 2.1% | **missed** | 3.0 / 14 | 102 | 43 | 21.9 |
| The same, caching off | 420,000 | 35,700 | 0.2% | **missed** | 2.8 / 9.0 | 201 | 31 | 24.0 |
| `--ranges 500` | 430,000 | 36,500 | 1.9% | met | 2.8 / 4.3 | 17 | 9 | 23.4 |
| The same | 480,000 | 40,700 | 1.4% | **missed** | 2.9 / 4.7 | 24 | 12 | 21.6 |
| The same, caching off | 430,000 | 36,500 | 1.0% | met | 2.8 / 4.1 | 16 | 9 | 23.3 |

Before a flood, the others' get p99 was 1 to 2 ms with three stores and 2 to 3 with six, and their write p99 5 to 7. These figures cover the whole run:

| Keys and cluster | Steal | Writes of the flood that succeeded | Get p99, ms | Write p99, ms | Errors of others |
| --- | --- | --- | --- | --- | --- |
| Random | 0.5% | All | 3.0 | 16 | 0 |
| Ascending (`hot-prefix-ascending.json`) | 1.0% | All | 3.0 | 15 | 0 |
| Random, `--stores 6` | 0.7% | All but 66 | 21 | 145 | 0 |
| The same | 6.9% | 95% | 143 | 190 | 0 |

An earlier build had three more runs. The others' get p99 in the median second rose from 2.0 to 23 ms with ascending keys on six stores, of which 140,000 per second were served. It rose from 2.1 to 4.9 ms when the prefix had 2.2 GB in 12 ranges on six stores, and from 2.4 to 9.6 ms during the rebuild of one of four stores. Their write p99 rose by factors of 8, 2.7 and 5.

One range took at most 300,000 of 650,000 ascending keys per second, from 32 clients. The others' get p99 was then 123 ms, and 40 of their requests failed.

The runs before the changes had 20 million keys, except the third:

| Flags | Arrivals/s | Steal | Get p50 / p99, ms | Write p99, ms | LIST p99, ms | Server µs per op |
| --- | --- | --- | --- | --- | --- | --- |
| `--caches 2` | 456,000 | 4.4% | 2.8 / 16 | 32 | 26 | 21.6 |
| `--stores 6` | 390,000 | 1.4% | 2.7 / 7.9 | 38 | 23 | 26.3 |
| `--ranges 500` | 420,000 | 0.7% | 2.8 / 7.7 | 48 | 28 | 24.7 |

Beside a flood on three stores, the others' get and write p99 were 7.5 and 28 ms with random keys, and 12 and 24 with ascending ones. With 4,000 ranges, 86,000 changes per second arrived with a lag p99 of 13.8 s.

## A second pass

The method was that of [the time budget](time-budget.md), on 12 cores of an EPYC of family 25, with 5 million keys. Variants alternated every 1.5 s within one run.

### Rounds in a flood

Beside a flood, a slow write of another tenant waited 3.7 ms for its round, 9.0 in the store and 2.9 for a get's reply to share a packet with. None came, because the flood has no gets.

| Round, the cache's lead, the reply's hold, ms | Flood: others' write p50 / p99 | Their get p99 | Main job at 480,000/s: write p50 / p99 | Its cache loops, busy | Its cores per store |
| --- | --- | --- | --- | --- | --- |
| 5, 1, 3 | 12.1 / 18.8 | 3.8 | 9.2 / 17.5 | 66% | 2.81 |
| 2.5, 1, 3 | 9.5 / 13.1 | 3.4 | 7.8 / 11.9 | 67% | 2.93 |
| **2.5, 0.5, 0.5** | 6.9 / 11.1 | 3.2 | 6.7 / 9.8 | 71% | 2.93 |
| 1.7, 0.4, 0, and announcements before the sync | 6.0 / 16.0 | 4.0 | | | |

With 500 ranges, the run with such variants fell into a backlog of 4 s. So the third row applies only in a flood: on a store that applies 160,000 writes per second, and on a crowded loop whose requests are mostly
writes. That loop also reads its clients every 0.75 ms instead of 1.5, which lowered the others' median get from 1.5 to 1.1 ms between two runs.

The first runs with these changes recorded stage times, and had the change to placement below. They gave the others' p99 in the median second before the flood and during it, and in the worst second:

| Keys and cluster | Steal | Writes of the flood that succeeded | Get p99, ms | Write p99, ms |
| --- | --- | --- | --- | --- |
| Random | 0.6% | All | 1.7, 3.0, 15 | 5.8, 11, 25 |
| Ascending | 2.7% | All | 1.7, 3.6, 6.5 | 5.4, 11, 15 |
| Random, six stores | 1.4% | 99.5% | 1.9, 5.3, 79 | 5.6, 22, 240 |

**Wrong guess: that the other tenants need short rounds of their own.** Short rounds for all cost the flood no measurable CPU.

### Six stores

At 470,000 arrivals/s the caches' loops were 82 to 90% busy, with 0.71 socket writes per operation against 0.41 for three stores. A client needs several caches there, and it held a batch only on a connection with
667 requests per second. The others sent each request at once, to a cache that holds no reply once it has offered affinity. The stores' CPUs were idle for 10, 14 and 1% where a witness shared them, and for 38, 54 and 46% elsewhere.

| Change | Effect |
| --- | --- |
| Within an affinity, a client holds batches on all connections. | 0.52 → 0.42 packets per request, in a simulation of three caches that each lack a third of the keys. |
| A request joins the held batch of any cache with a replica. | 0.42 → 0.39 in that simulation. |
| In the benchmark, a witness may use the CPUs of two stores. | Not timed alone. With both rows above, real runs had 0.61 to 0.66 socket writes per operation. |
| Placement counts a read from memory as a quarter, and no CPU of the cache as capacity (`41ed179a`). | **Reverted.** See the runs below. At 485,000 arrivals/s with 3% steal, it split and moved ranges throughout a run that was overloaded for 13 s. |

| Build, in the order of the runs, at 455,000 arrivals/s for 16 s | Steal | Limits | Get / write p99 of the worst class, ms |
| --- | --- | --- | --- |
| Before | 6.2% | missed, with 2.5% errors | 1,163 / 3,965 |
| The first three changes | 4.9% | missed | 5.2 / 18 |
| All four | 1.2% | missed | 5.2 / 17 |
| The first three, with another seed | 0.1% | met | 4.3 / 16 |

The steal differs too much for these to measure the gain.

### 500 ranges

With 500 ranges on six cores of the family 26, the stores' CPUs were 13 to 29% idle, and the caches' polled for 39 to 52%. Lending those to the stores' workers failed. At 330,000 arrivals/s with 300 ranges, on a busy host:

| The cache's loop | Get p90 / p99, ms | Write p99, ms |
| --- | --- | --- |
| **Keeps its CPU and polls** | 4.1 / 9.3 | 31 |
| Shares it and sleeps, and sends pages itself | 17 / 46 | 56 |
| Shares it, and yields while it polls | 8.0 / 15 | 24 |
| Shares it and sleeps | 7.1 / 13 | 22 |

So this pass changed nothing for many ranges. [The performance page](../docs/performance.md#other-layouts) has the results.

## What stands in the way

- **The full size.** All tuning used 5 million keys. With 20 million, three runs began near or within the limits and left them after 4 to 9 s. With `--caches 2`, the seconds' get p99 rose from 4 ms to between 8 and 42. With 500 ranges and no caching,
  the write p99 rose from 17 to about 45. Six stores fell into a backlog. Merges of the larger base are the likely cause, but none of these runs was profiled, and no earlier build ran beside them to rule out a regression.
- **500 ranges.** At 485,000 arrivals/s, the stores' loops take 4.5 µs per operation instead of 2.9, and the caches' 9.8 instead of 9.1. The profile of the difference is flat: a third each is for applying, for receiving, and for
  the rest. Both halves of the CPUs are then 70 to 85% busy. Most seconds of a run had a get p99 of 4.2 to 4.8 ms and a write p99 of 15 to 21, and its one collection raised them to 33 and 111.
- **4,000 ranges.** A labelled put and its acknowledgement are two entries. At 70,000 per second on an EPYC of family 26, a change took 30 µs of the stores' loops, 33 of workers, half of it to apply, and 5 of the witnesses.
  At 100,000 that exceeds their six CPUs.
- **Writes beside a flood.** A slow one spends 8 ms in the store, behind the flood's part of the same sync and the same apply job. A store's loop is then 60 to 80% busy, and the get p99 follows the witnesses' wait for a CPU.
- **Six stores beside a flood.** A store then has one CPU for its loop, its workers and a witness, and needs 80% of it for 100,000 writes per second. Until the parts have spread, which takes 2 to 4 s, it is offered twice that.
- **Six stores.** A round has 2.5 times the peers on twice the stores. Per operation, the stores' loops take 1.2 µs instead of 0.6 to send and 1.0 instead of 0.6 to receive, and the log 0.7 instead of 0.3. With so few ranges the load is uneven,
  and a move that evens it out takes seconds on a busy store. Ranges on fixed groups of three stores would remove most of the sending. That was not built, because a rebuild could then use only two stores.
- **One store on 16 cores** is not shown. The generator needs more CPU per operation than the servers, so a machine of 32 cores cannot load such a process. At 50,000 operations per core, each store would apply 390,000 writes
  per second. In the floods a write took 1.9 µs of a store's loop without its apply, a part of it per round, and 1.4 µs in the engine's commit. Both are serial, and would be 55 to 70% busy. The most that a store has applied is 300,000 per second, on two CPUs.
