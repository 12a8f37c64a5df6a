# The hit rate

## Problem

Reads should mostly hit the caches, but the main job had a hit rate of 42 to 44% on three stores. Cells of six had no figure.

## Measurements

The full-size runs had 20 million keys, six stores on 12 EPYC cores and 366,000 arrivals per second. They measured 30 and 20 s, after 60 s from empty caches, on two different machines. In the second, a throwaway patch kept the caches from offering [affinity](colocation.md), so clients chose a cache by the key's hash. Both met the limits without an error.

| Clients | Hit rate | `web`, `lake`, `logs`, `cold`, `state` | Socket writes per op | Server µs per op | Get p50 / p99 / p99.9, ms | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| **With affinity** | 46% | 58, 35, 31, 7, 67% | 0.70 | 26.5 | 2.7 / 4.6 / 6.5 | 1.5% |
| By hash | 67% | 75, 60, 78, 26, 95% | 0.92 | 26.2 | 2.0 / 4.1 / 7.9 | 0.1% |

The small runs had 400,000 keys, six stores and 8,000 arrivals per second, which gives about as many operations per key. For those with affinity, a patch lowered the rates from which it starts. The probes of 128 slow clients are a larger share of their requests, so only the differences within a row carry over.

| Clients | Entries for half of the keys | No eviction |
| --- | --- | --- |
| By hash | 68% | 73% |
| With affinity | 35% | 42% |

## What bounds it

| Cause | Points | Evidence |
| --- | --- | --- |
| Keys that nobody has read or written through a cache since its start | 27 | The run by hash without eviction. 7% of the point reads ask for an absent key that is nearly always new, and `cold` reads 6 million keys evenly. This share falls as a run goes on. |
| The size of the caches, with their replacement policy | 5 | The first row of the small runs. No policy can gain more, and [S3-FIFO](cache-entry-table.md#eviction) was the best of those tried. |
| Affinity | 21 | The full-size runs. Each of a range's three caches must miss a key once, holds its own copy, and misses again after a write through another. Without eviction most of the loss remains, so it is those misses and not the duplicates' memory. |
| False invalidations | Not measured again | An earlier count gave [0.1](first-release-performance.md). |

## Choice

Nothing changed. A miss that reads the store in the same process from memory [costs about as much as a hit](entries-across-splits.md#a-hit-against-a-miss), and the 21 points changed the CPU time per operation by 1%. Affinity saves a quarter of the socket writes. A cache withdraws it once a fifth of its misses need the disk, which is when hits matter.

**Open:** whether affinity gains anything with six stores. At this rate it does not, and its median get is 0.7 ms slower. But the CPU time includes polling, so it hides the headroom that fewer packets leave. The comparison near the highest rate, about 480,000 arrivals per second, was not run. If the two are equal there, a cell with more caches than replicas should offer no affinity.
