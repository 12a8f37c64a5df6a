# The cost of a write in the stores

## Problem
At 300,000 operations/s of `main.json`, each of three stores applies 50,000 writes/s. Applying them was 15% of a store's
profile, the log 4 to 6%, and flushes and compactions came in bursts on all three replicas at once.

## Method
A harness outside the repository opens a copy of one preloaded store (20 million keys, 3.9 GB) and applies the workload's writes
in batches of 250. It simulates 50,000 writes/s at three times that speed, unless a row says otherwise. Its figures are
single runs on 8 shared cores of a 32-core EPYC guest. Byte counts are reliable there; CPU times vary by a fifth.

Cluster figures are three alternating runs on a machine of their own, with 2 million keys.

## Applying
A memtable insertion was two dependent cache misses per tree level, and a deduplication record five. Now each step
prefetches for a group of 16 or 32 writes. With the batch's Go map replaced too, a write fell from 5.1 to 3.6 µs. In the profile,
the memtable went from 21 to 15% of the harness and the records from 10 to 7%.

That is less than expected. The prefetch instructions themselves are now a third of both, so the limit is how many lines the
machine loads at once. Smaller tree nodes would be the next step.

Followers also reuse their decoded commands, and the memtable's iterator prefetches. Neither was measured alone.

## Rounds and fsyncs
A `pwrite` of 52 KiB and its `fdatasync` cost 540 to 660 µs of CPU when 3 ms apart, against 150 in a
[tight loop](raft-log.md). `O_DIRECT` saved 6%, and `O_DSYNC` nothing. So only their number matters, and each store synced
once for its own round and once for each peer's.

Rounds now start at multiples of 5 ms on the wall clock, and the log waits for the first millisecond. At 220,000 arrivals/s:

| | Fsyncs/s of one store | Store µs per op | Write p99 of `lake`, ms | Get p99 of `cold`, ms |
| --- | --- | --- | --- | --- |
| Independent rounds of 4 ms (`76bb073`) | 560, 580, 700 | 14.0, 13.5, 12.7 | 23, 15, 12 | 6.8, 5.1, 3.3 |
| Aligned (`8768a59`) | 510, 220, 340 | 13.0, 12.0, 12.0 | 16, 13, 13 | 4.5, 3.5, 3.4 |

The host was quiet only in the last pair, where the price is 1.5 ms of write latency. The fsyncs missed the expected 200. A
store that led few writes was not aligned, and a gap of 1 ms between arrivals ended the pause although no caller was waiting. `16dc781` changes both.

Starting a round when a peer's entries arrive would need no clock. It was not built: among many stores it would shorten the pause.

## Compactions
Every flush overlaps all keys, so the compaction work per byte falls only with the square root of the size of a flush. 600 simulated seconds:

| Memtable, MiB | Base level, MiB | Level 0 sublevels | Other | Compacted, GB | Background CPU, s |
| --- | --- | --- | --- | --- | --- |
| 128 | 1,024 | 5 | | 19.6 | 210 |
| 256 | 2,048 | 5 | | 13.1 | 179 |
| 256 | 2,048 | 5 | no tombstone compactions | 12.8 | 180 |
| 256 | 1,024 | 5 | no tombstone compactions | 11.6 | 154 |
| 256 | 1,024 | 5 | paced | 11.9 | 161 |
| 256 | 1,024 | 5 | writes wait for compactions | 12.8 | 140 |
| **256** | **768** | **4** | writes wait for compactions | 13.8 | 146 |

A run that falls behind compacts less, so compare the last two rows only with each other. They had 5.4 and 4.8 sorted runs on average, each of which costs a scan a seek.

A checkpoint flushed whatever the memtable held, which added a small sublevel. It now prefers the moment when the memtable is full.
The price of the larger memtable is twice the replay after a crash, on stores with 4 GiB or more.

Not built, with their share of the background CPU: writing and ingesting SSTs instead of passing Pebble a batch (10%, but flushes would lose Pebble's
aligned file boundaries and its retries), and dropping the bloom filters (5%, but data beyond the table index needs them).

## Spreading the background work
Staggering the replicas would still take one or two CPUs at a time. Instead each store limits the work to a multiple of its rate of commits, with more for each sublevel of backlog.

| Attempt | Result |
| --- | --- |
| A sleep every 3 ms | The Go scheduler took a tenth of a core for them. Now every 20 ms. |
| 4 times the commit rate | The estimated debt doubled in 300 s. Now 6 times. |
| 6 times, at three times the speed on oversubscribed CPUs | The debt still grew, up to 8 sublevels. |
| 6 times, in real time, 60 + 300 s | Mean debt per 100 s: 1,469, 1,147 and 1,057 MB. 5.1 to 5.4 sorted runs. |

**Wrong guess:** that the multiple caused the growth. It was probably the harness's speed and the yields, since the same setting kept up in real time. A thread that yields gets only idle
time, so on saturated CPUs the debt grows until the yields stop at 10 sublevels.

## Memory
- Previous values count toward the [deduplication budget](deduplication.md).
- A boot keeps only the log's in-memory limit of flushed entries. Unflushed ones must all fit, so lower `--memory` only after a clean stop.
- Four outgoing snapshots could retain twelve flushed memtables, and now at most five. A limit of one was rejected on paper: a stalled transfer would delay all others.
- The write throttle of small stores is unchanged. A record cannot shrink by more than about a fifth without weakening its hashes.
