# Speed of the main job

The target is 25,000 operations per second per core within the latency limits, and the goal 50,000. The first round of work
reached 3,400, the second 10,200, and the third the target. [first-release-performance.md](first-release-performance.md) has those runs, and [docs/performance.md](../docs/performance.md) the current figures.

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

## Attempts of the first round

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

## Second round

Each pair ran alternately three times on a machine of its own: 4 million keys, 120,000 arrivals/s, 8 + 10 s. The host was
contended in the first three pairs, so only the last says much about latency.

| Change | µs per op, before → after | Get p99 of `cold` in ms, before → after |
| --- | --- | --- |
| [Own memtable and SST index](state-engine.md), and [about 10 ranges instead of 150](split-policy.md) (`c8acf4f` → `4f34aec`) | 79, 78, 79 → 72, 75, 70 | 52, 32, 25 → 22, 13, 5.6 |
| [Pacing only the intake](event-loop.md), with a shorter client delay and a polling generator (`a79c8cc` → `9d921b1`) | 74, 69, 69 → 59, 59, 58 | 7.7, 53, 55 → 6.1, 13, 22 |
| [Pinned loops](scheduling.md) (`1a92c52` → `80359d5`) | 66 → 74, 72 | 15 → 8.2, 5.6 |
| [Priority for pinned loops](scheduling.md), raw waits, 4 ms between proposal rounds (`920d663` → `3d5b2f4`) | 67, 68, 65 → 62, 63, 61 | 4.1, 3.8, 4.0 → 3.5, 3.4, 3.3 |

The host starved three runs of the third pair, which shed load at a p99 of 390 to 560 ms and are left out. Pinning costs CPU, because prompt loops form
smaller batches and there are eight cache loops instead of six.

These have only single runs, or none, of their own:

| Change | Evidence |
| --- | --- |
| Lookups on the store's loop | A fetch's median fell from 1.6 to 1.2 ms, at 80,000 and 100,000 arrivals/s. With the old engine, whose lookups took 20 to 48 µs, the same change made the p99 worse. |
| One write per batch of gets | An early form, together with a client delay of 1.5 ms, cut socket writes per operation from 0.59 to 0.42 at 200,000/s. |
| Reuse of large frames | They were 70% of a cache's allocation, which caused a collection of 15 to 30 ms every 5 s. The effect on latency was not measured. |
| Earlier repeat of a witness's initialization | The get p99 in the second of a split fell from about 43 ms to at most 7. |
| [Yielding compactions](scheduling.md), [a batch delay that follows the latency](client-batching.md) | See there. |

In the fourth pair, four of the six runs missed the get p99.9 of 25 ms, at 34 to 54 ms. The full runs after the earlier repeat had at most 5.8 ms.

Tried or changed without a result of its own:

| Change | Result |
| --- | --- |
| A cache's longest pacing interval at 1.1 ms instead of 1.5, at 150,000/s | Get p99 11.8 against 14.3 ms at equal CPU, in single runs on a noisy host. Not kept. |
| Two loops per cache instead of three, paced at 1 ms, at 120,000/s | 73 against 81 µs per operation, but the loops were 95% busy and the median get took 8 ms. Not kept. |
| 32 read workers instead of 4, for data beyond memory | Kept, and not compared. With a cap of 2,400 MiB, 65,000 arrivals/s saturated the CPUs at about 56,000. |
| The first poll of a write after 24 ms instead of 2 | Kept, and not compared. Timers were 3.3% of a flood's CPU. |
| No periodic yield in an idle loop | I suspected it of raising an idle store from 1.4% to 2.3% of a core. It changed nothing, and `c8acf4f` took 2.0 to 2.3% beside it. |

Wrong guesses of this round: that messages between nodes were most of a cache's cost (cutting them to a quarter saved 7%), and that pinning would keep
CPU caches warm.

## The roofline after the second round

20 million keys, 150,000 arrivals/s, during a compaction, at 69 µs per operation. The parts are shares of `perf` samples.

