# Scaling of the first release

These measurements describe the first release, which stored its data in Pebble and used etcd/raft, and the builds that led to it.
[docs/performance.md](../docs/performance.md) describes the current product. *The machine of the main runs* is a 32-core AMD EPYC guest
with the highest CPU weight on a shared host, and *host wait* is how long its CPUs together waited for the host's.

How ranges follow load on real processes, and what idle ranges and many cells cost.
[Package placement](../internal/control/placement/doc.go) describes the policy.

All figures are from one AMD EPYC guest with 32 vCPUs, 125 GiB and one virtual disk, over loopback, on a shared
host. Each figure is one run unless several are given. The checker found no
violation in any run. The doubling ran on a build before `3d8eeac`.

| Goal | Result |
| --- | --- |
| A flood splits within 5 s, and a random one has 3 leader stores within 10 s | Met. |
| From 5 s on, 99% of a flood's writes are acknowledged in every second | **Missed** in one run of three with random keys, and in four of nine with ascending keys. Met in every run with a host wait under 10 s. |
| Other tenants see no errors during a flood | Met in 11 runs of 12. **Missed** in the one with the busiest host. |
| Their p99 at most doubles | **Missed**: it is 2 to 8 times as high. |
| Doubling the stores evens out load and bytes to 15%, and then moves stop | Met: even after 35 s, and no move after 45 s. |
| A drained or destroyed store is replaced | Met. |
| A deleted bucket merges and frees its space | Met. |
| 10,000 idle replicas take under 2% of a core and 30 KB each | Memory is met. CPU is **missed** at 2.3%, nearly all of which an empty store uses too. |
| 1,000 nodes form a cluster and serve | Met, but 24 cores serve only 2,000 operations per second for them, at a p99 of over 1 s. |

## One tenant floods a prefix

```sh
zephyr bench --local --workload workloads/hot-prefix-random.json --stores 6
```

256 clients send 30,000 operations per second for other tenants. After 10 s one tenant adds 200,000 writes
per second, for 30 s. A write fails if it is still shed when the client stops retrying, or if the generator is too late to send it.

The 11 nodes and the generator shared the 32 CPUs of the machine of the main runs, with a host wait of 17 to 36 s.
The `b22805c` rows are from an ordinary guest with 70 and 47 s of steal.

| Workload | Build | Split within | 3 leader stores within | Failed writes | Others' errors | Others' get p99 in a typical second, before → during | Its worst second | Generator's delay, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hot-prefix-random` | `dda025d` | 1 s | 1 s | 0 | 0 | 3 → 12 ms | 180 ms | 10 ms |
| | `c91b3aa` | 1 s | 2 s | 0 | 0 | 2 → 13 ms | 52 ms | 6 ms |
| | `b22805c` | 1 s | 3 s | 2% of one second's | 0 | 4 → 24 ms | 111 ms | 12 ms |
| `hot-prefix-ascending` | `dda025d` | 2 s | it uses 2 | 0.75% of one second's | 0 | 3 → 8 ms | 15 ms | 3 ms |
| | `c91b3aa` | 3 s | it uses 2 | 9% of one second's | 0 | 3 → 10 ms | 30 ms | 3 ms |
| | `b22805c` | 3 s | it uses 2 | 2 to 48% in each of five seconds | 0 | 3 → 21 ms | 112 ms | 8 ms |

