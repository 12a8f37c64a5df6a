# Runs after the change of storage engine

These runs measured the first builds with Zephyr's own Raft and storage engine. [The performance page](../docs/performance.md) has the current figures.

## Performance

**On the main workload, 12 server cores meet the latency limits at 29,000 operations per second per core in short trials.** The one run of 300 s, at 27,600, missed
them narrowly: one class had a get p99 of 5.4 ms. The target of 50,000 is missed, and the first release reaches the same rate. With data five times memory, the limits
hold at 5,100 per core, against 850 in the first release and a target of 12,500.

All figures in this section are from commit `a385d62`, and no run had a violation. [journal/main-job-speed.md](main-job-speed.md) has the comparison with the first release and the next steps.

### Method

`workloads/main.json` has 20 million keys, 83% point reads, 16% writes and 1.4% LIST. The runs have 3 replicas,
256 clients, default settings, and caches that start empty and hold at most 10 million entries.
All connections use TLS. Small client calls are therefore encrypted datagrams, which are not TLS records.

```sh
zephyr bench --local --workload workloads/main.json --import --server-cpus 0-11 --rate 325098 --warmup 30s --duration 300s
```

The machine is a 32-core AMD EPYC guest with the highest CPU weight on a shared host. Its CPUs waited for the host's for at most 8 s in total during any run.
The limits are a get p99 of 5 ms and a write and LIST p99 of 20 ms in each class. The tables give the latencies over all classes. Each row is one run.

### Data in memory

| Run | Arrivals/s | Per core | Limits | Get p50 / p99, ms | Write p99, ms | LIST p99, ms | Server µs per op | Bytes into the caches per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Best trial of `--find-max`, 12 s each | 342,000 | 29,060 | met | | | | 25.5 | |
| 300 s | 325,000 | 27,600 | **missed** in one class | 1.9 / 4.8 | 14 | 13 | 26.8 | 494 |
| `--ranges 500`, 10 million keys, 20 s | 260,000 | 22,070 | met | 1.8 / 4.3 | 14 | 11 | 30.8 | 515 |
| Caching off, 10 million keys, 15 s | 325,000 | 27,600 | missed | 2.4 / 6.9 | 19 | 19 | 27.4 | 583 |

The run of 300 s had a hit rate of 67%, checked 124 million operations, read 14 million keys back, and ended without a merge backlog. Of its CPU per operation,
the caches took 13.1 µs, the stores 11.5 and the witnesses 2.3. The generator took 31 µs. No higher rate was tried with 500 ranges.

A store bypasses the kernel's page cache, so after a restart its own cache is empty until reads fill it. A run with `--skip-preload` therefore needs a long warm-up.

### Data 5 times memory

```sh
zephyr bench --local --workload workloads/main.json --import --preload-only --dir data
zephyr bench --local --workload workloads/main.json --dir data --skip-preload --skip-read-back \
  --server-cpus 0-5 --server-memory 1400MiB --rate 30000 --ramp-up 5s --warmup 20s --duration 20s
```

The cap covers all nodes together, against 7 GB of data. One disk serves all three stores. No rate between the two rows was tried.

| Arrivals/s | Per core | Limits | Errors | Get p50 / p99, ms | Write p99, ms | Hit rate | Disk reads per op | Server µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 5,090 | met | 0 | 2.0 / 4.7 | 10 | 25% | 0.57 | 123 |
| 75,000 | 12,660 | **missed** | 0.5% | 4.2 / 46 | 418 | 27% | 0.58 | 64 |

The import of the 20 million keys ran at 274,000 per second, against a target of 500,000.

### A large store

Three stores held 80 million keys each, on separate 8-core virtual machines with `--memory 512MiB`. They took an import of 5 minutes, 6 minutes of
`main.json` at 30,000 arrivals/s with restarts, an outage and a rebuild, and a flood of 200,000 puts/s for 30 s, of which they accepted a third.

| Measure | Result |
| --- | --- |
| Disk per key and replica | 117 bytes; 130 after the run of 300 s above |
| From the start of a killed store to `/readyz`, under load and with the kernel's caches dropped | 0.4 to 0.7 s in four restarts |
| Rebuild of a wiped store under load | 8.8 GiB in 82 s |
| Peak resident memory of a store | 440 MiB, during the flood |

