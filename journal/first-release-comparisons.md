# Comparisons of the first release

These measurements describe the first release, which stored its data in Pebble and used etcd/raft, and the builds that led to it.
[docs/performance.md](../docs/performance.md) describes the current product. *The machine of the main runs* is a 32-core AMD EPYC guest
with the highest CPU weight on a shared host, and *host wait* is how long its CPUs together waited for the host's.

The etcd figures are from the machine of the main runs, over loopback with mutual TLS.
The other sections name their own machines.

## etcd

`benchmarks/etcd` runs a workload with the generator, checker and limits of
[`zephyr bench`](../benchmarks/README.md) against three local members. It is a module of its own.

```sh
go build -C benchmarks/etcd -o ../../bin/etcd-bench .
bin/etcd-bench --etcd-binary /path/to/etcd --workload workloads/main.json \
  --key-scale 0.05 --server-cpus 0-11 --warmup 2s --duration 6s \
  --rates 1000,50000,60000,75000
zephyr bench --local --workload workloads/main.json --key-scale 0.05 --server-cpus 0-11 \
  --rate 600000 --ramp-up 3s --warmup 6s --duration 6s --skip-read-back
```

etcd 3.7.1 and Zephyr `9169022` ran alternately three times, with 12 cores for all nodes, 256 clients and 1 million keys. The full 20 million
were not tried on etcd. The checker found no violation.

| | Arrivals/s | Goodput per core | Errors | Get p99, s | Server µs per op |
| --- | --- | --- | --- | --- | --- |
| etcd | 75,000 | 3,610, 4,680, 5,180 | 15%, 5%, 4% | 5.0, 2.9, 2.3 | 205, 197, 182 |
| Zephyr | 600,000 | 50,900 each time | 0 | 0.051, 0.010, 0.010 | 17.2, 16.8, 16.7 |

Only etcd's highest rate was recorded; 60,000 arrivals/s cannot yield more than 5,100 per core. In [an earlier sweep](comparisons.md#the-etcd-target) it
met the limits at no rate: its get p99 was 6 ms at 1,000 arrivals/s.

**The target of 10 times etcd is missed.** Zephyr's [rate within the limits](first-release-performance.md) is 5.4 times etcd's best at any latency. With both at any latency
it is 9.8 times, and Zephyr was not saturated.

| Aspect | Setting |
| --- | --- |
| Reads and writes | Linearizable reads, and the default fsync. A version is a mod revision, and a conditional put is a `Txn`. |
| Clients | One gRPC connection each, spread over the members. |
| Tuning | `GOGC=400`, `GOMAXPROCS` of a third of the cores, a 64 GiB quota, a snapshot every million entries, history kept for 5 minutes, and gRPC on a port without HTTP. `--etcd-flag` adds flags. |
| Several rates | They share one preload. From the second on, keys beyond the preload are checked only from their first write, and some deletes find no key. |

## Interfaces

```sh
zephyr bench --local --workload workloads/operations.json --preload-only --preload-streams 1 --dir data
zephyr bench --local --workload workloads/operations.json --from-dir data --skip-read-back --json --interface grpc
```

This and the following sections ran on `3588681`, on otherwise idle virtual machines with 8 AMD EPYC cores and 32 GiB.
*Steal* is the share of their busy time in which they waited for the host's CPUs.

The cluster holds 1 million small records (64 bytes of metadata) and 20,000 large ones (8 KiB). Each
operation runs alone for 2 s. Gets are uniform, so most miss the cache. A page has 100 small objects, or the 32 large ones that fill 256 KiB.
CPU is that of all nodes: the timeline's `server_cores_used`, less the idle level, per request.

Each cell is p50 in ms / p99 in ms / server CPU in µs, each the median of three alternating rounds. No
round had an error or a wrong answer, and the generator was 1 to 1.5 ms late at its p99.

### One machine

All nodes and the generator shared one machine, with 8% steal.