| Part | µs per op | Why |
| --- | --- | --- |
| `sendto`, `recvfrom` | 18 | 1.14 writes per operation, about two thirds of them to clients. On loopback the sender also runs the receiver's TCP. 2 µs are bare acknowledgements. |
| TLS | 5 | Mostly cold state of each connection. |
| Waiting and waking | 6 | `ppoll`, `epoll_wait`, futexes and the Go scheduler. |
| Flushes, compactions, indexing | 8 | 0 between them. |
| Lookups and scans in the stores | 6 | The workload lists 5 objects per operation. |
| Applying and the Raft log | 5 | |
| The caches' own logic | 7 | 2 of them in the entry table. |
| Page faults, decoding, witnesses, the rest | 14 | |

A client's request and reply cost about 26 µs together, of which a bare C server pays 19. With 512 connections and a wait of 1.5 ms, 300,000 operations/s
are 200,000 such pairs, or 5.2 cores. The rest is about 22 µs per operation at that rate, or 6.6 cores. **So on this machine the target needs all
12 cores fully busy, and the p99 passes 5 ms at about 70%.** Saturated, longer waits form larger batches, and the cost falls to 34 µs.

The full runs of `b6ca836` at 120,000 arrivals/s then had a get p99 of 3.3 to 3.5 ms at 65 to 67 µs, against the baseline's 19 to 30 ms at 85 to 87.

## Third round

That roofline was too pessimistic: it took the edge's cost as given. Each pair ran alternately three times on a machine of its own, with fewer keys than the full workload.

