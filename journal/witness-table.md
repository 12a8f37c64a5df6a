# The witness table

## Problem

A witness maps key hashes to the position of their last write in bounded memory. Whatever it
forgets becomes a false invalidation in a cache. The target was a hit rate within two points of
perfect invalidation after 36 million writes (6 minutes at 100,000 per second) in 512 MiB, with
about one cache miss per key, and with no pause: every commit waits for two witnesses, and all
three fill their tables at the same moment.

## Options

`BenchmarkHitRate` in `internal/witness` models an unbounded cache over 64 ranges. Reads follow
Zipf(0.9) over 20 million keys, 5 per write. One write in ten follows it too, and the rest go to
new keys. An unbounded cache keeps old entries, so it is the worst case for false invalidations.
One run each:

| Table | Memory | Hit rate |
| --- | --- | --- |
| Perfect invalidation | | 88.77% |
| **Buckets of 7 fingerprints and a floor** | 512 MiB | **88.52%** |
| The same | 128 MiB | 83.61% |
| The same | 32 MiB | 73.09% |
| One array of 64 Mi slots, no fingerprints, at full size from the start (a throwaway model) | 512 MiB at 8 bytes per slot | 86.85% |
| One version per range (`MaxSlotsPerRange: 1`) | none | 5.32% |

The plain array loses 1.9 points even though the model gives it all the memory from the first
write. A real one would have to grow, and without fingerprints growing only copies its collisions.

## Choice

- **Buckets of one cache line.** Seven keys fit only if a position takes 32 bits, so each table
  maps its last 16 terms to consecutive spans of 32-bit stamps. With 64-bit positions four would fit.
- **Linear hashing in 2 KiB pages.** Doubling was rejected without a measurement: it rehashes up to
  half the budget in one step. A table takes a page when it evicts a key, so it needs no load
  factor and no key count.
- **Pages follow the write rate** once the budget is used up. Otherwise the first tables would keep
  their memory, and the new tags that every split creates would get none.

## Cost per key

`BenchmarkFullTable`, 480 MiB of tables, on a shared 32-core virtual machine that granted no huge
pages. Three runs each, all at the same time:

| | ns per key |
| --- | --- |
| Checks in batches of 32, one key after another | 260, 322, 323 |
| The same, loading all buckets in a separate loop first | 149, 165, 173 |
| Announcements of one key | 415 to 580 |

The guess that out-of-order execution would overlap the misses of a plain loop was wrong, and the
separate loop halves the cost. Announcements do not have it yet: they are about ten times rarer
than checks, and their keys are spread over many small entries.
