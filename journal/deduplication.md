# Deduplication records

## Problem
At 100,000 writes per second a store holds 3.5 million records. They must survive a crash, follow a
range to another store, and be looked up on the store's loop.

## Options
Only the last one was built; the others were rejected on paper.
- One Pebble key per record, next to the object's key, moves with the range by itself. But it adds an
  insertion, a deletion and a lookup to each write, and a write costs about 13 µs
  ([pebble-tuning.md](pebble-tuning.md)).
- One hash table per time bucket makes eviction trivial, but a new request, the common case, must
  probe every table. The first-sent time cannot select one, because a retry may carry another.
- A FIFO queue of records with one open-addressing index, in 256 shards. Eviction only advances the
  queue's start, and the next rebuild of a shard's index drops its stale slots. On disk, one blob per
  batch and one range deletion per time bucket.

## Measurements
`go test ./internal/dedup -run none -bench Table`, with 3.5 million records, on a shared 32-core EPYC
guest at a load average of 70 to 120:

| Operation | ns, two runs |
| --- | --- |
| Lookup of a new request | 353, 452 |
| Insertion, with rebuilds and eviction | 586, 668 |

The estimate was 100 ns. In the engine benchmark's profile most of the table's time is in `findSlot`,
which reads about one cache line, so the likely cause is a cache and TLB miss under nested paging.
Huge pages are untried, and [write-path.md](write-path.md) adds prefetching. The table costs about 0.4 µs per operation
of `workloads/main.json` (16% writes, one lookup and three insertions each).

In the harness of [state-engine.md](state-engine.md), whose caches are cold, a lookup takes 0.6 µs and
an insertion 0.7 to 1.1 µs. That is 0.05 of a store's 0.7 cores, so the table was left as it is.

## Memory
The table was bounded only by time. A preload at 200,000 keys/s into stores with 495 MiB each was killed for lack of memory after 2.8
million keys. Evicting early would break the promise about retries, and refusing when the table is full would stop all tenants for 35 s.
So a store throttles the rate: past a quarter of its budget of records, it lowers the capacity for writes in flight while records arrive
faster than a third of its memory could hold them. The collector's minimum headroom also fell from 100% to 25% of the live heap. With both,
the same preload ran at 29,000 keys/s in under 400 MB per store. That run had a budget of a quarter.

The first version lowered the capacity to 32 writes, and 256 sequential writers then got errors. Now it refuses nothing below 1,024
writes in flight, and lengthens the pause between rounds instead.

The budget counts 72 bytes per record, plus its previous value. That throttle never went below about 6,500 writes/s.

## A throttle per account
That throttle paused the rounds of the whole store, so one tenant's previous values delayed all others. Now each account gets a share of the
record rate, and the share follows the error between the admitted and the sustainable rate.

| Option | Verdict |
| --- | --- |
| Delay a throttled write on the store | A request has one reply for the writes of many accounts, so the others would wait too. Used only for a request whose writes are all throttled. |
| Refuse every throttled write | A few sequential callers get errors, as in the first version above. Used for mixed requests. |
| A map of accounts | Unbounded, and a flood from ever new accounts is never throttled. Not built. |
| **Two rows of 1,024 counters** | 16 KiB. A quiet account shares both slots with a given heavy one with a chance of one in a million. |
| Lower the share while the store's *total* is too high | A store that only follows the heavy range would throttle its own quiet tenants. Not built: led ranges always keep a third of the rate. |

`zephyr dev` with stores of `--memory 1GiB`, on a shared 32-core guest. One client offered 2,000 overwrites of 8 KiB per second with `return_previous`, and
another 50 small puts per second to another bucket. The figures are of seconds 10 to 25, in three alternating runs:

| | Store-wide | Per account |
| --- | --- | --- |
| Quiet median in ms, alone | 2.2, 1.9, 2.5 | 2.1, 3.7, 2.4 |
| Quiet median in ms | 85, 92, 83 | 2.4, 3.0, 3.4 |
| Quiet p99 in ms | 156, 177, 155 | 9, 14, 15 |
| Heavy puts per second | 734, 716, 734 | 915, 918, 917 |
| Anonymous memory of a store in MiB | 543 to 564 | 556 to 572 |