## Failure behaviour

### Method

`zephyr bench --local` starts 3 stores, 3 witnesses and 2 caches as processes on one machine, with TLS and default
settings. It injects the workload's [faults](../workloads/README.md#faults) under an open-loop load, and checks every answer.
Clients retry, so the slowest request after a fault shows the length of the outage.

*Steal* is the share of a machine's busy time in which it waited for its host's CPUs. At 10% or more, expect gets to miss
their 5 ms limit without any fault.

The figures are from commit `db479c6`, on an AMD EPYC guest with 32 vCPUs, 125 GiB and one virtual disk, on a shared host. No run had a wrong answer, a failed
request or a crash. The restart of all caches, overload, and a store's restart under `main.json` were not measured on this build; [the journal](first-release-failures.md) has them for the first release.

### Leader failover

```sh
zephyr bench --local --workload workloads/warm-failover.json --server-cpus 0-15
```

The load is 130,000 arrivals/s, of which 100,000 go to 50,000 cached keys in one range. That range's leader is killed, paused
and cut off, for 5 s each. The table has three runs, with 24.8, 8.0 and 25.4% steal.

| Fault | Slowest write, ms | Target, ms | Slowest get, ms | Entries that stayed warm, % |
| --- | --- | --- | --- | --- |
| kill | 96, 156, 44 | 200, met | 30, 15, 19 | 99.6, 99.6, 99.7 |
| pause | 737, 827, 918 | 600, **missed** | 30, 410, 23 | 99.5, 99.4, 99.3 |
| isolate | 868, 803, 918 | 600, **missed** | 65, 778, 27 | 99.3, 99.4, 99.4 |

The slowest requests are those of the 15 s after the fault, which include the store's return. The warm share is a lower bound, against a target of 95%: it counts every
miss in the 5 s after the fault, in which each key is read about 10 times. The target of 100 ms for gets covers only keys without a write in flight, and the benchmark does not report those separately.

At least 97% also stayed warm in the 9 s in which each run split three or four ranges. In all three runs, the write p99 was 200 to 300 ms in one second, 6 s after the
partition ended; the cause is not established. The two runs with 25% steal had an overall get p99 of 5.6 to 5.8 ms, which misses the limit of 5 ms. The other had 3.2 ms.

- A killed store resets its connections, so its ranges hold elections at once. A paused or isolated store is
  detected after 700 ms of silence.
- Cached entries stay valid across the election, and they also survive a split.
- A get of a key with a write in flight waits for the new leader.
- A store that restarts reads the lists of its files, replays its log since the last flush, and receives the missing log from its peers.

### Restarts at 500,000 reads/s

```sh
zephyr bench --local --workload workloads/fall-through.json --server-cpus 0-15
```

The load is 520,000 arrivals/s on 4 million keys. One witness, one cache and then all witnesses are killed, and restarted after 3 s.
`workloads/fall-through-all.json` also restarts all caches.

One run with 1.5% steal served 521,000 operations per second, without an election. The get p99 of a typical second was 2 to 3 ms.

| Restarted | Get p99 of the worst second, ms | Slowest get, ms | Slowest write, ms | Last second outside the limits ends |
| --- | --- | --- | --- | --- |
| One witness | 20 | 51 | 52 | 1 s after the restart |
| One cache | 6.5 | 35 | 45 | at the restart |
| All witnesses | 13 | 34 | 1,640 | 8 s after the restart |

The target of being within the limits 5 s later is **missed** after the restart of all witnesses: the get p99 was 5 to 11 ms in three later seconds, while the caches refilled.
Writes resumed before the witnesses returned, within the target of 2 s.

| Down | Behaviour |
| --- | --- |
| One witness | The other two still validate cached entries, so no read falls through to the stores. |
| One cache | Its clients move their calls to the next cache, which fetches those keys from the stores. |
| All witnesses | Every read goes to a leader. No write commits until the witnesses return or are revoked. |
| All caches | Nothing is served. The Go client retries until its deadline. |

## Scaling

The method, the machine and the commit (`db479c6`) are those of the failure runs.
Only the floods were measured on this build. [The journal](first-release-scaling.md) has the other sections' figures for the first release.

