# Speed of the main job

The target is 25,000 operations per second per core within the latency limits. **It is missed by a
factor of about seven.** [docs/performance.md](../docs/performance.md) has the current figures.

## The first roofline was wrong for this machine

The estimate from building blocks was 25 µs per operation. The system needs 45 µs when saturated and
140 µs at 60,000 ops/s. Two measurements explain much of the difference.

**Memory is slow.** A dependent random load, on the 32-core guest while other jobs used 6 cores:

| Working set | 4 KiB pages | Huge pages |
| --- | --- | --- |
| 8 MiB | 198 ns | 192 ns |
| 128 MiB | 426 ns | 235 ns |
| 2 GiB | 622 ns | 368 ns |

So there is in effect no L3. A Pebble point read took 19 µs, of which 38% was opening each level's
file iterator, and a memtable insert 5.6 µs. The first touch of a huge page took 7 ms.

**CPU use hardly depends on the rate.** On an idle machine:

| Arrivals/s | Cores used, of 12 | µs per op | Socket writes per op |
| --- | --- | --- | --- |
| 60,000 | 8.6 | 140 | 2.7 |
| 100,000 | 9.6 | 94 | 2.0 |
| 120,000 | 10.1 | 82 | 1.5 |
| 250,000 (baseline commit) | 11.2 | 45 | 0.5 |

That is roughly 8 cores of fixed cost and 15 to 25 µs per further operation. Twelve loops and their workers wake
thousands of times per second whatever the load. The guess, not verified because the guest has no
hardware counters, is that each wake-up refetches its code and connection state from memory. A get that
misses crosses five threads on cores that are 70 to 85% busy, and that sets the p99.

## Profile at 120,000 arrivals/s

Before commit `fe5242c`, on the shared machine.

| Of the 12 cores | Share |
| --- | --- |
| Idle | 16% |
| `sendto`, with the loopback delivery | 14% |
| `recvfrom` | 5% |
| Other system calls | 6% |
| Allocation | 5% |
| Memtable search | 5% |

Within a store: reads 35%, the loop 31%, applying 19%, compaction 5%. At 200,000 arrivals/s, within a cache: system
calls 33%, TLS 11%, the entry table 11%, decoding 7%, route lookup 5%, polling of slow requests 5%.

## Attempts

Each pair ran alternately three times on an idle machine, with 20 million keys.

| Change | Arrivals/s | µs per op, before → after | Get p99 of `web` in ms, before → after | Kept |
| --- | --- | --- | --- | --- |
| No splits behind a bulk load, local records in SSTs of their own, larger memtables (`659ab77` → `5bd26d8`) | 250,000 | 59, 52, 49 → 51, 46, 44 | 213, 137, 115 → 168, 123, 72 | yes |
| Longer proposal rounds, no commit notices, delayed apply on followers, scans apart from gets, table memory faulted in ahead (`5bd26d8` → `fe5242c`) | 100,000 | 100, 101, 102 → 98, 94, 95 | 60, 12, 13 → 20, 11, 8 | yes |
| Caches paced at 600 µs instead of 250 (`0a31372`) | 100,000 | 91, 88 → 87, 90 | 16, 10 → 13, 11 | no |
| `GOMAXPROCS` limited per role (in `c84b864`) | 60,000 | 139, 140, 140 → 142, 143, 142 | 5.1, 5.2, 5.2 → 5.6, 5.8, 5.2 | no |

The host starved both runs of one pacing pair, which is left out. The first two rows bundle several
changes, and other commits in between: the gain of each one alone was not measured. Nor was that of the larger
garbage collection headroom in `c84b864`.

Three more were tried by changing a running cluster on the shared machine, for 8 s each:

| Change | Effect |
| --- | --- |
| Each node pinned to its own CPUs | None. |
| The same with 100 µs scheduler slices | Get p99 from about 60 to about 37 ms, and 7% less CPU. Slices alone did nothing. Not repeated. |
| Idle-priority spinners, so that no virtual CPU halts | No less CPU, and p99 within the noise. |

## Wrong guesses

- That socket writes are the fixed cost. The longer pacing removed 18% of them and saved no CPU.
- That collectors on all 12 CPUs cause the latency spikes. With fewer they were no smaller.
- That the preload would leave a dozen ranges. It left over 500, and still leaves about 150. An entry then
  holds one or two writes, and Raft's cost per entry shows.

## Next

1. Remove wake-ups: serve block-cache hits on the store's loop, send an iteration's fetches to one
   store, and let a cache run fewer loops at low load. Pin loop threads, with short slices.
2. Make a point read touch less memory: one hash probe to the block, instead of an iterator per level.
3. Keep a cell's ranges few, by merging warm small ranges without invalidating their cached entries.
