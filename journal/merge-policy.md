# The merge policy of the storage engine

## Problem
A store holds 100 times its memory. A get may cost one disk read, a key 125 bytes of disk and half a byte of memory, and a boot may read
no data. So most data must be in one run without filters, and what remains to choose is how much delta lies above it, in how many runs,
and what is rewritten when. The package comment of `internal/storage/lsm` has the design.

## Method
`go test ./internal/storage/lsm -run none -bench MainJob -benchtime 1x -args FLAGS` loads keys in random order, and then writes, gets and
lists in the proportions of `main.json`. Flushes and merges run on the calling thread, so the written bytes are exact. Files are on a tmpfs.
CPU figures are the thread's, from single runs on a 32-core EPYC guest with a load average of 40 to 80, so differences of 15% are noise.
Amplification is the bytes that merges write per flushed byte. The records resemble those of `main` and take 108 to 111 bytes when packed.

## The share of the delta
The debt is the delta, the records that it deletes, and the dead parts of files. 2 million keys, 3 million writes, 6 runs, first version:

| Memtable | Debt limit | Into the base | Within the delta | Flush and merge, µs per write | Disk bytes per key | Index and filter bytes per key |
| --- | --- | --- | --- | --- | --- | --- |
| 16 MiB | 0.08 | 15.3 | 0 | 5.7 | 114 | 0.45 |
| | 1/6 | 5.2 | 0.6 | 2.6 | 116 | 0.55 |
| | 1/3 | 2.4 | 0.9 | 1.8 | 118 | 0.69 |
| | 0.6 | 3.2 | 1.0 | 2.1 | 118 | 0.69 |
| 2 MiB | 0.08 | 11.0 | 1.7 | 6.0 | 113 | 0.61 |
| | 1/6 | 4.8 | 2.3 | 4.3 | 115 | 0.79 |
| | 1/3 | 3.2 | 2.8 | 4.0 | 119 | 0.98 |
| | 0.6 | 3.1 | 2.6 | 3.9 | 118 | 0.93 |

Gets and listings did not depend on the share. **Wrong guess:** that a few percent would do. It triples the CPU, and saves 4 bytes per key.
Above a third nothing is gained, because the regions whose debt equals their base are merged anyway.

[A later change](filter-memory.md) lowers the limit further when memory is short. Otherwise it is a third while the filters fit a tenth of the memory, and falls to an eighth at 64 times memory. A store without writes
merges down to a thirty-second. The limit applies to the total and not to each file: under uniform writes all files would reach it together.

## The number of runs
With a limit of a third:

| Memtable | Run limit | Mean runs | Within the delta | µs per write | µs per get | µs per listing |
| --- | --- | --- | --- | --- | --- | --- |
| 16 MiB | 3 | 2.2 | 2.5 | 2.9 | 2.1 | 77 |
| | 6 | 3.7 | 0.9 | 1.8 | 1.9 | 68 |
| | 10 | 6.1 | 0.7 | 2.0 | 2.3 | 80 |
| 2 MiB | 3 | 2.7 | 6.0 | 6.3 | 2.3 | 82 |
| | 6 | 4.2 | 2.8 | 4.0 | 2.4 | 82 |
| | 10 | 6.6 | 1.9 | 3.5 | 2.6 | 88 |

Six and ten cost about the same, and beyond memory each run costs a listing a disk read, so six it is. A store of 6 TB collects about 4,000
flushes in its delta. A model of the sizes alone gave these amplifications for three ways to choose the adjacent runs to merge:

| Flushes, run limit | Fewest bytes per removed run | Newest runs, until each run exceeds all newer ones | Most growth of the logarithm per byte (chosen) |
| --- | --- | --- | --- |
| 30, 6 | 1.2 | 1.8 | 1.5 |
| 300, 6 | 6.0 | 3.8 | 3.9 |
| 4,000, 6 | 53 | 11 | 7.8 |
| 4,000, 10 | 37 | 4.8 | 4.8 |

So the limit rises to ten with the logarithm of the delta.

