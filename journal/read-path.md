# The stores' read path

## Problem

With the [table index](state-engine.md), half of a lookup was the system call that reads the page cache, and the rest a
chain of cache misses. Large pages and the delimiter LIST missed the p99 of 20 ms. With data 5 times memory, 25,000
operations/s missed the limits. A store that returned after a crash slowed all gets for 12 s.

**All figures here are from single local runs on a shared host.** The harness opens one store's engine with 20 million
keys in 4 sorted runs, and evicts the CPU's caches between batches.

## Data in memory

| Change | Harness, before → after |
| --- | --- |
| SSTs are read through mappings, and an iteration's lookups are prefetched in batches of 16 (`dd3c76c`) | Get: 8.9 → 4.5 µs |
| In the same commit: scans seek their tables in lockstep, and fill a pooled buffer | Page of up to 100: 60 → 39 µs. Of 1,000: 318 → 233 µs |
| The table index moves to huge pages (`fb9e1c7`) | Get: 4.2 → 2.3 µs, measured with `MADV_COLLAPSE` over the heap; the arena that replaced it was not timed |
| A restart point every 8 entries instead of 16, which halves the bytes of a lookup | Not measured: it affects only new SSTs |
| Prefetching ahead of a memtable's iterator (`9ea372f`) | Not measured |

- **Wrong guess: a prefetch hides the whole miss.** On this machine it does not overlap the page walk. With 4 KiB pages, batches
  of 4 and of 12 both cost about 4 µs per key.
- A mapping had been rejected because it cannot refuse to wait for the disk, and lookups run on the store's loop. So a file is mapped
  only just after it was read, and only while all SSTs fit in `--memory`. A copy that takes 100 µs triggers `mincore`, and one evicted page
  ends the use of that mapping. The loop can thus wait for the disk about once per file.
- Mapped pages count as resident. `zephyr_store_mapped_bytes` reports them, and the benchmark subtracts it.

## Pages

A page now ends at 256 KiB instead of 1 MiB, and at 256 common prefixes. It continues into another range only while it has fewer than 128 items
(`dd3c76c`, `4d3e49b`). The largest page of `main.json` has 212 KB, so the byte limit cuts none.

The second commit took the delimiter LIST over a million keys from a p50 of 8.6 ms and a p99 of 21.8 ms to 4.7 and 14.0 ms.
The byte limit was not measured alone.

**These pages are shorter, so this bounds latency and is no gain in throughput.** The delimiter page had made 1,000 seeks in four ranges, one after
the other, and is now four pages.

## Data 5 times memory

The disk is the bound. It has one queue for all three stores and serves about 35,000 random reads/s, and submitting one costs 20 to 45 µs of CPU.
`main.json` on 20 million keys, with `--server-memory 2300MiB`:

| State | Goodput | Errors | Get p99 of `web` | Disk reads/s | Mean read |
| --- | --- | --- | --- | --- | --- |
| At first; the kernel killed a store | 36,900 | 47,000 | 377 ms | 19,000 | 17 KB |
| After `dd3c76c` | 24,700 | 189,000 | 1,360 ms | 13,000 | 20 KB |
| During the first two changes below | 51,500 | 0 | 182 ms | 30,000 | 7.6 KB |

The runs were matched to the commits by their times, and their offered rates were not recorded. So no change has a figure of its own.

- Load that started before the SSTs were indexed went to Pebble, and slowed the indexing down for over a minute. A store is now ready only
  afterwards, and the index gets seven sixteenths of `--memory` instead of three eighths (`b7f5549`).
- A worker starts all disk reads of its job before it waits for any, and a scan reads a page's runs at once (`89d04c6`).
- A boot read each log segment whole. A recycled segment keeps its size, which killed a store with less memory than that (`0d5962a`).
- Beyond the index's limit, lookups in Pebble cost many times as much. The lowest SSTs now lose only their hash slots first, so the same memory covers
  three times the data (`a6b40ff`). Not measured.

## A store that returns

Indexing 20 million keys takes 7 to 10 s after a boot, and 25 s from a cold disk. Until then a store counts as degraded, so it is given no
leaderships (`a422776`). The one run of that change was on a host too busy to show a gain.

It is not enough: at 231,000 arrivals/s the return still shed up to 551,000 requests. [store-restart.md](store-restart.md) has the causes and the fixes.