| Record | Call | Calls/s | Go client | gRPC | HTTP/JSON |
| --- | --- | --- | --- | --- | --- |
| small | Get | 2,000 | 1.1 / 3.3 / 750 | 2.0 / 5.0 / 1,290 | 1.5 / 2.9 / 1,040 |
| small | Put | 1,000 | 3.2 / 13 / 2,350 | 4.4 / 9.5 / 3,220 | 3.8 / 8.3 / 2,830 |
| small | Delete | 1,000 | 3.0 / 14 / 2,290 | 4.3 / 9.9 / 3,090 | 3.5 / 7.3 / 2,770 |
| small | List | 200 | 3.1 / 7.7 / 2,320 | 4.1 / 8.4 / 4,220 | 4.2 / 6.7 / 3,330 |
| large | Get | 2,000 | 1.3 / 4.7 / 870 | 3.1 / 10 / 1,640 | 1.6 / 7.1 / 1,130 |
| large | Put | 500 | 4.3 / 15 / 4,180 | 6.7 / 14 / 5,570 | 5.8 / 13 / 5,060 |
| large | Delete | 500 | 3.1 / 10 / 3,360 | 4.6 / 8.6 / 4,400 | 3.7 / 8.3 / 3,890 |
| large | List | 50 | 4.1 / 13 / 5,190 | 9.7 / 16 / 12,570 | 10 / 23 / 10,770 |

Three medians miss their p99 limit: **the large Get through gRPC and JSON** (5 ms), and **the large page through JSON** (20 ms).
The small gRPC Get is at its limit. The worst rounds had 13 ms for a Get, 17 ms for a write and 25 ms for a page.

At these rates each request pays for its own wake-ups and system calls in every node that it
touches, so the CPU figures are far above those of [a loaded cluster](first-release-performance.md), which batches.
gRPC and JSON cost 1.2 to 2.4 times as much as the Go client.

### 1 million and 100 million keys

Four machines, 2 to 3 ms apart through tunnels: three with a store (`--memory 8GiB`) and a witness, at 9 to 14% steal, and one with
the generator and two caches. The commands take `--endpoint` and `--skip-preload`, and `preload_keys` of the small records is
1 or 100 million. The latter loaded in 349 s and took 205 bytes per key and replica, so they fit in the page cache. Their
first round overlapped the compactions of that load. The caches restarted before each run.

| Record | Call | Go client, 1M | 100M | gRPC, 1M | 100M | HTTP/JSON, 1M | 100M |
| --- | --- | --- | --- | --- | --- | --- | --- |
| small | Get | 3.9 / 8.3 / 710 | 3.5 / 14 / 820 | 4.1 / 9.0 / 1,010 | 4.2 / 11 / 1,150 | 3.9 / 9.5 / 860 | 3.7 / 11 / 1,030 |
| small | Put | 9.1 / 18 / 2,450 | 6.9 / 17 / 2,570 | 8.7 / 15 / 2,870 | 7.1 / 17 / 3,010 | 7.6 / 14 / 2,580 | 7.0 / 16 / 2,820 |
| small | Delete | 8.8 / 23 / 2,310 | 7.3 / 23 / 2,590 | 8.2 / 15 / 2,730 | 7.0 / 16 / 3,020 | 9.5 / 16 / 2,480 | 6.9 / 21 / 2,680 |
| small | List | 7.7 / 20 / 2,240 | 8.7 / 21 / 2,590 | 9.7 / 20 / 2,960 | 8.4 / 17 / 2,950 | 10 / 16 / 2,840 | 8.6 / 14 / 2,500 |
| large | Get | 3.7 / 9.3 / 730 | 4.2 / 11 / 780 | 4.2 / 11 / 1,120 | 4.6 / 11 / 1,100 | 3.9 / 12 / 1,000 | 3.3 / 13 / 840 |
| large | Put | 7.1 / 20 / 3,820 | 7.7 / 22 / 3,610 | 6.8 / 13 / 4,050 | 9.1 / 17 / 4,140 | 7.6 / 12 / 4,010 | 7.7 / 13 / 3,720 |
| large | Delete | 6.7 / 18 / 3,480 | 6.8 / 18 / 3,180 | 6.7 / 12 / 3,750 | 8.1 / 12 / 3,760 | 6.5 / 12 / 3,540 | 7.0 / 12 / 3,420 |
| large | List | 13 / 28 / 5,050 | 13 / 24 / 4,620 | 13 / 31 / 6,570 | 15 / 23 / 6,670 | 14 / 25 / 4,710 | 14 / 21 / 4,780 |