### One tenant floods a prefix

```sh
zephyr bench --local --workload workloads/hot-prefix-random.json --stores 6
zephyr bench --local --workload workloads/hot-prefix-ascending.json --stores 6
```

256 clients send 30,000 operations per second for other tenants. After 10 s one tenant adds 200,000 writes
per second, for 30 s. A write fails if it is still shed when the client stops retrying, or if the generator is too late to send it.
Each row is one run, in which the 11 nodes and the generator shared all 32 CPUs. The checker found no violation.

| Workload | Steal | The tenant's ranges | Failed requests, all tenants | The flood's write p99 | Others' get p99 in the median second, before → during | In the worst second |
| --- | --- | --- | --- | --- | --- | --- |
| `hot-prefix-random` | 3.3% | 3 to 8 ranges within 2 s, and 6 leader stores within 3 s | 0 | 143 ms | 1.9 → 5.2 ms | 27 ms |
| `hot-prefix-ascending` | 3.0% | It stays at 3 ranges | 0 | 16 ms | 0.8 → 3.7 ms | 29 ms |

Every write of both floods was acknowledged, which meets the target of 99% from second 2 on. The target that the others' p99 at most doubles is **missed**.

**Writes sometimes stall without a fault.** The other tenants' write p99 was 460 to 620 ms in three seconds of the random flood, and 720 ms in one second of the
ascending one. There was no election, and the cause is not established.

- The leader splits the hot range, and the controller spreads the parts over the stores.
- No split can spread strictly ascending keys. One Raft group carries them, so one range's write rate is their limit.
- A flood needs spare CPUs. Without them the stores shed its writes, and the other tenants' latency rises.

## Fleet performance

One cell of six 4-core machines serves 300,000 arrivals per second without an error, but **not within the `loaded-fleet` limits**: its get p99 is
about 130 ms, and the limit is 50. The figures are from commit `f7d0421`. Larger fleets have not been measured on it, so the goal of 6 million operations per second on
2 billion keys is unproven. [The journal](first-release-fleet.md) has the runs of the first release on up to 984 machines.

### Method

The machines are nested virtual machines on shared hosts, 2 to 3 ms apart. Their traffic passes through a user-space tunnel on their own cores.
Three run a store, three a cache and a witness, and six more generate the load with 510 clients in all. The workload is `workloads/main.json` with
5 million keys, TLS and 3 replicas. The settings are the defaults, except for `--memory` and the caches' `--max-entries`, which is half of the keys.

```sh
zephyr bench --endpoint CACHE:7400 --certs-dir certs --workload workloads/main.json --key-scale 0.25 --clients 510 \
  --skip-preload --skip-read-back --rate 300000 --limits loaded-fleet --ramp-up 4s --warmup 8s --duration 15s \
  --generator-count 6 --generator-index $INDEX --start-at $START --result result-$INDEX.json.gz
```

A plain UDP echo runs among the generator and cache machines at the same time. A get needs at least two such round trips in sequence.

### Results

Each row is one run, and neither had an error or a violation. The hosts were busy: a guest waited for up to 0.8 of its 4 cores.

| Arrivals/s | Goodput | Get p50 / p99, ms | Write p99, ms | Echo p50 / p99 of the cache machines, ms | Server µs per op | Bytes into the caches per op |
| --- | --- | --- | --- | --- | --- | --- |
| 80,000 | 81,500 | 16 / 52 | 103 | 4 to 5 / 14 to 17 | 60 | 551 |
| 300,000 | 305,900 | 53 / 133 | 205 | 7 to 11 / 30 to 38 | 22 | 492 |