| Change | Arrivals/s | µs per op, before → after |
| --- | --- | --- |
| [Datagrams on the client edge](datagrams.md) | 220,000 | 47.3, 46.8, 45.7 → 43.0, 43.4, 43.1 |
| [Recycled messages and prefetching in the caches](cache-memory-access.md) | 250,000 | 41.8, 41.0, 40.6 → 40.6, 40.6, 37.8 |
| [One fsync per aligned round](write-path.md), in the stores only | 220,000 | 14.0, 13.5, 12.7 → 13.0, 12.0, 12.0 |
| [Six cache loops instead of eight](scheduling.md#fewer-cache-loops) | 360,000 | 26.6, 27.0, 27.2 → 25.6, 25.3, 23.9 |

[Mapped SSTs](read-path.md), [batched insertion and fewer compactions](write-path.md) and huge pages have only single runs of their own.

What gained nothing:

| Attempt | Result |
| --- | --- |
| Profile-guided optimization | 27.7, 27.0, 26.2 µs against 26.6, 27.0, 27.2, at 360,000 arrivals/s. |
| Other pacing: cache intervals of 1.1 and 2 ms, peer intervals of 100 and 500 µs, reply holds from 0 to 300%, aligned intake, one store per iteration, writes batched for 2 ms, timer slack | All within the noise, in runs at 290,000 arrivals/s that changed the setting every second. A shorter wait costs as much latency in CPU as it saves. |
| [Stricter priority for the loops](scheduling.md#stricter-priority-gains-nothing-near-saturation) | The workers lose what the loops gain. |

**Wrong guess:** that something invalidates whole ranges once a minute, because the hit rate then falls from 68 to about 55%. That is the workload's `shift_every_s`.

## The roofline now

Shares of `perf` samples at 300,000 arrivals/s with 20 million keys, on a busy host where an operation cost 35 µs. On a quiet one it costs 27.

| Part | µs per op | Share |
| --- | --- | --- |
| TCP and TLS: messages between nodes, LIST pages and large batches | 6.9 | 20% |
| Client datagrams, with their encryption and loopback delivery | 5.7 | 16% |
| The caches' own logic | 5.3 | 15% |
| The stores' workers: about half scans, half applying | 4.3 | 12% |
| Flushes, compactions, the log and page faults | 3.8 | 11% |
| The stores' loops: lookups, Raft and replies | 3.1 | 9% |
| Encoding and decoding | 2.4 | 7% |
| Witnesses' logic, waiting, interrupts, the Go runtime | 3.9 | 11% |

On a quiet host the servers use 8.3 to 8.6 cores at 300,000 arrivals/s and 10.9 at 500,000. That is about 4.7 cores of fixed cost and 12 µs per further operation.
The get p99 passes 5 ms at about 9.5 cores, which predicts a limit near 380,000, or 32,000 per core. Full runs agree: 360,000 met the limits on a quiet host, at 4.6 ms. **The goal of 600,000 needs 12.1 cores on that line, so a fifth of all CPU must go.**
With 1 million keys, where little is compacted and fewer lookups miss the CPU's caches, 600,000 take 10.2 cores, at a get p99 of 10 ms.

## Next

1. Fewer messages between nodes, which are most of the fixed cost. A cache's loops could share one batch per peer, and checks could be datagrams.
2. Cheaper LIST pages. 1.4% of the operations cause an estimated sixth of the CPU: each page is scanned, encrypted twice, decrypted once and copied six times in the cache.
3. Less rewriting after a bulk load. The preload leaves up to 1 GB in level 0 of each store, and random writes then cover it. It cannot move down unchanged, as I had guessed: in two preloaded stores, nearly every level 0 file of user keys overlapped another file, mostly one lower file that seems to span the gap between two ascending streams. An idle store would have to rewrite it. That saves an estimated 1% of the CPU of a 300 s run, and was not built.

## A miss that did not recur

Against the baseline, `b22805c` missed the limits once, with seed 2: a get p99 of 15 ms on a quiet host. `9169022` had met them three times in the same
comparison, at 31 to 33 µs, so the fixes in between were suspected. `dda025d`, which lacks the last of them, and `b22805c` then ran alternately with seed 2,
at 240,000 arrivals/s for 20 + 30 s.

| Build | Limits | Get p99, ms | Get p99 of the worst second, ms | Server µs per op | Host wait, s |
| --- | --- | --- | --- | --- | --- |
| `dda025d` | met three times | 4.2, 3.4, 3.9 | 6.4, 4.4, 6.4 | 32.4, 30.0, 31.9 | 53, 1, 8 |
| `b22805c` | met three times | 3.7, 3.6, 3.6 | 4.2, 4.5, 5.2 | 31.6, 31.6, 31.0 | 2, 2, 3 |

That excludes a steady regression and a cause in the seed alone. It does not exclude a rare stall: one of the six alternating runs of `b22805c` missed.
A run on an ordinary guest, whose steal was not recorded, also missed, with 7.2 ms.

## The second release does not raise the score

Both builds ran `--find-max` with trials of 10 + 12 s, one after the other on a quiet host, with 20 million keys. The first release had its `--loop-cpus` and a preload by puts.

| Build | Best rate within the limits, per core | Server µs per op | Generator µs per op | Get p99 at 360,000 arrivals/s, worst class |
| --- | --- | --- | --- | --- |
| `29de412` | 29,790 | 26.8 | 31.6 | 5.1 ms |
| `a385d62` | 29,060 | 25.5 | 29.8 | 6.7 ms |

The difference is one step of the search. Default settings now reach what needed a flag, on 40% less disk and half the bytes into the caches, but the tail is no better.
The generator's 17 to 20 µs in [benchmark-generator.md](benchmark-generator.md) were measured on fewer CPUs, and did not recur here.

**The tail sets the score, not the CPU.** At the best rate the servers use 8.9 of 12 cores, and they saturate at 535,000 to 600,000 operations per second
([scheduling.md](scheduling.md), 4 million keys). That is 45,000 to 50,000 per core at any latency, so 50,000 within the limits needs less CPU as well. The next steps, in order:

1. A fetch has a p99 of 3 to 4 ms while a store's iterations stay under 0.8 ms. Measure how long a store's loop waits for a CPU behind its own apply and merge workers.
2. The caches take half of the CPU, and `sendmmsg` 40% of that. With 256 clients, nearly every reply is a packet of its own.
3. Encoded LIST pages cost 0.8 µs per operation on loopback, and the new engine's stores are no cheaper in memory than Pebble with its own index.

## Fourth round: the tail follows the CPU after all

The first step above was a wrong guess. A scheduler trace did show a store's threads waiting over 1 ms for a CPU for 11 to 17% of the time, and a witness for 6 to 9%.
But no priority turned that into a better tail ([scheduling.md](scheduling.md#priorities-within-a-store)). Only less work and an even load did.

The experiments switched one setting every 500 ms within one run, in random order, and compared the medians of the CPU in use and of the get p99 of 100 ms windows.
That resolves about 0.05 cores, and about 0.5 ms on a quiet host. They ran `main.json` with 20 million keys on 12 cores without AVX-512, unless a row says otherwise.
On guests that lost 2 to 4% of their CPU time to the host, the p99 followed that loss whatever the setting.

| Kept change | Evidence |
| --- | --- |
| A scan looks for the delimiter in a page's header, and no longer decodes the keys of a page that it copies | That step took 0.33 cores at 450,000 arrivals/s before, and 0.05 at 400,000 after, in one profile each. |
| A lookup compares one word of symbols per step of its search, and not a decoded key | `BenchmarkFindCold` without AVX-512, alternately on a busy machine: 2,056, 1,420, 1,658 ns → 1,397, 1,347, 1,265. |
| The planner charges scans to all replicas, which serve them, and not to the leader | The busiest store served 29% more reads than the mean in one run before, and 3% more in one run after. |

| Attempt | Result |
| --- | --- |
| A client sends all its calls to one cache, which does not forward them | With 5 million keys and AVX-512, at 480,000/s: a fifth fewer datagrams, and 4.30 cores in the caches against 4.63. With replies held too, 3.99. In whole runs at 390,000/s, the hit rate fell from 63 to 51%, the CPU per operation rose from 21.3 to 21.7 µs, and the get p99 from 4.2 to 4.6 ms. |
| The reply to a get waits up to 0.7 or 1 ms for the client's other gets | 0.12 to 0.16 cores less, and a worse p99 in both runs. |
| Checks travel as datagrams | The witnesses took 0.86 cores either way. |
| No tie-breaker, or polls every 8 ms instead of 2 | At most 0.08 cores less in the caches. |
| Scans and write replies wait for another message to the same node | At most 0.07 cores. |
| One scan or apply job at a time in a store | Nothing. |
| Profile-guided optimization | 23.1 and 23.0 µs per operation, against 23.1 between them. |
| The generator sleeps 200 µs between iterations | 0.4 ms more at the median, and no less server CPU. |

**Wrong guess: that a witness's cost is TCP and TLS.** The three get 7,000 checks of about 95 keys per second, and take 100 µs for each, over either protocol. The table lookups are a sixth of that.
The rest has no peak in a profile. It is probably code and socket state that the CPU's caches have lost since the last wake-up; the guests have no counters to prove it.

### The roofline after the fourth round

`perf` samples of `ded42b3` at 448,000 operations/s with 20 million keys, during a merge. That run had a get p99 of 6.7 ms.

| Part | Cores | µs per op |
| --- | --- | --- |
| Caches: client datagrams, with their encryption and loopback delivery | 2.4 | 5.4 |
| Caches: TCP and TLS, for peers and LIST pages | 0.9 | 2.1 |
| Caches: decoding, logic and waiting | 1.8 | 4.0 |
| Stores: TCP, TLS and the rest of the loop | 1.3 | 2.9 |
| Stores: lookups | 0.6 | 1.4 |
| Stores: scans | 0.8 | 1.8 |
| Stores: applying and the log | 0.7 | 1.5 |
| Stores: merging, flushing and the runtime | 0.8 | 1.8 |
| Witnesses, from their process clocks | 0.8 | 1.8 |
| All | 10.1 | 22.6 |

The get p99 passes 5 ms at about 9 cores on a quiet host. So 600,000 operations/s need 15 µs each, and a third of the work must go. Sockets and encryption are about half of it,
and the rest is spread over many functions. The next steps:

1. Let flushes and merges give way at once without risking starvation, which took 0.6 to 0.9 ms off the p99 ([scheduling.md](scheduling.md#priorities-within-a-store)).
2. Send a cache's datagrams from a thread of their own. Four loops could then do the work of six, with a third fewer messages to stores and witnesses. The estimate is 5%.
3. Pass the kernel's network stack by on the client edge, for example with `AF_XDP`. It is the largest part, but that needs privileges that a default node lacks.
