# The cache's entry table

## Problem
A cache holds up to 10 million entries of about 200 bytes and shares them among its loops. The whole system has 20 µs of CPU per operation, so neither lookups nor garbage collection may take much of it, and each point of hit rate saves store reads.

## Memory layout
Throwaway benchmark: 10 million entries, 60-byte keys, 100-byte values, one goroutine, `GOMAXPROCS=4`, uniformly random lookups. One process each, on a 32-core AMD EPYC guest under other load (load average 10 to 25), so trust the ratios. Times are process CPU time; ranges are over three repetitions.

| | otter v2.4.0, `string` to struct | `entrytable` |
| --- | --- | --- |
| one full garbage collection | 6.2 to 6.5 s | 1.5 to 2.5 ms |
| lookup | 2.6 to 2.7 µs | 0.77 to 0.83 µs |
| insert while filling | 4.8 µs | 1.3 µs |
| peak resident memory | 3,438 MiB | 2,018 MiB |

Chosen: records in an anonymous mapping, packed into FIFO queues of 16 KiB blocks, and a linear-probing index of 8-byte slots. A FIFO-based policy needs no list pointers, and packing needs no size classes. The price is a copy of each record that survives a pass through its queue.

The index is on the Go heap, where it is not scanned but gets no huge pages. An index of fixed size inside the mapping would have them, but hashing would touch all of it at once. That variant, and prefetching a whole iteration's slots, were not measured.

## Eviction
Hit rate in percent, with perfect invalidation and write-through, 1 million entries, 20 million generated operations, the first sixth excluded. `main` imitates the classes of `workloads/main.json` at a tenth of the keys, without account skew, so its absolute figures are not the benchmark's. `zipf` is θ = 0.9 over 10 million keys. `latest` is θ = 0.9 by age, with 20% inserts.

| policy | main | zipf | latest |
| --- | --- | --- | --- |
| no eviction | 87.1 | 80.7 | 98.5 |
| LRU | 68.4 | 65.9 | 85.4 |
| otter (W-TinyLFU) | 62.6 | 68.8 | 42.1 |
| **S3-FIFO: probation 10%, promotion after 1 read, ghosts** | **70.6** | **69.8** | **85.2** |
| promotion after 2 reads | 70.0 | 68.7 | 83.1 |
| no ghost table | 68.2 | 69.1 | 85.0 |
| probation 25% | 70.4 | 69.4 | 86.0 |
| probation 3% | 70.3 | 69.8 | 83.9 |

The ghost table, 2 bytes per entry, is worth 2.4 points on `main`. Raising the frequency cap from 3 to 15 changed nothing on `zipf`. The surprise was otter on `latest`. A likely cause is that its frequency filter rejects a new key just when the key is most popular; that was not investigated.
