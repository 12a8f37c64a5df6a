# Cheaper lookups and insertions in the engine

## The runs of the delta
A cache beside its store looks up each miss on its loop. Short runs of the main job have no delta, but after a minute it has three to seven runs. Each cost a lookup
a search of its extents, and a stage in which the filter's block was found, pinned and unpinned.

- Each version now has a `fileDirectory`, in which one search without jumps finds the files of all runs.
- A file keeps a `BlockHint` for each block of its filter. A lookup copies one cache line through it, and checks afterwards that no hinted block has been evicted. It writes no shared memory.

`BenchmarkCachedLookups` had 3 million keys, and the builds ran side by side on a Xeon. It reports the second percentile of its batches, because medians varied by 40% with the load of other CPUs.

| Build | Compacted, ns per get | With six runs and a memtable |
| --- | --- | --- |
| Before | 1,138 | 1,718 |
| **Directory and hints** | 1,124 | 1,351 |

The two changes were not measured apart. A filter for the whole delta was not built: it cannot forget the keys that merge into the base.

## The page: two more failures
Half of a lookup is within its page. [Three attempts](page-encoding.md#three-failed-attempts-at-a-cheaper-lookup) had failed within 5% of noise, so two were repeated with this benchmark.

| Build, side by side | Compacted | With six runs |
| --- | --- | --- |
| Unchanged | 1,219 | 1,455 |
| Each column's row prefetched while the header is parsed | 1,252 | 1,482 |
| That, and varints decoded a word at a time | 1,239 | 1,504 |

Neither is kept. A guess is that the time goes to mispredicted jumps, because each page has its own columns.

## Insertions
Applying a write takes 2.6 µs on each replica, on a Xeon under the main job:

| Part | µs |
| --- | --- |
| The memtable's tree | 0.87 |
| Its hash table and the copy of the record | 0.16 |
| The watches of LIST pages and of empty spans | 0.27 |
| Deduplication: the record and its index | 0.42 |
| Evaluation, conditions and the batch | 0.55 |
| Decoding, checks and the rest | 0.33 |

The floor is about six dependent cache misses, which a batch overlaps, and the copy of 300 bytes: an estimated 0.8 µs. No part is large enough to get near it alone.

Most new keys of the main job ascend within their directory, as do the deletions of the oldest objects. So the memtable keeps a *finger* for each directory: the leaf and the record of its last new key.
If the leaf's distinction bits prove that the next key belongs there, it needs no descent. In profiles of `BenchmarkScansOfMain`, run side by side, the tree took a fifth less time, and a quarter less relative to the lookups. That is about 0.15 µs per write and replica.

**A wrong first version** gained nothing, because the puts and the deletions of a directory shared a finger and moved it from one end to the other.

The watches now find the separators of a key a word at a time. That was not measured apart.

## Large values
With objects of 8 KiB, 30 to 40% of the servers' CPU encoded pages. The builder tried a second record in each page, analysed both, rejected it, and analysed the first again. A page whose
first record exceeds its target now takes no other. `BenchmarkEncodeLargeValues`, alternately, took 33, 40 and 37 µs per record before, and 10, 9 and 10 after. Two such records can no longer share a page, which
was possible only for texts with very few different symbols.