**A flood needs spare CPUs.** In [six more ascending runs](split-policy.md#shedding-and-the-hosts-load), no write failed at a host wait of 2 to 27 s, and 13% did at 168 s.
On 24 CPUs of a busy host, five runs of earlier builds, one of them of `hot-prefix-rollover`, failed 0 to 16% of the writes after the first 5 s. Three of them
failed requests of other tenants, whose get p99 rose 12 to 137 times, mostly through the generator's own delay. [first-release-fleet.md](first-release-fleet.md) has a flood on many machines.

One Raft group carries the ascending flood with 1.4 to 1.9 cores on its leader. But one thread applies a range's writes, and it
has little headroom at this rate. A store queues 260 ms of the flood, and sheds when that thread falls further behind.

## Adding and removing stores

```sh
taskset -c 0-23 go test ./test/integration -v -run ScaleDouble -full-scale
```

`main.json` with 5 million keys and 40,000 operations per second grows from 3 stores to 6. The table has the distance from
the mean of the furthest store.

| After | Bytes | Writes | Reads | Ranges | Replicas copied |
| --- | --- | --- | --- | --- | --- |
| 10 s | 31% | 65% | 29% | 7 | 11 |
| 20 s | 39% | 18% | 27% | 12 | 23 |
| 35 s | 7% | 3% | 11% | 23 | 36 |
| 46 s | 3% | 5% | 9% | 29 | 39 |
| 51 to 81 s, at most | 4% | 5% | 13% | 29 | 39 |

The last move and split came after 45 s, and the last leader transfer after 49 s. The observation ended after 86 s.
Load that drifts by more than the [tolerances](../internal/control/placement/doc.go) starts balancing again.

Under the same load, draining a store with 498 MiB then took 4.1 s. A second store was destroyed, and its replicas were rebuilt
after 12.5 s, of which 10 s were `--dead-timeout`. Every range ended with 3 replicas, `zephyr verify` was clean, and none of 4.9 million
operations failed. Over the whole run, p99 was 5 to 6 ms for gets and 15 to 16 ms for writes.

## Deleting a bucket

`go test ./test/integration -v -run DeletedBucket -full-scale` writes and deletes 500,000 keys on 3 stores.

| | Ranges | SSTs | All files |
| --- | --- | --- | --- |
| Full | 9 | 497 MB | 904 MB |
| 36 s after the last delete | 1 | 89 MB | 496 MB |

The wait is mostly `--merge-delay`. The other files are mostly Raft log segments, which are reused and do not grow with the data.

## Idle ranges

`go test ./test/integration -v -run ScaleIdle -full-scale` puts 10,000 empty ranges on each of 3 stores, with TLS.

| | CPU with 1 range | CPU with 10,000 | Resident memory per replica |
| --- | --- | --- | --- |
| A store | 2.1% | 2.3% | 7 KB |
| The store that runs both controllers | 2.7% | 2.9% | 11 KB |

The CPU is that of about 270 thread wake-ups per second, whose cost varies with the host: the same test has measured 1.4% and 2.0%.

After a store was killed, its 3,000 to 3,500 ranges all had new leaders in 0.4 and 0.5 s, in two runs. Repair then
rebuilt 152 ranges per second. That is a fixed cost per range, which includes several fsyncs on the receiver.

## 1,000 nodes

The figures of this section are from `9169022`.

`zephyr dev --cells 100 --stores 5`, on 24 cores, serves after 12 s. The table has the median and the highest figure of
the idle nodes, from their `/metrics` and `/proc`, with ranges in all 100 cells. All traffic is then heartbeats and routing.

| Node | Count | CPU, % of a core | Connections | Received, KB/s | Sent, KB/s | Resident, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Store with the root controller | 1 | 7.9 | 115 | 35 | 23 | 70 |
| Store with a cell controller | 100 | 3.3, 3.8 | 36, 47 | 6.0, 7.0 | 5.9, 6.9 | 63, 69 |
| Other store | 399 | 2.3, 3.2 | 13, 15 | 3.5, 4.5 | 3.7, 4.8 | 56, 73 |
| Witness | 300 | 0.7, 0.8 | 8, 8 | 0.6, 0.6 | 0.3, 0.3 | 39, 40 |
| Cache | 200 | 0.1, 0.2 | 9, 109 | 0.1, 0.1 | 0.1, 0.1 | 44, 71 |

The connections and traffic of the root controller grow with the number of cells, and so do the connections of a cache that has answered `zephyr status`.

```sh
zephyr bench --endpoint ... --workload workloads/main.json --key-scale 0.02 --rate 2000 --clients 16 --warmup 10s --duration 40s
```

This scattered 263 ranges over the 100 cells in 36 s, and had no error. The idle nodes already use 15 of the 24 cores, and that load
takes the rest: the get p99 was 1.3 s, and the p99 of the generator's own delay 0.6 s. [first-release-fleet.md](first-release-fleet.md) has 738 nodes on separate machines.

### Large routing tables

`go test ./internal/cache -v -run '^$' -bench ColdStart -benchtime 3x` sends 1 million spans with 34-byte keys, and the 25,000
ranges of one cell, over plaintext sockets from a stand-in for the controller. It ran on 8 shared cores.

| | Ready after | Heap |
| --- | --- | --- |
| Cache with one thread: spans and ranges | 1.4 to 1.6 s | 255 MB |
| Client: spans | 1.1 to 1.5 s | 222 MB |

Each thread of a cache and each client has its own table, and a client receives all of it again when it changes caches.
