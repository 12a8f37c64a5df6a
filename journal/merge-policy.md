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

## Disk under sustained writes
The benchmark reported 153 to 164 bytes per key after long runs, against 117 after an import. **Wrong guess: the delta.** With `--skip-read-back` it divided by the preloaded keys, and a run of 300 s adds a quarter to them. It now counts them from the checker's state.

| Run | Bytes per live key and replica |
| --- | --- |
| In memory, 540,000 arrivals/s for 62 s, twice | 127, 127; 129 with the earlier pacing |
| Beyond memory, 120,000 arrivals/s for 165 s | 121 |

By estimate, the deduplication records of the last 35 s are 6 bytes of the first row. The rest above 117 is the debt. Its price, in `BenchmarkMainJob` with 3 million keys, 5 million writes and memtables of 40 MB, one run each:

| Debt limit | Into the base | Within the delta | Flush and merge, µs per write | Bytes per key |
| --- | --- | --- | --- | --- |
| 1/2 | 2.0 | 1.1 | 1.01 | 121.9 |
| **1/3** | 2.6 | 1.1 | 1.35 | 119.7 |
| 1/4 | 2.9 | 1.0 | 1.33 | 117.5 |
| 1/6 | 4.5 | 0.9 | 1.50 | 114.6 |

The amplifications are exact, and the times vary by 15%. A quarter would save 2 bytes for 3% more rewriting. It has not been run on a cluster, so the limit stays a third.

## An even pace
Background work ran at least a fifth of the time, and a flush sped up with the fill of the next memtable. One that needs 8% of a CPU on average thus rose to 46%, and ended when that table was a quarter full, on all replicas at once.
A flush now compares its own progress with that fill, and aims to end at two thirds. In the model of `TestFlushRunsEvenlyAndEndsBeforeTheNextMemTableIsFull` it stays within 1.55 times its mean. Merges start at 5%, and rise with the square of the excess runs.

Alternating runs of 48 s at 540,000 arrivals/s, on 12 cores of an EPYC of family 25:

| Pacing | Steal | Get p99, ms | Seconds with a p99 above 10 ms |
| --- | --- | --- | --- |
| Old | 2.4%, 1.1% | 150, 14.5 | 15, 11 |
| New | 0.9%, 2.2% | 7.4, 24.6 | 4, 9 |

The new pacing had fewer bad seconds in both pairs, but the p99 followed the steal, so **its gain is not proven.** Both had a median second of 4.1 to 6.0 ms after the first sixth.

## Overwrites in the memtable
Each write counted as a new key of at least 160 bytes. With 500 active ranges, the applied positions therefore took two fifths of a memtable. A further version now counts its own bytes, and `BenchmarkApplyAcrossRanges` fills 10 memtables
instead of 14, against 8 with ten ranges. Its time per write varied by 30% with both builds.

## Large records
A record that exceeds a block has a page of its own, which merges and exports now pass on. In two alternating runs of `benchmarks/changes` with 8 KiB of metadata on 9 shared cores, in µs of all nodes per put:

| | Plain | Conditional | Versioned | Labelled |
| --- | --- | --- | --- | --- |
| Before | 203, 279 | 227, 258 | 416, 423 | 394, 405 |
| After | 198, 208 | 230, 232 | 364, 334 | 627, 397 |

So a versioned put costs 1.4 to 1.6 times a conditional one, and a labelled one **still 1.7 times or more.** It stores three times the bytes, and its profile is mostly copies and page faults.

## What stands in the way
Merges are three quarters of the background CPU, and their profile is flat at about 0.35 µs per record. A lookup takes 0.9 µs in a compacted tree and 1.4 µs under four runs and a memtable, in `BenchmarkCachedLookups`, so it still
grows in the first minute of a run. Half of it is within the page, where [five attempts](lookups-and-insertions.md#the-page-two-more-failures) have failed.
