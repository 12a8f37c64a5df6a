# Pebble tuning for the miss path

[storage-engine.md](storage-engine.md) replaces the engine of this entry.

[state-engine.md](state-engine.md) continues this entry. It replaces the bypass, the block size and the
level 0 threshold that are chosen here.

## Problem
About 37% of all operations are point reads that miss the cache, and every write is applied three
times. Together they are most of the stores' CPU.

## Method
`go test ./internal/state -run none -bench Engine -benchtime 1x -args -key-count N -cache-bytes B`.
It preloads 4,000 buckets with 120 random bytes per value, then alternates writes (5 puts to 3
oldest-first deletes) with uniform reads, 16 per reader. About two thirds of the data exceeds the block
cache, and all of it is in the page cache. Uniform reads are the worst case.

Figures are CPU µs per operation. A write includes its generation, deduplication, flushes and
compactions; a scan has 100 keys. The variants of one table ran at the same time on a shared 32-core
EPYC guest, once each. Compare only within a table. Two identical runs differed by up to 8%.

### Round 1: 8 million keys, 512 MiB cache
| Variant | Get | Missing | Scan | Write | Write amplification |
| --- | --- | --- | --- | --- | --- |
| Columnar 4 KiB blocks, no compression, L0 threshold 4 | 28.8 | 8.6 | 131 | 20.5 | 3.9 |
| Row blocks | 32.4 | 8.8 | 147 | 15.2 | 4.5 |
| Row blocks of 2 KiB, restart interval 8 | 29.7 | 10.0 | 190 | 15.9 | 3.9 |
| 16 KiB blocks | 29.0 | 7.3 | 93 | 23.6 | 5.8 |
| Snappy | 27.3 | 9.0 | 134 | 24.0 | 4.3 |
| L0 threshold 2 | 30.1 | 8.5 | 145 | 24.4 | 4.8 |

No option changed a point read much. The profile showed two costs that no option controls: the
memtable's skiplist search, about 4 µs of every lookup, and one `write` system call per block.

### Round 2: 4 million keys, 256 MiB cache
| Variant | Get | Missing | Scan | Write | Write amplification |
| --- | --- | --- | --- | --- | --- |
| As in round 1 | 27.6 | 9.1 | 120 | 17.8 | 3.1 |
| Memtable bypass and buffered SST writes | 19.9 | 4.4 | 117 | 18.5 | 3.9 |
| The same with row blocks | 20.0 | 4.2 | 114 | 15.0 | 3.9 |
| The same with 8 KiB blocks | 20.3 | 3.9 | 100 | 18.4 | 4.3 |
| The same without tombstone-density compactions | 20.2 | 4.5 | 116 | 17.6 | 3.4 |
| The same with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 18.5 | 4.1 | 111 | 20.5 | 4.7 |

The bypass (`recent_writes.go`) is a table from key hash to the sequence number of the last write. If
that has been flushed, the lookup uses an iterator without memtables.

### Round 3: as round 2, with the bypass and row blocks
| Variant | Get | Missing | Scan | Write | Write amplification |
| --- | --- | --- | --- | --- | --- |
| Base, twice | 22.8, 23.4 | 5.3, 5.7 | 116, 125 | 13.1, 13.6 | 4.0, 3.8 |
| Unbuffered SST writes | 24.7 | 5.6 | 133 | 17.0 | 4.1 |
| Columnar blocks | 22.7 | 5.5 | 120 | 18.0 | 3.9 |
| 8 KiB blocks | 23.6 | 4.8 | 102 | 12.3 | 3.9 |
| 4 KiB index blocks instead of 256 KiB | 23.6 | 5.2 | 131 | 13.6 | 4.0 |
| 32 MiB memtable instead of 64 MiB | 20.9 | 4.4 | 112 | 17.8 | 7.1 |
| Without cgo | 24.7 | 5.1 | 110 | 14.1 | 4.0 |

## Choice
The bypass, buffered writes, row blocks of 8 KiB, no compression, an L0 threshold of 4 and 64 MiB
memtables. Tombstone-density compactions stay on, because they free space and shorten scans.

Compression is off because Snappy saved 1% of the bytes. The benchmark's values are random, so this
says little about real metadata; measure again when capacity matters more than CPU.

## What remains
In a profile of point reads with row blocks, half of the time was the loading of blocks. Of that,
`pread` was a quarter, and the block cache's allocation, insertion and lookup were most of the rest.
A larger block cache is the direct remedy.

## Failures
- Smaller blocks and fewer L0 sublevels were expected to speed up point reads. Neither did.
- Writing a snapshot's SSTs with the options of the bottom level made Pebble mark their deletions as
  obsolete. The record of a merged range then survived the installation. The crash test found it.
- Pebble clears the sequence number of a batch that exceeds half a memtable. The bypass would have
  recorded 0 for it and served stale values, so such a batch is now flushed before `Commit` returns.
- The space of a destroyed range did not return on an idle store until delete-only compactions were
  allowed to excise parts of SSTs.
- Pebble cannot stop an iterator after a number of tombstones. `scan.go` lowers the limit key from
  the `SkipPoint` callback instead. A page visits at most 16,384 keys.
