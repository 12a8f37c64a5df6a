# The rebuild of a store with thousands of ranges slows down

**Found by** an independent model-run test of limits.

**How it showed.** With 4,000 boundaries of 900 bytes, 2,198 ranges were still under-replicated after 150 s, and one store had 340 MiB with `--memory 256MiB`.

**Cause.** Each snapshot adds table files, and each change of the tree visits all files. Merges followed only the debt, and a file in the base has none, so the small files stayed for good. The set of untracked spans was also scanned whole for each span, and was bounded by their number instead of their bytes. So a rebuild took time in the square of its ranges.

**Fix.** A region with more than 16 extents in the base is merged whatever its debt. A region has about half a file of data, so the number of files now follows the size of the store. The untracked spans are sorted, and take at most 8 MiB. The first plan, to update each structure of the tree only where it changes, would have left thousands of tiny files.

**Result.** One of three stores with 4,096 such ranges and `--memory 256MiB` was wiped. All ran on four CPUs of a busy machine, and the builds alternated:

| | Rebuild | Most files | Peak memory of the new store |
| --- | --- | --- | --- |
| Before | 108 s, 68 s | 5,067, 5,622 | 320, 332 MiB |
| After | 45 s, 66 s | 1,160, 1,988 | 283, 294 MiB |

The times are noisy: on a quieter machine, the earlier build once took 41 s. The allocations of one ingestion do not depend on that. They were 290 KB after 1,100 others, and now stay at 30 KB.

**Cost.** Up to one and a half files are rewritten for every 8 to 16 snapshots of small ranges with adjacent keys.

**What remains.** From about 30 s into those runs, each snapshot left one file for a while, with both builds. By the code, that is the copy of its deduplication history, which must stay until the next flush. The replicas' own structures, which `--memory` does not cover, are most of the heap, and the collector then takes half of the CPU time.

**Tests.** `TestCostOfAnIngestionDoesNotGrowWithTheEarlierOnes`, `TestUntrackedSpansKeepTheHighestSequenceOfEachKey` and `TestDroppedUntrackedSpansCountForAllKeys`.
