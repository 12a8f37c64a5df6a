# The first release on one machine

**On the main workload, 12 server cores meet the latency limits for 300 s at 28,000 operations per second per core**, with each of three seeds, unless
the virtual machine's host is busy. That figure is from `c91b3aa`. `b22805c` adds one fix on an error path and needs the same CPU, but both of its full runs
had a busy host and missed the limits. The target is 25,000, and the goal of 50,000 is missed.
[journal/main-job-speed.md](main-job-speed.md) has the profile, the roofline and the next steps.

Other pages have the figures for [failures and overload](first-release-failures.md),
[floods and rebalancing](first-release-scaling.md), [many machines](first-release-fleet.md), and
[etcd, Valkey and each interface](first-release-comparisons.md).

## Method

`workloads/main.json`: 20 million keys, 83% point reads, 16% writes and 1.4% LIST. 3 replicas,
256 clients, default settings, and caches that start empty and hold at most 10 million entries.
All connections use TLS. Small client calls are therefore [encrypted datagrams](../docs/security.md#datagrams), which are not TLS records.

```sh
zephyr bench --local --workload workloads/main.json --server-cpus 0-11 --rate 330000 --seed 1
```

The machine is a 32-core AMD EPYC guest with the highest CPU weight on a shared host. *Host wait* is how long its 32 CPUs together waited for the host's,
as the host measured it over the whole command. The [limits](../benchmarks/README.md#limits) are a get p99 of
5 ms and a write and LIST p99 of 20 ms. Latencies are those of the worst class. No run had an error or a violation, unless a row says so.

## Full runs

Every run of 60 + 300 s on these builds. Each checked over 120 million operations and read over 14 million keys back. Each ended with under two thirds
of the compaction debt that it began with, and had a hit rate of 65 to 67%. *Steal* marks a run on an ordinary guest of the same size, with the guest's own count of the wait.

| Build | Arrivals/s | Seed | Per core | Limits | Get p99 / p99.9, ms | Write p99, ms | LIST p99, ms | Server µs per op | Generator µs per op | Host wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `b22805c` | 330,000 | 1 | 28,020 | missed | 8.8 / 17 | 25 | 23 | 27.5 | 33 | 491 |
| `b22805c` | 330,000 | 1 | 28,010 | missed | 7.9 / 15 | 22 | 18 | 27.5 | 33 | 465, steal |
| `c91b3aa` | 330,000 | 1 | 28,020 | **met** | 4.99 / 8.7 | 16 | 12 | 27.6 | 34 | 55 |
| `c91b3aa` | 330,000 | 2 | 28,020 | **met** | 4.7 / 8.1 | 15 | 12 | 27.2 | 33 | 51 |
| `c91b3aa` | 330,000 | 3 | 28,010 | **met** | 4.7 / 7.8 | 16 | 12 | 27.6 | 33 | 25 |
| `c91b3aa` | 360,000 | 1 | 30,560 | missed | 6.9 / 12 | 20 | 17 | 26.6 | 32 | 271 |
| `dda025d` | 330,000 | 1 | 28,010 | **met** | 4.2 / 6.9 | 14 | 10 | 26.7 | 32 | 13 |
| `dda025d` | 330,000 | 2 | 28,020 | **met** | 4.1 / 6.8 | 14 | 10 | 26.1 | 32 | 5 |
| `dda025d` | 330,000 | 3 | 28,020 | **met** | 4.2 / 6.8 | 14 | 10 | 26.4 | 32 | 8 |
| `dda025d` | 360,000 | 1 | 30,560 | **met** | 4.6 / 7.7 | 15 | 11 | 25.1 | 31 | 11 |
| `9169022` | 300,000 | 1 | 25,470 | **met** | 4.0 / 6.6 | 14 | 10 | 28.0 | 34 | 8 |
| `9169022` | 300,000 | 2 | 25,470 | **met** | 3.7 / 6.0 | 13 | 9.2 | 27.0 | 33 | 5 |
| `9169022` | 300,000 | 3 | 25,470 | missed | 6.7 / 12 | 20.5 | 17 | 29.0 | 35 | 654 |
| `9169022` | 330,000 | 1 | 28,010 | missed | 7.2 / 15 | 22 | 19 | 27.4 | 33 | 469 |

Perfect invalidation would add 0.1 points to the hit rate, by the count of refetched values that had not changed
(`zephyr_cache_misses_total`, causes that end in `_unchanged`) in 45 s at 300,000 arrivals/s.

## Against the baseline

The [baseline](baseline.md) and `b22805c` ran alternately with seeds 1, 2 and 3, each with its own generator, at 240,000 arrivals/s for
20 + 30 s. The host wait was 1 to 5 s.

| | Limits | Failed requests | Get p99, ms | Write p99, ms | LIST p99, ms | Server µs per op | Generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | missed three times | 112,000, 167,000, 88,000 | 139, 162, 137 | 118, 130, 104 | 532, 549, 614 | 48, 48, 47 | 33 to 36 |
| `b22805c` | met, **missed**, met | 0 | 3.5, 15, 3.6 | 13, 29, 13 | 8.8, 27, 9.2 | 31, 33, 31 | 35 to 37 |

The cause of the miss is not established, and the host wait does not explain it. [Three more runs](main-job-speed.md#a-miss-that-did-not-recur) of that build and seed met the limits.

## Other settings

One run per row on `9169022`, for 30 + 30 s. The host wait was at most 7 s, except in the last row, which ran for 60 + 55 s.

| Setting | Arrivals/s | Per core | Limits | Get p50 / p99, ms | Write p99, ms | Server µs per op | Generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--clients 16` | 400,000 | 33,950 | met | 2.1 / 4.9 | 14 | 20.7 | 17 |
| Only TLS over TCP: `--node-flag cache:--no-datagrams` | 300,000 | 25,480 | missed | 2.5 / 6.3 | 17 | 32.7 | 37 |
| Beyond the limits | 500,000 | 42,450 | missed | 3.2 / 22 | 81 | 21.4 | 27 |
| 24 CPUs of an ordinary guest on a busy host, beside builds; 7 requests failed | 300,000 | 25,460 | missed | 6.5 / 43 | 84 | 35.4 | 33 |

CPU per operation falls as the rate rises, because more requests share each message.

## Other workloads

The other four public workloads, one run each of `b22805c` on an ordinary 32-core guest. **None had a violation, and none met the latency limits**, which count the seconds of the faults and floods too.

| Workload | Flags | Goodput | Errors | Get p50 / p99, ms | Write p99, ms | Operations checked | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [`warm-failover`](first-release-failures.md#leader-failover) | `--server-cpus 0-15` | 132,000 | 0 | 0.9 / 2.4 | 446 | 9 million | 34 |
| [`fall-through`](first-release-failures.md#restarts-at-500000-readss) | `--server-cpus 0-15` | 521,000 | 0 | 1.7 / 4.7 | 2,621 | 42 million | 38 |
| [`hot-prefix-random`](first-release-scaling.md#one-tenant-floods-a-prefix) | `--stores 6` | 182,000 | 3,900 | 4.2 / 44 | 348 | 14 million | 70 |
| [`hot-prefix-ascending`](first-release-scaling.md#one-tenant-floods-a-prefix) | `--stores 6` | 176,000 | 219,000 | 3.0 / 30 | 516 | 14 million | 47 |

## Data 5 times memory

```sh
zephyr bench --local --workload workloads/main.json --preload-only --dir data
zephyr bench --local --workload workloads/main.json --dir data --skip-preload --skip-read-back \
  --server-cpus 0-5 --server-memory 2300MiB --rate 5000 --ramp-up 10s --warmup 40s --duration 30s
```

The cap covers all nodes together, page cache included, against 12.4 GB of SSTs. The preload runs without it, because stores this small accept only
about 40,000 writes/s. Each row is one run. Those with 6 server cores ran on `3588681` on an idle 8-core machine, and those with 12 on `e3fb7a0` on the 32-core one.

| Cores | Arrivals/s | Per core | Limits | Get p50 / p99, ms | Write p99, ms | Hit rate | Disk reads/s | Server µs per op | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 5,000 | 850 | **met** | 0.9 / 3.0 | 5.8 | 21% | 2,300 | 606 | 1% |
| 6 | 10,000 | 1,700 | missed | 1.6 / 5.4 | 10 | 26% | 4,500 | 361 | 3% |
| 6 | 15,000 | 2,540 | missed | 3.2 / 12 | 20 | 30% | 5,900 | 251 | 12% |
| 6 | 20,000 | 3,400 | missed | 2.2 / 7.8 | 13 | 33% | 8,300 | 188 | 0% |
| 6 | 50,000 | 8,490 | missed | 23 / 58 | 59 | 37% | 19,600 | 74 | 1% |
| 12 | 12,000 | 1,020 | missed | 2.7 / 19 | 41 | 28% | 5,100 | 601 | 33% |
| 12 | 25,000 | 2,120 | missed | 2.4 / 10 | 22 | 35% | 12,400 | 373 | 7% |
| 12 | 55,000 | 4,670 | missed | 3.6 / 52 | 104 | 38% | 23,200 | 177 | 14% |

**The highest rate within the limits is 850 operations per second per core. The target of 12,500 is missed**, also at any latency. No row had an error. At 50,000 the generator was itself 17 ms late at its p99.

An operation needs about 0.4 disk reads, and one disk serves all three stores. The 32-core machine's does about 35,000 random reads/s, so its roofline is about 85,000
operations/s, or 7,100 per core. The 8-core machine's did 55,000 at a queue depth of 32 and 88,000 at 128, so its bound there is latency and CPU.

**`--memory` is not a hard limit**: a store's [parts](../docs/resources.md#memory) add up to 4/3 of it. These are the peaks of the three stores' anonymous memory, in one run each of
`8ba5c40` on 12 cores with `--node-flag store:--memory=394MiB` and no cap. The stores booted with the deduplication records of a preload under `--memory 8GiB`.

| Keys | Arrivals/s | Peak, MiB | Of `--memory` |
| --- | --- | --- | --- |
| 8 million, all written in the 18 s before the shutdown | 30,000 | 371 to 390 | 0.99 |
| 20 million | 250,000, of which the write throttle refuses a part | 495 to 539 | 1.37 |

| Bytes per key | |
| --- | --- |
| Disk, per replica | 204 to 209 |
| Resident memory of all nodes, with this cap | 71 to 103 |
| The same with the default budgets of `--local`, after a full run | 660 |