It has one cost. A preload of a million keys into stores of 256 MiB took 25 s instead of 17 s, in one run each. The budget allows 310,000 records
and then 26,000 per second, so the old throttle had admitted more than the budget.

## Spilling
The throttle is no bound. A boot loads every stored record and keeps it for another 35 s, a follower takes what its leaders send, and previous values
of kilobytes pass at the throttle's floor. A store with `--memory 394MiB` was killed at 740 MB, seconds after a preload under a larger budget.

To reproduce it, 8 million keys were preloaded in 18 s and the stores restarted with 394 MiB. They had 850 MiB from their first second, and fell to 400 MiB
after 35 s. So it was the records. Log replay, the other guess, had no visible share.

| Option | Verdict |
| --- | --- |
| At boot, drop what the wall clock calls old | No bound seconds after a load. Not built. |
| Drop the oldest records and raise the horizon | Unsafe: a retry without `first_sent_at` gets a new time, passes the horizon and applies twice. Not built. |
| Refuse all writes until the excess has expired | Up to 35 s without writes. Not built. |
| Keep only the index slots of old records | 39 bits would refuse 1 in 70,000 new writes, and slots take 11 to 32 bytes. Not built. |
| **Keep a 63-bit digest, and read a retried record back** | 10 bytes per record. A new write is still admitted from memory. |

Each spilled bucket has its own immutable set, so expiry frees it whole. A retry that finds its digest gets `UNAVAILABLE`, which caches already retry. The
next expiry job scans that bucket's blobs and commits the record again. It must commit, and not only insert: a record without a blob could be spilled once more and never be found.

The heap profile then showed three flush buffers, 83 MiB, although one table is flushed at a time. They are now one.

Peak anonymous memory of the three stores in MiB, one local run each:

| Load | Before | Spilling | And one flush buffer |
| --- | --- | --- | --- |
| 8 million keys, 30,000 arrivals/s | 858 to 886 | | 371 to 390 |
| 8 million keys, 250,000 arrivals/s | | 461 to 516 | |
| 20 million keys, 250,000 arrivals/s | 764 to 844 | | 495 to 539 |

The last row is still 1.37 times `--memory`, because the shares add up to 4/3. Spilling from an eighth would lower that, but a lookup probes every spilled bucket, and
retries would wait in normal operation. It was not tried. With every closed bucket spilled, 1,000 simulation seeds passed.

## Only an index in memory
This replaces spilling. At 72 bytes per record, stores of 512 MiB took 64,000 of 200,000 puts per second, and every store reserved a third of its memory.

Nearly every lookup is for a new write, and needs only a proof of absence. So memory now has one slot of 8 bytes per record: 39 bits of a seeded hash and
the number of a blob. With free slots that is 14 bytes. The objection to short hashes above is gone, because a match reads the blob, which decides. Blobs
are cut at 1.3 KB for that. A retry usually finds its blob in a memtable. Otherwise it gets `UNAVAILABLE` once, while a worker reads it.

The index borrows its memory from the page cache, up to a quarter of `--memory`. Three stores of 512 MiB then took 200,000 random puts per second for 75 s without an
error, at a peak of 464 MiB, in one run. Their merges had begun to slow the commits, so that is near their limit.

Counting previous values in full would have cut their rate to a fifth on the smallest stores, which a scenario caught. They take no memory now, and count a fifth.

**Expiry stalled all writes.** Without a span in the [history](wrong-clocks.md), an eviction reads and sorts its whole bucket, and it held the lock that commits need. For 400,000
records that takes 204 ms. It happens once on each store, 35 s after its first writes, which fits the single slow seconds of earlier floods. Two local runs
did not reproduce those seconds with either build, so that is not proven. Commits now wait only while a bucket is closed.

## Design notes
- A blob per batch and range would be nearly one Pebble key per write when many ranges are active. A
  blob therefore has one section per range.
- Full key bounds would exceed the records of a small section, and short bounds would make the
  snapshot of a hot, nearly empty tail carry the records of its whole bucket. Their length now grows
  with the record count.
- Waiting for the wall clock without a limit lets a clock that is an hour behind exhaust the memory.
  Eviction is safe at any time, because the [history](wrong-clocks.md) then refuses the write.