A hundred times the keys leave the p50 about the same, and add 13 to 19% to the CPU of a small Get. Every median meets the limits between machines, of 15 ms for a Get
and 40 ms for the others. **Single rounds miss them** at both sizes, at worst with 104 ms for a Get, 102 ms for a write and 55 ms for a page.

## Extreme LISTs

```sh
zephyr bench --local --workload workloads/list-extremes.json --skip-read-back
```

Three runs on one machine with 2% steal, each of about 250 pages at 50 per second. The limit is a p99 of 20 ms.

| LIST | p50, ms | p99, ms | Limit |
| --- | --- | --- | --- |
| The first page of common prefixes over 1 million keys | 2.7, 3.8, 3.1 | 12, 9.0, 12 | met |
| The first page behind 1 million keys deleted in the last 30 s | 3.5, 3.9, 3.1 | 15, 17, 18 | met |

**One more run missed the limit** with the delimiter page: `c91b3aa`, on the machine of the main runs, had 50 ms for it and 14 ms for the other. The workload has no warm-up, and in
local repeats the slowest pages were in its first second.

The delimiter page costs one seek per prefix, and [ends after about 256](../docs/api.md#list), so the 1,000 prefixes take about four pages. A page walks at most
16,384 deleted keys in each range, so the first listing behind more of them takes several pages. The store [remembers](../docs/architecture.md#the-storage-engine) their span, and later listings
seek past it. `workloads/queue.json` lists behind running deletes 9,000 times per second; [journal/deleted-keys.md](deleted-keys.md) has its runs.

## Valkey

Server CPU per cached point read on one machine with 1% steal, with 50 connections in a closed loop, 10,000 keys and values of about
80 bytes. Valkey 9.1.0 is one process without replication or persistence. Zephyr has one cache with one
thread, and its figure includes three witnesses and three idle stores. Both use mutual TLS. At depth 1 Zephyr's calls are
[datagrams](../docs/security.md#datagrams), as the Go client's are, unless `--datagrams=false` is given.

```sh
go run ./benchmarks/pipeline --zephyr-binary bin/zephyr --connections 50 --depth 64 --requests 10000000

# TLS stands for --tls, --cacert, --cert and --key. Read used_cpu_sys and used_cpu_user from
# INFO cpu before and after the second command.
valkey-benchmark $TLS -t set -r 10000 -d 80 -n 150000
valkey-benchmark $TLS -t get -r 10000 -c 50 -P 64 -n 10000000
```

Three alternating runs; 500,000 requests each at depth 1.

| Pipeline depth | Valkey GET, µs | Zephyr Get, µs | Ratio | Target of at most 2 |
| --- | --- | --- | --- | --- |
| 1 | 18.1, 16.3, 16.7 | 23.4, 16.7, 19.8 | 1.3, 1.0, 1.2 | met |
| 1, only TCP | the same runs | 25.2, 24.6, 22.6 | 1.4, 1.5, 1.4 | met |
| 64 | 0.87, 1.23, 0.92 | 1.99, 2.01, 2.20 | 2.3, 1.6, 2.4 | **missed** in two runs of three |

Zephyr served 30,000 to 37,000 Gets per second at depth 1, against Valkey's 48,000 to 53,000, because a paced cache makes the closed loop wait.
In a profile at depth 64, the cache had three quarters of Zephyr's CPU, and the witnesses a fifth.
