# Failure behaviour of the first release

These measurements describe the first release, which stored its data in Pebble and used etcd/raft, and the builds that led to it.
[docs/performance.md](../docs/performance.md) describes the current product. *The machine of the main runs* is a 32-core AMD EPYC guest
with the highest CPU weight on a shared host, and *host wait* is how long its CPUs together waited for the host's.

Measured on real processes: 3 stores, 3 witnesses and 2 caches, with TLS. Unless a section says otherwise, they ran on the machine of the main runs,
and each figure is from one run. Every answer was checked, and no run had a violation.

*Steal* is the share of the busy time in which a machine waited for its host's CPUs. At 10% or more, the 5 ms limit on gets is missed without any fault.

## Leader failover

```sh
zephyr bench --local --workload workloads/warm-failover.json [--server-cpus 0-15 --no-load-splits]
```

The load is 130,000 arrivals/s, of which 100,000 go to 50,000 cached keys in one range. No request failed.

| Fault | Write p99 of that second on `c91b3aa`, s | Slowest write on `3588681`, s | Target, s | Entries that stayed warm on `3588681` |
| --- | --- | --- | --- | --- |
| kill | 0.02 | 0.27 | 1 | 99.7% |
| pause | 0.84 | 0.90 | 2 | 99.3% |
| isolate | 0.79 | 1.10 | 2 | 98.9% |

- On `c91b3aa` the get p99 was 2 to 4 ms in every second but that of a split, and each fault caused at most about 200 misses. A get of a key with a write in flight waits for the new leader.
- `3588681` ran on an idle 8-core machine. Its warm share is a lower bound, against a target of 95%: it counts every miss in the 5 s after the
  fault, in which each key is read about 10 times.
- In three more runs with 26 to 34% steal, the slowest write took 1.18 s, and at least 97.8% stayed warm.

## A store dies and returns

```sh
zephyr bench --local --workload kill.json --skip-read-back --server-cpus 0-11 \
  --rate 231000 --ramp-up 10s --warmup 20s --duration 32s
```

`kill.json` is `main.json` with the fault `{"at_s": 5, "action": "kill", "target": "leader:web", "for_s": 10}`. The rate is 70% of 330,000. The figures are each
second's p99 of the worst class, in three runs of `4df3ef0` with a host wait of 4, 1 and 17 s. No request failed.

| Second | 0 to 4 | 5, killed | 6 | 7 to 14 | 15, restarted, to 20 | 21 | 22 to 31 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Get p99, ms | 3 to 4 | 4, 6, 6 | 14, 6, 16 | 3 to 5 | 3 to 8 | 14, 12, 91 | 3 to 5 |
| Write p99, ms | 12 to 22 | 128, 154, 193 | 16, 18, 19 | 12 to 20 | 13 to 30 | 55, 41, 141 | 12 to 21 |

The cause of the slow second, 6 s after the restart, is not established.

- The store reads no more of its data than the lists of its files, replays its log since the last flush, and receives the missing log from its peers.

## Restarts at 500,000 reads/s

```sh
zephyr bench --local --workload workloads/fall-through.json --server-cpus 0-15                      # A
zephyr bench --local --workload workloads/fall-through-all.json --server-cpus 0-15 --key-scale 0.5  # B
```

Run C is B with the stores confined to 2 CPUs: once the load starts, `taskset -a -p -c 10-11` moves them.
With `--cache-entries -1` those stores serve 440,000 operations/s, which is their capacity. All runs offer 520,000
arrivals/s. Nodes stay down for 3 s in A, and 2 s in B and C. There was no election in any run, and no attempt took longer than 0.93 s.
The Go client ends an attempt after 0.9 s, or [after 4 s](../docs/api.md#routing-and-failover) if an earlier one timed out without retry budget.

A and B ran on `c91b3aa`, where the get p99 of most seconds was 3 to 4 ms. C ran on `7fb01de` and 24 CPUs of a busy host, where it was 15 to 72 ms.

| Restarted | Run | Failed requests | Effect |
| --- | --- | --- | --- |
| One witness | A, B, C | 0 | No fall-through: the hit rate does not fall. |
| One cache | A, B, C | 0 | In A and B the get p99 stays at most 5 ms. |
| All witnesses | A, B | 0 | The get p99 is 5 to 9 ms while they are down, 61 and 32 ms in the second of their restart, and 3 ms in the next. |
| | C | 207,000 | The worst second serves 378,000, or 86% of the capacity. Errors end 1 s after the restart, except for 3. |
| All caches | B | 550,000, nearly all dropped by the generator | Calls wait for up to 2.7 s. The get p99 is 3 ms in the second after the restart. |
| | C | 1,004,000 | Their first second serves 358,000, or 81% of the capacity. Errors end after 4 s. |

Without witnesses no write commits, and every read goes to a leader. Without caches nothing is served.

## Three times the capacity

```sh
zephyr bench --local --workload workloads/overload.json --server-cpus 0-3 --rate-scale 1.7
```

The mix is that of `main.json`, on 1 million keys. The build was `7fb01de`, on 24 CPUs of a busy host with 12% steal. Four cores start to shed at about 150,000 arrivals/s.

| Arrivals/s | For | Goodput | Range by second |
| --- | --- | --- | --- |
| 153,000 | 8 s | 143,000 | 102,000 to 162,000 |
| 204,000 | 8 s | 156,000 | 125,000 to 187,000 |
| 459,000 | 60 s | 156,000 | 112,000 to 200,000 |
| 51,000, from 1 s later | 7 s | 52,100, with no error | 50,000 to 55,000 |

- The mean goodput equals the peak, against a target of 90% of it. The six 10 s means are 151,000 to 163,000.
- There was no election, and each class had 32 to 35% of its gets answered.
- All nodes together ended with 8.4 GB resident.
- Two cores of an idle 8-core machine (`3588681`, 8% steal) served 90,000 of 96,000 arrivals/s, and 103,000 of 216,000, with 3 elections.
