# Reads and writes around Pebble

[storage-engine.md](storage-engine.md) replaces the engine of this entry.

## Problem
At 300,000 ops/s of `main.json`, each of 3 stores serves about 40,000 point reads and 1,400 LIST pages
per second, and applies 48,000 writes. That must fit in one core, compactions included. It took 2.5 to 3.2.

A cache miss costs 200 to 600 ns on this guest ([main-job-speed.md](main-job-speed.md)), and Pebble's
structures are chains of dependent misses. No option changes that ([pebble-tuning.md](pebble-tuning.md)).

## Method
A harness outside the repository opens a copy of one store after the preload: 20 million keys, 4.2 GB,
147 ranges, in the page cache, with 4 GiB of cache and 128 MiB memtables. One thread replays the rates above in steps of
0.5 ms, and overwrites its L2 cache between them. Of the reads, 75% are uniform, 15% absent and 10% recently written.
Pages have 310 items on average. A third of the writes come 8 to a batch, as on a leader, and the rest 320.

Figures are that thread's time inside the engine, on 8 cores of a 32-core EPYC guest that other jobs shared.
The first three versions could not keep the pace and ran without pauses.

| Version, one run each | Get, µs | Page, µs | Write in a batch of 8, µs | Of 320, µs | Background cores | All cores |
| --- | --- | --- | --- | --- | --- | --- |
| Before (`c8acf4f`) | 40.5 | 288 | 24.6 | 11.0 | 0.40 | 3.18 |
| Hash index per SST (`0354be1`) | 17.9 | 249 | 19.9 | 10.3 | 0.34 | 2.07 |
| Own memtable (`7922d21`) | 9.0 | 248 | 6.3 | 4.2 | 0.59 | 1.54 |
| Scans through the index (`9a5170c`) | 6.6 | 114 | 6.0 | 4.2 | 0.50 | 1.16 |
| Fewer compactions (`c711f7e`) | 6.4 | 105 | 5.6 | 3.8 | 0.12 | 0.74 |

Differences of 20% in a column that a change does not concern are noise. Alternating runs of 10 s:

| Version | Get, µs | Page, µs | Batch of 8, µs | Of 320, µs | All cores |
| --- | --- | --- | --- | --- | --- |
| `c8acf4f` | 33.1, 33.1, 31.1 | 261, 263, 218 | 16.4, 17.4, 17.5 | 8.3, 8.8, 8.5 | 2.77, 2.80, 2.48 |
| `f2bcd02` | 6.1, 6.3, 6.0 | 102, 94, 102 | 5.5, 5.3, 5.2 | 3.8, 3.8, 3.9 | 0.71, 0.70, 0.74 |
| The same without cgo | 6.8 | 111 | 6.1 | 4.3 | 0.80 |

Runs this short flatter both versions' compactions, and the old one's block cache was still filling: in a
running cluster its get took 19 µs. Over 140 s of writes, the new version flushed 872 MB, compacted 1,881 MB and
used 0.16 background cores, with 4.6 sorted runs on average. The base level had not yet overflowed. One mixed run of 40 s, with
deduplication records expiring, used 0.86 cores: 6.8 µs per get, 124 per page and 0.19 background cores.

## Point reads: `internal/tableindex`
Random reads of the SSTs, in µs:

| Bytes | 512 | 2,048 | 4,096 | 8,192 |
| --- | --- | --- | --- | --- |
| `preadv2` with `RWF_NOWAIT` | 3.0 | 3.1 | 3.5 | 4.2 |
| Copy from a populated mapping | 0.8 | 1.0 | 1.7 | 2.4 |

So the page cache is cheaper than Pebble's block cache. A mapping would save 2 µs more, but cannot tell that it would
block, and the store's loop must know. What remained was to find the bytes:

- Long-lived iterators would save the opening of files only while consecutive keys fall into the same ones. Not built.
- Pebble's filters and index blocks need about ten dependent misses per file that has the key. Not built.
- A cache of objects would hold the keys that the cache nodes already hold. Not built.
- A hash table per file, from key to the 16 entries after a restart point, needs one probe per level, and the
  probes overlap. Chosen. With the separators for scans it takes 142 MiB, about 7 bytes per key.

