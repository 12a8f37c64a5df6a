# The first release on many machines

The figures are from build `0d319ec`, and none of its runs had a violation. That build has no bound on failover and moves no keys away from a
slow cache. Both are [measured on 84 machines](#silent-and-slow-caches) only, so whether they remove the collapse and the lasting errors on 984 is unknown.

| Target | Result |
| --- | --- |
| 6 million operations/s on 600 cores, with 2 billion keys | **Missed**, and not attempted, because no rate meets the limits. With 60 million keys, 288 cores serve 978,000 without errors, 2.4 million with 0.05% errors and 3.2 million with 0.33%. |
| The fleet latency limits | **Missed** at every rate. The lowest get p99 is 20 ms against 15, and at that load the network alone takes 13 to 22 ms. |
| 80% of the rate per core of 12 machines, near 1,000 | **Missed**: 57% on 984 machines, comparing the highest goodputs. The 984 then fail 17% of the requests and the 12 none. |
| The loss of a zone loses no write and makes no read stale | Met. |
| Service recovers after it | On 12 machines in 1 s. **Missed** on 984, where 3 to 5% of the requests keep failing. |
| A hot prefix has 99% of 200,000 writes/s acknowledged from second 5, and others' p99 at most doubles | Met from the first second. |

## Method
- Nested virtual machines on shared hosts, 2 to 3 ms apart. Their traffic passes through a user-space tunnel on their own cores. Speeds vary between runs, and processors by up to a factor of 2.
- `workloads/main.json`, TLS, 3 replicas, [several generators](../benchmarks/README.md#several-generators). A generator checks the freshness only of the keys that it owns. Only the runs with faults read the written keys back.
- Default settings except `--memory`, and the caches' `--threads` and `--max-entries` (half of the keys).
- Both sizes have the same keys per store and the same number of clients, so equal load per cell is equal load per connection.
- Each row is one run of 8 s, within minutes of the preload. Runs share a cluster, so caches are not empty. Latency is that of the worst class. Goodput includes follow-up reads, so it can exceed the arrivals.

```sh
zephyr bench --endpoint CACHE:7400 --certs-dir certs --workload workloads/main.json --key-scale 3 \
  --skip-preload --rate 1680000 --clients 512 --limits fleet --ramp-up 5s --warmup 8s --duration 8s \
  --generator-count 32 --generator-index $INDEX --start-at $START --result result-$INDEX.json.gz
```

The merged results are in [journal/fleet-results](fleet-results). Their `sampled_servers` field is from each server's `/metrics` and `/proc`.

## 4-core machines
A cell is 3 store machines and 3 machines with a cache and a witness. Each store holds 5 million keys. The other machines generate load: 6 for one cell, and 32 for 12 cells. The two rows of 80,000 arrivals/s per cell with 512 clients are runs of 50 s.

| machines (server cores) | clients | arrivals/s | goodput | per core | get p50 / p99, ms | write p99, ms | errors | hit rate | messages, socket writes per op | process µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 (24) | 512 | 3,000 | 3,000 | 130 | 7 / 24 | 32 | 0 | 71% | 6.2, 6.0 | 982 |
| 12 (24) | 512 | 20,000 | 20,400 | 850 | 12 / 33 | 44 | 0 | 71% | 3.7, 3.2 | 216 |
| 12 (24) | 512 | 80,000 | 81,500 | 3,400 | 16 / 52 | 69 | 0 | 70% | 1.6, 1.1 | 61 |
| 12 (24) | 512 | 140,000 | 142,400 | 5,930 | 23 / 85 | 110 | 0 | 72% | 1.4, 0.8 | 43 |
| 12 (24) | 512 | 200,000 | 203,300 | 8,470 | 43 / 168 | 211 | 0 | 72% | 1.3, 0.5 | 33 |
| 12 (24) | 512 | 260,000 | 264,800 | 11,030 | 56 / 209 | 266 | 0 | 73% | 1.2, 0.4 | 26 |
| 12 (24) | 64 | 3,000 | 3,000 | 130 | 9 / 25 | 27 | 0 | 72% | 6.0, 5.7 | 927 |
| 12 (24) | 64 | 80,000 | 81,500 | 3,400 | 16 / 35 | 51 | 0 | 73% | 1.6, 0.7 | 60 |
| 12 (24) | 64 | 140,000 | 142,400 | 5,930 | 18 / 51 | 65 | 0 | 73% | 1.4, 0.4 | 38 |
| 12 (24) | 64 | 260,000 | 265,200 | 11,050 | 51 / 950 | 918 | 0.083% | 71% | 1.3, 0.1 | 26 |
| 12 (24) | 64 | 340,000 | 344,000 | 14,330 | 82 / 803 | 827 | 1% | 71% | 1.2, 0.1 | 21 |
| 104 (288) | 512 | 36,000 | 36,700 | 130 | 7 / 20 | 26 | 0 | 55% | 6.7, 6.4 | 972 |
| 104 (288) | 512 | 240,000 | 244,500 | 850 | 12 / 36 | 45 | 0 | 57% | 4.0, 3.5 | 214 |
| 104 (288) | 512 | 960,000 | 978,100 | 3,400 | 30 / 118 | 135 | 0 | 63% | 1.7, 1.1 | 58 |
| 104 (288) | 512 | 1,680,000 | 1,718,300 | 5,970 | 61 / 236 | 266 | 0.0027% | 63% | 1.4, 0.6 | 40 |
| 104 (288) | 512 | 2,400,000 | 2,446,800 | 8,500 | 91 / 475 | 463 | 0.046% | 63% | 1.3, 0.4 | 32 |
| 104 (288) | 512 | 3,120,000 | 3,239,000 | 11,250 | 158 / 1,114 | 1,098 | 0.33% | 64% | 1.3, 0.2 | 29 |
| 104 (288) | 64 | 960,000 | 977,900 | 3,400 | 24 / 93 | 160 | 0.0029% | 59% | 1.8, 0.8 | 63 |
| 104 (288) | 64 | 1,680,000 | 1,708,800 | 5,930 | 34 / 166 | 195 | 0.0004% | 60% | 1.5, 0.4 | 42 |

Messages and CPU per operation are the same at both sizes, but from 80,000 arrivals/s per cell on, the get p99 is 2 to 5 times as high on 104 machines. At 3.12 million arrivals/s the generators were 0.8 s behind their schedule at the p99, which is part of the latency. No higher rate was tried with 64 clients on 104 machines.

### The bottleneck
Packets limit these machines. A get needs two round trips in sequence. The table has the p99 of such a pair for a plain UDP echo, through one generator and two cache machines, during the runs with 512 clients.

| arrivals/s per cell | 3,000 | 20,000 | 80,000 | 140,000 | 200,000 | 260,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 12 machines: echo / get, ms | 13 / 24 | 15 / 33 | 17 / 52 | 32 / 85 | 49 / 168 | 103 / 209 |
| 104 machines | 22 / 20 | 41 / 36 | 90 / 118 | 89 / 236 | 117 / 475 | 117 / 1,114 |

At 960,000 arrivals/s the processes used 20% of the server cores, and the guest kernels reported 48%. The hosts, which also count their own work for a guest, reported 88% as the median of all machines, those of the 12 and the generators included. The five busiest were generators, at 99 to 100%.

| process | µs per op | shares of a profile, 5 s on three machines of that run |
| --- | --- | --- |
| Store | 28 | System calls 28%, scans 9%, apply 10%, Raft log 8%, point reads on the loop 5% |
| Cache | 24 | System calls 39%, replies from nodes 14%, client requests 7%, polling of operations 7% |
| Witness | 6 | System calls 47%, Go scheduler 12%, checks and announcements 8% |

### Hot prefix and restarts
104 machines under 720,000 arrivals/s from 512 clients for 56 s: 0 violations in 60 million operations, with 10.6 million keys read back. The get p99 was 94 to 123 ms before the first event. Eleven requests failed, all between seconds 42 and 52. [Each second](fleet-results/104x4-hot-prefix-and-restarts.csv):

| second | event | effect |
| --- | --- | --- |
| 5 to 25 | One range is offered 200,000 writes/s, to one prefix in each of three adjacent buckets | Every write is acknowledged, at a p99 of at most 283 ms. It is 14 ranges after 1 s, with 3 leader stores after 2 s, 9 after 6 s and 18 after 19 s. The others' get p99 is at most 170 ms. |
| 34 | A store that leads 6 ranges is killed, and restarts at 39 | Write p99 is 336 ms for one second. |
| 44 | A cache restarts | Get p99 is up to 238 ms for 4 s. |
| 50 | A witness restarts | No visible change in latency. |

## 1-core machines
A cell is 9 machines with one role each, and has 3 generators and 1 million keys. All runs have 492 clients. The 984 machines [scattered](../docs/runbooks/import.md) their ranges in 8 s and had preloaded 82 million keys 40 s later.

| machines (server cores) | arrivals/s | goodput | per core | get p50 / p99, ms | write p99, ms | errors | hit rate | messages, socket writes per op | process µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 (9) | 6,000 | 6,100 | 680 | 9 / 37 | 73 | 0 | 63% | 3.4, 3.1 | 280 |
| 12 (9) | 8,000 | 8,200 | 910 | 13 / 47 | 76 | 0 | 35% | 3.1, 2.8 | 200 |
| 12 (9) | 17,000 | 17,400 | 1,930 | 37 / 112 | 137 | 0 | 43% | 2.0, 1.6 | 92 |
| 12 (9) | 27,000 | 27,600 | 3,060 | 88 / 227 | 254 | 0 | 51% | 1.7, 1.1 | 58 |
| 12 (9) | 38,000 | 40,200 | 4,460 | 119 / 623 | 664 | 0 | 61% | 1.4, 0.8 | 41 |
| 984 (738) | 492,000 | 500,500 | 680 | 32 / 385 | 532 | 0.012% | 54% | 2.9, 2.5 | 242 |
| 984 (738) | 656,000 | 147,600 | 200 | 909 / 4,850 | 4,981 | 74% | 32% | 26.2, 2.9 | 558 |
| 984 (738) | 1,394,000 | 1,317,500 | 1,780 | 270 / 1,638 | 3,178 | 6.5% | 44% | 1.9, 1.0 | 93 |
| 984 (738) | 2,214,000 | 1,879,900 | 2,550 | 1,114 / 3,211 | 4,588 | 17% | 56% | 1.7, 0.5 | 57 |

- The 12 machines were not driven until they failed requests, so 57% is an upper bound. At the same 27,000 arrivals/s per cell, the 984 reach 83% of their goodput per core. No run on 984 machines was free of errors.
- The processes need no more CPU per operation on 984 machines, except in the run below. But a cache machine's tunnel has 246 peers instead of 3, and carries 8,400 packets per second at saturation instead of 15,000. The cache process gets 14% of its core.
- **The run of 656,000 arrivals/s collapsed.** It was the first after the preload, and opened 121,000 connections over links that had been idle, on which this network can delay the first packet by seconds. Clients then failed over to other cells, which multiplied the requests. The run of 1.39 million came next, and its caches still forwarded 400 requests per second each. [journal/fleet-overload.md](fleet-overload.md#many-silent-caches) has the counts.

### Loss of a zone
All processes of one of three zones were stopped with SIGSTOP and never resumed, which takes a store, a witness and a cache from every cell. The load was 40% and 44% of each cluster's highest goodput. The loss is at second 6 of 32, and each link has errors and p99 for every second.

| machines | arrivals/s | before | after | violations |
| --- | --- | --- | --- | --- |
| [12](fleet-results/12x1-zone-loss.csv) | 16,000 | No error, get p99 67 to 164 ms | No error. Write p99 is 967 ms for one second. Get p99 then stays at 81 to 299 ms. | 0 in 0.8 million operations, with 190,000 keys read back |
| [984](fleet-results/984x1-zone-loss.csv) | 820,000 | Up to 0.2% errors, get p99 541 to 770 ms | Errors peak at 6.7% after 2 s, and stay at 3 to 5% until the run ends. Get p99 is 1.1 to 1.4 s. | 0 in 36 million, with 4.7 million keys read back |

Neither cluster was within the latency limits before or after. On 984 machines, 16 of the 164 surviving caches caused 71% of the failed attempts, and 117 failed under 1% of theirs. The 16 had run out of CPU, with 16 loop iterations per second.

## Silent and slow caches
84 one-core machines in 7 cells, with 498 clients. Before is build `bb27f48`. After is the same with the client's [bounds on failover](../docs/api.md#routing-and-failover) and its
[response to a late cache](../docs/api.md#routing-and-failover), as in `f5889f0`. The builds alternated, and each run started with empty caches.

The counts are the caches' own, so a failed attempt may have succeeded on a retry. The generators' results of these runs were lost, and with them the latency, the hit rate and the checker's verdict.

| Fault | Arrivals/s | Measure | Before, each run | After, each run |
| --- | --- | --- | --- | --- |
| One cache per cell shares its core with 3 busy processes for 17 s | 168,000 | Failed attempts | 5.2%, 7.1% | 2.3%, 2.3%, 1.1% |
| | | The same in the last 6 s | 4.1%, 5.3% | 0.5%, 1.9%, 1.1% |
| Every cache is paused for 1.5 to 3 s, in a run of 14 s | 154,000 | Failed attempts | 1,393,000 | 889,000 |
| | | Forwarded attempts | 111,000 | 152,000 |
| | | Accepted connections | 4,900 | 8,300 |
| All caches are overloaded for 12 s | 294,000 | Failed attempts | 6.6% | 4.0% |

The loss of a zone was not measured with these changes. The loss of all caches of one cell is tested only in simulation. [journal/fleet-overload.md](fleet-overload.md#many-silent-caches) has the simulations and further runs.