At 300,000 the processes use 6.7 of the 24 server cores, while a cache's machine is 60 to 70% busy. The rest of that time goes to the kernel and the tunnel,
which pay per packet. [journal/fleet-scaling.md](fleet-scaling.md#one-cell-against-the-first-release) compares these runs with the first release.

## Comparisons

This section compares Zephyr with etcd and Valkey, and Zephyr's interfaces with each other. All runs use one machine, loopback and mutual TLS.

The figures are from commit `db479c6`, on the machine of the failure runs, with under 3% steal unless stated. No run had a wrong answer.
The interfaces at light load and on 100 million keys were not measured on this build; [the journal](first-release-comparisons.md) has them for the first release.

## etcd

`benchmarks/etcd` runs a workload with the generator, checker and limits of
`zephyr bench` against three local members of etcd 3.6 or later. It is a module of its own.
Both systems get 12 cores for all nodes, 256 clients and the same 1 million keys.

```sh
go build -C benchmarks/etcd -o ../../bin/etcd-bench .
bin/etcd-bench --etcd-binary /path/to/etcd --workload workloads/main.json \
  --key-scale 0.05 --server-cpus 0-11 --warmup 2s --duration 6s --rates 10000,50000,75000
zephyr bench --local --workload workloads/main.json --key-scale 0.05 --server-cpus 0-11 \
  --rate 600000 --ramp-up 3s --warmup 6s --duration 6s --skip-read-back
```

Each row is one run of 6 s. The etcd version is 3.7.1.

| System | Arrivals/s | Goodput per core | Errors | Get p50 / p99, ms | Server µs per op |
| --- | --- | --- | --- | --- | --- |
| etcd | 10,000 | 850 | 0 | 2.1 / 8.5 | 656 |
| etcd | 50,000 | 4,240 | 0 | 33 / 332 | 175 |
| etcd | 75,000 | 4,480 | 10% | 1,230 / 3,310 | 152 |
| Zephyr | 600,000 | 50,970 | 0 | 2.3 / 10.6 | 15.0 |

Zephyr served 11 times etcd's highest goodput, with a tenth of its CPU per operation. **No row meets the limits**; performance.md has Zephyr's rate within them.
At 75,000 arrivals/s nearly all errors were requests that the generator was too late to send, and etcd used 8.1 of its 12 cores, so its own maximum may be higher. Zephyr used 9.2.

| Aspect | Setting for etcd |
| --- | --- |
| Reads and writes | Linearizable reads, and the default fsync. A version is a mod revision, and a conditional put is a `Txn`. |
| Clients | One gRPC connection each, spread over the members. |
| Tuning | `GOGC=400`, `GOMAXPROCS` of a third of the cores, a 64 GiB quota, a snapshot every million entries, history kept for 5 minutes, and gRPC on a port without HTTP. `--etcd-flag` adds flags. |
| Several rates | They share one preload. From the second on, keys beyond the preload are checked only from their first write, and some deletes find no key. |

### Interfaces

```sh
go run ./benchmarks/callers --zephyr-binary bin/zephyr --interface grpc
```

1,024 callers read 10,240 small cached objects in a closed loop, and check each answer. They share 32 clients, so gRPC has
32 connections and JSON over HTTP/1.1 has 1,024. The CPU is that of all nodes, which share 12 cores. The table has three runs of 3 s, in which the interfaces took turns.

| Interface | Server µs per Get | Gets per second | Target of 60 µs |
| --- | --- | --- | --- |
| Native protocol | 2.7, 3.2, 2.3 | 748,000, 740,000, 779,000 |  |
| Go client | 6.0, 6.1, 5.2 | 352,000, 347,000, 388,000 |  |
| gRPC | 58.9, 45.9, 52.6 | 95,000, 118,000, 107,000 | met |
| JSON over HTTP/1.1 | 92.1, 68.5, 75.9 | 67,000, 89,000, 80,000 | **missed** |

With a connection for each caller (`--clients 1024`), gRPC took 80 µs in one run, which **misses** the target.

#### Light load

```sh
zephyr bench --local --workload workloads/operations.json --skip-read-back --json --interface grpc
```

Each operation runs alone for 2 s, on 1 million small records (64 bytes of metadata) and on 20,000 large ones (8 KiB). Its CPU is the timeline's
`server_cores_used`, less the idle level. At these rates each request pays for its own wake-ups and system calls in every node that it
touches, so it costs far more than in a loaded cluster, which batches.

### Extreme LISTs

```sh
zephyr bench --local --workload workloads/list-extremes.json --skip-read-back
```

The workload lists the first page of common prefixes over 1 million keys, and the first page behind 1 million deleted keys. The limit is a p99 of 20 ms.
One run of about 250 pages each met it: p50 / p99 were 1.8 / 7.4 ms for the common prefixes, and 2.2 / 13 ms behind the deleted keys.

The delimiter page costs one seek per prefix, and ends after about 256. A page walks at most
16,384 deleted keys in each range, so the first listing behind more of them takes several pages. The store remembers their span, and later listings
seek past it. `workloads/queue.json` lists behind running deletes.

### Valkey

`benchmarks/pipeline` measures the server CPU per cached point read as `valkey-benchmark` does, with 50 connections in a closed loop, 10,000 keys and values of about
80 bytes. Valkey is one process without replication or persistence. Zephyr has one cache with one
thread, and its figure includes three witnesses and three idle stores. The target is at most twice Valkey's CPU. At depth 1 Zephyr's calls are
datagrams, as the Go client's are, unless `--datagrams=false` is given.

```sh
go run ./benchmarks/pipeline --zephyr-binary bin/zephyr --connections 50 --depth 64 --requests 10000000

# TLS stands for --tls, --cacert, --cert and --key. Read used_cpu_sys and used_cpu_user from
## INFO cpu before and after the second command.
valkey-benchmark $TLS -t set -r 10000 -d 80 -n 150000
valkey-benchmark $TLS -t get -r 10000 -c 50 -P 64 -n 10000000
```

The table has two alternating runs against Valkey 9.1.0, with 500,000 requests each at depth 1. Zephyr's second run had 4% steal at depth 1 and 13% at depth 64.

| Pipeline depth | Valkey GET, µs | Zephyr Get, µs | Ratio | Target |
| --- | --- | --- | --- | --- |
| 1 | 13.9, 11.9 | 17.6, 17.2 | 1.27, 1.44 | met |
| 64 | 0.87, 0.52 | 1.53, 1.71 | 1.76, 3.29 | **missed** in one run |

At depth 1, Zephyr served 31,000 Gets per second in the first run and Valkey 61,000. At depth 64 they served 725,000 and 1,150,000.

## Placement
On a 32-core AMD EPYC guest that was shared with other work. Except for `Doubling`, the model applies each plan at once and has steady load.

| command | result |
| --- | --- |
| `go test ./internal/control/placement -v -run AddedStores` | 45 cases of 4 to 300 ranges, growing from 3 to at most 12 stores. All stop. The store furthest from the mean is, in the worst case, 12% off in leader load, 10% in write load and 8% in bytes. |
| `go test ./internal/control/placement -v -run Doubling` | 20 cases of 3 to 7 uneven ranges with 3% of noise and copies at 50 MiB/s, growing from 3 to 6 stores. The last move or split is after 22 to 56 s, with 18 to 36 ranges and every store within 15%. |
| `go test ./internal/control/placement -v -run 5000` | 5,004 stores in 417 cells, 17 of them empty and 42 with a dead store. Stops after 64 plans, with every cell within 10% of the mean. |
| `go test ./internal/control/placement -run '^$' -bench Plan` | One plan for 25,000 ranges on 12 stores takes 14 ms when balanced, and 240 ms with 3 new stores. |
| `go test ./internal/control/controller -run '^$' -bench MillionSpans` | A new controller decodes 1 million spans in 0.9 to 2.3 s, and answers nothing until then. |

## Long checks

All are from commit `a385d62`. [The journal](promise-check.md) has the seeds and the findings on earlier commits.

| Check | Size | Result |
| --- | --- | --- |
| Promises, two runs of `-duration 14m -load 3` | 4,298,184 operations, 290 faults | No finding |
| Simulation | Seeds 25,000,001 to 25,100,000, with 29.0 million successful operations | All pass |
| Mutants of the simulation and the package tests | 254 | All detected |

## On separate machines

`zephyr bench` offered `workloads/main.json` (`--key-scale 0.02 --rate 70000 --clients 16`) for 130 s to three stores with `--memory 256MiB`, each on its own virtual machine, on commit `3e1ec88`. All stores lost power together four times, which dropped their unsynced writes, and single stores twice. The checker found **no lost write and no stale read in 10.4 million operations**, and `zephyr verify` passed. [The journal](faults-on-machines.md) has a longer run of the first release, with partitions, pauses, clock steps and packet faults.