The index is rebuilt from the files, so the disk format is unchanged. Building costs about a quarter of the
compaction that wrote the file. It stops at three eighths of the store's memory, upper levels first, and Pebble
serves the rest as before. That limit is reached when the data is about 11 times `--memory`. Beyond it most reads
go to Pebble, whose block cache shrank from a half of the memory to an eighth. That case was not measured.

Half of a get is now the system call.

**A miss is not free.** `RWF_NOWAIT` on a page that is not cached submits the disk request, which took 36 µs.
With data 5 times memory that would take half of the loop. So at most one in 16 attempts may miss, and further
reads go to a worker untried. On evicted files, that cut the mean of a refused lookup from 38 to 7 µs.

## Writes: `internal/memtable`
After the index, the skiplist search was 40% of the engine. A leader's small batch searches three times per
write: for the key, the applied position and the deduplication blob.

The replacement has a hash index for lookups and overwrites, and a B+ tree for order. Keys share long prefixes, so
a node holds the first differing bit of adjacent keys and is searched with one key comparison. A full table goes to
Pebble as one sorted batch, which Pebble flushes without a skiplist. Flushing, retries on a full disk and the level 0
stall stay Pebble's. Tables and flush buffers are reused, because the first touch of memory is expensive here.

The first version allocated a flush buffer with `slices.Grow`, which clears fresh memory in one step that the runtime cannot
preempt. In a test program, 128 MiB delayed a stop-the-world pause, and so every goroutine, by 730 to 950 ms, and `make` by at most 2 ms.

Loading all lines of a node before its search gained nothing (5.3 and 3.8 µs, against 5.2 and 3.9).

## Scans
A scan through Pebble spent 70 µs on seeks and 0.34 µs per item. The index has a separator per 32 keys, and reads 7 to 32 KiB at once.

| One page, million keys, ms | |
| --- | --- |
| Only deleted keys, in memtables or flushed | 4.5, 4.2 |
| 1,000 common prefixes, in a memtable | 1.3 |
| The same, with every prefix also in 1, 2 or 3 sorted runs | 5.9, 10.4, 13.8 |
| The same, only in 4 sorted runs | 15.8 |

A delimiter costs 4 µs per prefix and sorted run that has many of its keys. From five such runs on it would exceed 20 ms.

## Compactions
Pebble compacts level 0 at *half* of `L0CompactionThreshold` sublevels, so every second flush rewrote most of the
base level, and half of the compactions were for tombstone density. The write amplification was 11 in one 21 s run. With 5 sublevels, a density
threshold of 50% and 16 KiB blocks it is 3.2 over 140 s. The three were not measured apart.

The debt after a preload is mostly an artifact of the estimate, which counts the upper levels: the store
reported 764 MB with no compaction due. It did let Pebble start several compactions at once, which now needs 4 times the base level.

Flushes and compactions keep the normal thread priority. A starved thread would hold a Go processor,
and every stop-the-world pause would wait for it. Not tried.

[write-path.md](write-path.md) has the present memtable size and thresholds.

## Flood of ascending keys
With 200,000 keys/s for 14 s, the longest commit took 31 ms before and 49 ms after these changes (the very first; then 17 ms). So this did not
reproduce the stalls of 300 to 500 ms in [first-release-scaling.md](first-release-scaling.md). In the mixed runs, single reads of the old
version took 260 to 400 ms in every run. The new one showed 90 ms once in three. The cause is not established.

## Snapshots
An installation now flushes only if it depends on the memtables. With 100 keys each and a write between them, 600 sequential
installations took 11 to 14 ms each and caused 364 compactions; now 9 to 10 ms and none. The rest is mostly fsyncs. One SST
for the range's records instead of one each gave 8 ms, but added a sublevel per snapshot and 120 compactions, so it was dropped.
The first version forgot that the format version is a dependency too, which a crash test found.

A sender still reads all deduplication blobs of its store for each snapshot.