## Cuts instead of sequence numbers
The plan was a sequence number per base file, and a fence for each dropped span, which every read and merge would compare. Cutting the span
out of the bounds of all runs has the same effect with no rule for reads. It also is what a merge step does to its inputs, so one operation
serves deleted spans, installations and both kinds of merges. Its cost is files that stay for a few of their keys, which the debt counts.

## Floods
`-bench BulkLoad`, 20 million keys, 32 MiB memtables, with the engine's own goroutines, one run each:

| Version | Order | Keys/s | Into the base | Within the delta | Longest commit | Runs at the end |
| --- | --- | --- | --- | --- | --- | --- |
| Delta merges first, and flushes stop at 24 runs | sorted | 458,000 | 1.0 | 0 | 27 ms | 6 |
| The same | random | 343,000 | 0.25 | 2.5 | 3,290 ms | 24 |
| Both kinds take turns, and commits slow down from 12 runs | random | 330,000 | 1.4 | 1.2 | 22 ms | 18 |

The first version starved the base, and stalled for a whole merge of runs. The two changes were not measured apart. One goroutine merges,
so random keys load no faster on more cores. Steps on disjoint spans could run in parallel; that was not built.

## Failures
- **Passing pages on fills a file with half-empty ones.** The page before a passed one is cut short, and later merges keep it. After 60
  merges of 5 scattered keys a base was 45% larger. A copy now packs records anew while the padding of its passed pages exceeds 4%.
- **Dead bytes were counted many times.** Each overlap of an extent and a region counted as at least half a page. After a sorted load, the
  sparse remainder of one cut file so charged its dead megabytes to every region below it. In a running store, the debt jumped from 196 to
  881 MB, and base files of 9 MB were rewritten for 20 KB of delta. The harness never showed it, because its keys are spread evenly. Sizes
  now add up, and the rest of a file that is three quarters dead is copied out.
- The first version of that copy rewrote the file's whole span. It cut the neighboring file, whose copy cut the first again, for ever.
- Without the half page, a page of deletions counted for one region only, and a full disk freed nothing. Deletions are now spread over
  the regions of their file when a region has less than a page.

## Local records
Each kind of local record has its own files. A flushed one that overlaps nothing goes straight to the base, so deduplication blobs are
written once and expire by a cut. Applied positions are merged on their own, at 12 KiB each time.

## The manifest
`-bench Manifest`, with 50,000 files on a tmpfs: the manifest has 10 MB, a change takes 1.7 ms of CPU, and opening takes 0.3 s. The committed
length is in the file's name, because a log alone cannot tell a truncation from a torn write. That costs two syncs of the directory per change.

## Result
The final policy in the harness, one run each:

| Setting | Into the base | Within the delta | µs per write | Disk bytes per key: under load, idle | Index and filter bytes per key | Disk reads per get |
| --- | --- | --- | --- | --- | --- | --- |
| 2 million keys in memory, 16 MiB memtables | 2.1 | 1.3 | 1.4 | 121, 111 | 0.77 | 0 |
| 10 million keys, 100 times the engine's 11.5 MB | 5.9 | 3.8 | 4.7 | 116, 113 | 0.46 | 1.009 |

A store with memory to spare exceeds half a byte per key on purpose. `-bench Copy` exports 1,080 MB per CPU second from a compacted base and 210 after
a tenth of the keys were written, and ingests 320 to 480 on a tmpfs. An ingestion decodes the keys of each page twice, which could be once.

In the main job with 3 million keys at 400,000 operations per second on 12 cores, two builds that differed only in the engine ran alternately.
They had the first version of the policy and of the page encoding, and did not copy stored pages into listings yet. The host was overloaded.

| Engine | Stores' µs per operation | Get p99, ms |
| --- | --- | --- |
| Pebble with the table index | 8.7, 8.8 | 279, 19 |
| This one | 9.0, 8.9 | 22, 14 |

So the CPU was equal, not lower. In a profile with 5 million keys, one store spent 0.17 cores on gets, 0.13 on the engine's part of listings, 0.10 on commits,
0.06 on flushes and 0.04 on merges. Whether the pacing keeps a p99 of 5 ms could not be seen on that host.
