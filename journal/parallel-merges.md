# Several merges at once

## Problem
One goroutine ran all merges. A flood of random keys was slowed down to its speed on any number of cores, and
[a small limit for the debt](filter-memory.md) triples its work.

## Options
- **Lock the span of each step.** A step ends when its file is full, so its span is not known in advance. A step within the delta would have to
  lock all remaining keys, or guess an end and leave small files. Not built.
- **Let steps overlap, and resolve that when they commit (chosen).** A step already cuts from its result what flushes and installations have replaced
  meanwhile. Now the commit of another step counts too, if it moves records into or out of this step's runs. A merge within those runs does not, so
  a merge into the base is rarely wasted.

Merges into the base of different regions run at once, and so do merges of different runs. One merge within the delta is still sequential.

Further goroutines take steps only while the first is behind although it no longer pauses. So a load that one goroutine can follow has the same pacing
as before. There is one more for every two further CPUs and every 256 MiB of the engine, up to eight in all, and each takes 12 MiB from the cache. A nearly full disk runs one step.

## Result
`go test ./internal/storage/lsm -run none -bench BulkLoad/random -benchtime 1x -args -key-count 3000000 -memtable-bytes 4000000 -step-count N`, alternately on
three CPUs of a busy host. The writer and the flusher share those CPUs. More CPUs, and the CPU per write, were not measured.

| Steps at once | Keys/s | Amplification into the base | Within the delta | Longest commit, ms |
| --- | --- | --- | --- | --- |
| 1 | 274,000, 280,000, 292,000 | 1.00, 1.02, 1.06 | 1.74, 1.78, 1.68 | 4, 5, 5 |
| 3 | 498,000, 462,000, 455,000 | 1.35, 1.29, 1.29 | 1.34, 1.29, 1.38 | 32, 215, 22 |

The total amplification is the same. The longest commit grew, probably because the flusher became the limit, where a commit waits for a whole flush.

`TestConcurrentStepsKeepTheNewestRecords` starts steps of arbitrary spans and runs, and commits them in any order. It fails if a step ignores
a merge that has brought newer records into its runs.
