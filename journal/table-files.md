# Table files, the block cache and direct reads

## Problem

The table index took 7 bytes of memory per key, was rebuilt from all data at each boot, and read
through the kernel's page cache, which no `--memory` limits. Its replacement has to serve two loads:
an event loop whose data is in memory (2.3 µs per get, see [read-path.md](read-path.md)), and a store
with 100 times more data than memory.

**All figures are from single local runs on a busy shared host,** unless a table shows several.
`BenchmarkGet` in `internal/storage/table` reads uniformly random keys from 8 million.

## Indexes and filters are cached blocks

| Option | Outcome |
| --- | --- |
| A file's whole index on the Go heap, with a list of its own for eviction | Two budgets to balance, no huge pages, and a heap target that grows with the data. The first get of a file reads all of its index. Rejected on paper. |
| Index and filter blocks in the page cache, with a higher priority | Chosen. It costs a hash lookup and a pin per level. One limit covers everything, and an index that does not fit costs a second read instead of failing. |

Only the root is on the heap. It has one separator per index block, which covers about 2 MiB of pages.
The cache's limit is lowered by the peak size of the roots.

| Keys | Index bytes per key | Per page |
| --- | --- | --- |
| `workloads/main.json`, 200,000 keys | 0.21 | 7.9 |
| 206,000 real file paths | 0.36 | 23 |
| Random 1 KiB keys, 4 per page | 2.1 | 8.2 |

Filters add 1.5 bytes per key of a delta run. In the engine's benchmark of the main job they were the
larger part: indexes and filters took 0.55 bytes per key together.

## Searching an index

The first encoding had varints for the shared length and the suffix length, before each suffix. Each
entry's address depended on a load from the one before, and the 48 entries of a search took half of a
get. **I had expected cache misses to dominate, which was wrong.** The chosen encoding packs the shared
length and the next byte into a word that orders the entries, so most take one comparison. A batch also
prefetches each group after it has searched the restarts. The two changes were not timed apart.

| µs per get in memory, with plain pages | Varints | Words |
| --- | --- | --- |
| One file, batches of 32 | 1.66 | 0.85 |
| One file, single gets | 2.66 | 1.29 |
| Three filtered files before it, batches of 32 | 1.95 | 1.30 |
| Index bytes per key, with the filters | 0.217 | 0.241 |

With columnar pages and five or six delta runs, a get of the whole engine took 1.6 to 1.8 µs in batches
of 16. About 0.7 µs of that is in this package, and no function of it has more than 0.15.
Lookups do not compare a key with the file's bounds, because the engine has done so. Removing that
comparison made no difference that the noise let me see.

## The cache

- **Pins.** A hit increments a counter in the frame's header. Reading without a pin and validating
  afterwards would let the page decoder see bytes that change between its check and its use.
- **Iterators copy their page.** Then every pin lasts microseconds, so a lower limit takes effect at once
  and no slow reader holds memory. A cold copy takes 0.55 µs, and it was 6% of a listing's CPU.
  Prefetching before the copy and copying in smaller parts were no faster (0.55 to 0.73 µs).
- **A hash table, not an array per file.** An array costs 0.12 bytes for each key on disk. The table and
  the headers cost 1% of the cache.
- **A lower limit evicts the highest frames,** whatever their use. Releasing the coldest frames instead
  would split every huge page.
- **S3-FIFO** was chosen for its scan resistance and because a hit moves nothing. I compared no hit rates.
- A page of several blocks is cached as single blocks, and copied together for a lookup.

## Disk reads

With a cache of a hundredth of the data, a get made 0.99 reads, and 1.005 to 1.007 with three delta files.

| µs of CPU per get, by batch size | 1 | 8 | 32 | 128 |
| --- | --- | --- | --- | --- |
| First run | 54 | 14.8 | 8.6 | 6.9 |
| **`pread` for one read, AIO for more** | 37 | 10.2 | 6.4 | |
| AIO for one read too | 38 | 10.5 | 7.4 | |
| The same with raw system calls | 36 | 10.7 | 6.2 | |

I suspected the Go runtime's handling of blocking system calls for the cost of a single read. The last
row shows that it is not the cause. A submission costs about 30 µs on this virtual disk, whatever its
size, and each read about 6 more. So the only lever is the size of the callers' batches.

AIO contexts belong to the process and are never destroyed. If the kernel refuses one, or a read
fails, the read is repeated with `pread`, so errors have one source.

## Writes

A thread wrote 64 MiB files in a loop, while another wrote and synced 8 KiB of a log. Three alternating runs of 1.5 s:

| Files are written | MiB/s | p99 of the log's sync, ms |
| --- | --- | --- |
| Not at all | | 8, 22, 6 |
| **Directly, 256 KiB at a time** | 510, 125, 171 | 9, 21, 22 |
| Through the kernel's cache, with one sync per file | 513, 1,045, 395 | 136, 21, 155 |

A writer has one write in flight, so a busy disk slows it more than it slows buffered writes. With `dd`,
direct writes of 256 KiB reached 0.5 to 1.1 GB/s and those of 1 MiB 0.3 to 1.6, which did not justify the larger size.
