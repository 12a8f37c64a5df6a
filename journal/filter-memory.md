# Keeping the filters in memory

## Problem
An independent model-run test overwrote random keys of 36 million on stores of 128 MiB, and a get took about five disk reads. The debt could reach an eighth of
the base whatever the memory. Filters and indexes shared one eviction queue, so they displaced each other, and a get read a filter block for each run.

That store's engine has 16 MiB, most of which the memtables and the deduplication index take. Its indexes alone need about 8 MB, so two reads are the minimum there.

## Roofline
An index takes about 0.25 bytes per key, and a filter 1.5 per key of the delta. With a debt of `d` times the base, merges write about `1 / 2d` bytes per flushed byte.
So one read per get needs `0.25 + 1.5 d` bytes per key, and memory below that can be bought only with rewriting.

A disk read costs about as much CPU as rewriting a page. With as many uncached gets as writes, and indexes that just fill the cache, the sum of both
is lowest near `d` = 1/22. Below about 1/32, a smaller delta therefore pays only while the filters themselves do not fit, because they cost a read per run.

## Decision
- The plan measures the filters and indexes of the tree, and the current limit of the cache, which excludes memtables and lent memory. It lowers the limit of the debt
  until the filters fit beside the indexes, but not below 1/32 for that. It goes down to 1/128 if the filters alone would not fit. Measuring, instead of assuming 1.3% of
  a file, covers small records and deletions.
- Filters outrank indexes in the cache. So what does not fit costs one read, and not one per run.

No format changes. A store whose filters and indexes fit behaves as before. Commits are not slowed down for this limit: a flood still lets the debt grow.

Not built: fewer bits per key in the oldest run, which old readers would accept. Six bits would halve the rewriting, for about 8% of false positives.

## Result
`go test ./internal/storage/lsm -run none -bench Uniform -benchtime 1x -args -key-count 4000000 -write-count 210000 -memtable-bytes 2000000 -cache-bytes N`.
The data has 385 MB. Reads and written bytes are deterministic. CPU is from one run each on three busy CPUs. Both changes were measured together.

| Cache | Data per byte of cache | Disk reads per get | Amplification into the base | Within the delta | Flush and merge, µs per write |
| --- | --- | --- | --- | --- | --- |
| 1.7 MB | 230 | 1.62 → 1.08 | 5.9 → 18.4 | 2.2 → 1.7 | 8.6 → 18.4 |
| 1.0 MB | 385 | 2.17 → 1.52 | 5.9 → 16.8 | 2.2 → 1.7 | 8.2 → 18.6 |
| 0.35 MB | 1,100 | 3.48 → 1.94 | 5.9 → 20.0 | 2.2 → 1.7 | 8.2 → 17.5 |

So the price is three times the rewriting, and about 10 µs per write, for 0.5 to 1.5 reads per get. A store that only takes writes pays it too.
**One read at any ratio is missed:** once the indexes exceed the cache, a get also reads an index block.

## On real processes
The test of the first paragraph, scaled down: 9 million keys on stores of 40 MiB, 9,000 overwrites and 1,500 gets per second for 140 s, one run each on three CPUs.
The memtables and the deduplication index leave the cache about 0.25 MB, a 4,000th of the data. Reads per get are the leader's reads minus the followers'.

| Last 60 s | Reads per get | Merged per flushed byte | Delta per store, MB | Stores' µs per operation, whole run | Boot, s |
| --- | --- | --- | --- | --- | --- |
| Before | 3.7 to 5.2, rising | 2 to 5 | 100 to 134 | 66 | 0.32 |
| With the limit of the debt | 3.4 to 3.6 | 23 to 26 | 17 to 18 | 150 | 0.37 |
| And a cache that is not lent, two runs | 1.5 | 11 to 13 | 36 to 39 | 95, 86 | 0.41, 0.37 |

**The limit alone did not solve this case, and more than doubled the CPU.** The one merging goroutine cannot reach a debt of 1/128, and even that delta's filters would
fill most of the cache. The cause was that the cache got only what the memtables and the deduplication index left, down to a sixteenth of the engine's memory.

Now a store does not borrow the last 5 MiB of the cache, which is about that sixteenth in a store of 256 MiB. Smaller stores do not promise to stay within `--memory`, and
these grew from 71 to 76 MB. Here the cache kept 2.1 MB, a 500th of the data. The original test has an 800th. At its full size, on busy CPUs where 4% of the calls failed, a get took 2.2 to 2.5 reads in three samples of 20 s, after subtracting 11 reads per merged MB.

## One large read instead of two small ones
Larger pages have a smaller index, so a get could take one read even at 1,100 times the memory. The format allows them. `BenchmarkGet` of package `table` compared them with a cache of that share, twice each on a shared EPYC, without a delta:

| Page | Reads per get | Bytes read per get | CPU per get in batches of 16, µs | Alone, µs |
| --- | --- | --- | --- | --- |
| **4 KiB** | 1.58 | 6.5 KB | 15.7, 15.5 | 65, 69 |
| 16 KiB | 1.10 | 17 KB | 14.5, 17.3 | 42, 58 |
| 32 KiB | 1.00 | 33 KB | 15.5, 18.0 | 45, 64 |

A loaded store batches its reads, so it would gain no CPU, and read five times the bytes. Imports and copies pass their pages on, so those would have to be rewritten too. **Not built:** it would only improve the count.
A sparse index in memory over the present pages would read the same bytes. So the limit stays two reads, from about 500 times the memory on.
