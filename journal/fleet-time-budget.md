# Where the time goes at the full size

`main` with 2 billion keys, 2 million accounts and 2,000 clients behind 106 proxies. The servers are 150 machines with four cores. In the first two runs they formed 25 cells of six with separate caches: three with a store, and three with a cache and a witness. The generators have eight cores each. All are nested virtual machines on shared hosts, whose packets pass through a tunnel of one thread on their own cores. [`benchmarks/fleet`](../benchmarks/README.md#several-machines) measured everything but the CPU from outside. Each figure is from one run, and no run had a violation.

## Fourth run

The 150 machines formed 25 cells of six in the default layout: each has a store with its cache and a witness, and every store has five position holders. The build is 78d28ae0. **The limit on errors is met, and that on latency is missed:** 6 million arrivals per second for 60 s had 0.0029% errors and a get p99 of 225 ms, against 0.01% and 150 ms. No class had over 0.003%. The hit rate was 42%, within the caches' first two minutes.

The hosts took 10% of the servers' time and up to 45%, and 12% of the generators' and up to 64%. The generators had five loops each, and weights from the steal of a first run of 10 s. The weights were set again after the run of 60 s. Only that first run was checked against an untouched preload.

| | Result | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Goodput | [6.11 million per second](fleet-results/256x4-fourth-main.json), the highest rate offered | 60 million | 600 cores at the estimated floor of 10 µs per operation |
| | | 13.5 million | The 540 cores that the hosts left, at that floor plus the tunnel's 30 µs |
| | | 9.2 million | Those cores at the 59 µs that Zephyr and the tunnel took, spread evenly. Both figures fall as the load rises. |
| Get p50 | 34 ms | 12 ms | Two round trips of the echo in the same run |
| Get p99 | 225 ms | 48 ms | The p99 of one such round trip |

| Phase | Half of the machines | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Start, s | 14.7 | 14.8 | 14.9 | No tail. All were idle until every cache was listed. |
| Import, s | 51 | 60 | 77 | A slower machine, with steal of 40% against 6%, and two of its cell that waited for it. |
| Connect, s | 3.1 | 4.7 | 6.2 | 10% of their time in the kernel against 5%, probably for the generator's first touch of its heap. |
| Run: a generator's get p99, ms | 94 | 295 | 934 | Slower machines: steal of 17 to 64%, against 11%. |
| Run: a cache's get p99, ms | 32 | 61 | 118 | Slower machines: steal of 34 to 45%, against 8%. They got about half of the mean load. |
| Run: a cache's put p99, ms | 86 | 150 | 335 | Slower machines, or in a cell with one: steal of 19 to 39%. |
| Run: a store's fsync p99, ms | 11 | 24 | 42 | Slower machines: steal of 34 to 45%. |
| Read-back of 64.5 million keys, s | 7.1 | 8.1 | 15.5 | Slower machines: steal of 31 to 58%, against 7%. |

| Share of the time, up to 90% | Computing | System calls | Tunnel and network stack | Waiting for the disk | Steal | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Import: server | 20% | 15% | 22% | 1% | 6% | 37% |
| Run: server | 17% | 13% | 32% | 1% | 8% | 29% |
| Run: generator and proxy | 27% | 14% | 17% | 0% | 11% | 31% |
| Read-back: generator | 13% | 5% | 14% | 0% | 7% | 61% |

The servers' processes took 29 µs per operation, a generator 29 and a proxy 27. A server sent 25,100 packets per second and received 22,000, and a generator 12,100 and 16,200.

| Mean ms behind the proxy | Waiting to be sent | Failed attempts | Network and held replies | In the cache, for hits | In the cache, for stores |
| --- | --- | --- | --- | --- | --- |
| Typical get | 6 | 0 | 12 | 4 | 5 |
| Slowest 1% of gets | 39 | 3 | 97 | 8 | 13 |
| Typical write | 7 | 0 | 13 | | 27 |
| Slowest 1% of writes | 33 | 9 | 77 | | 93 |
| Typical page | 7 | 0 | 12 | | 19 |
| Slowest 1% of pages | 35 | 6 | 82 | | 77 |

These leave out failed calls, and the wait between a client and its proxy. The network's column includes the queues of the proxy's own machine.

### The other runs of the fourth cluster

They are in the order in which they ran, with the run of 60 s after the first. All went through proxies.

| Arrivals/s | Seconds | Goodput | Errors | Get p50 / p99, ms | Echo p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| [6,000,000, cold caches and no weights](fleet-results/256x4-fourth-cold.json) | 10 | 6,119,000 | 0.012%, all of four generators | 37 / 283 | 7 / 52 |
| [3,800,000, with a hot prefix from second 6](fleet-results/256x4-fourth-hot.json) | 26 | 3,802,000 | 12% of that account's from its second 5 on, and 283 calls of others | 31 / 262 | 7 / 71 |
| [The same with another account](fleet-results/256x4-fourth-hot2.json) | 26 | 3,789,000 | 17%, and 20,444 calls of others | 30 / 252 | 6 / 59 |
| [3,600,000, with faults](fleet-results/256x4-fourth-faults.json) | 45 | 3,667,000 | 0.0086% | 27 / 170 | 6 / 50 |

**The hot prefix misses its target,** with 88 and 83% served against 99%. Both floods were meant for different cells, and both landed in the last one. In the first, a machine without a replica lost 38% to its host, so the three flooded caches kept a quarter of the puts. In the second, one replica's machine lost 36%, and the range changed its leader. The others' get p99 in the median second rose from 195 to 276 ms and from 173 to 283, over all cells. All 20,444 errors were those of generators on busy hosts. [The bug's entry](bugs/ascending-keys-stay-in-one-range.md) has the changes and the runs on two cells.

**The zone's loss cost 333 errors,** 2 to 3 s after it began. It was a partition of at least 10 s, and the worst second had a write p99 of 1.1 s. One store was killed for good and declared dead after 30 s, and another was killed for 6 s. Neither cost an error. The other errors were not injected: 10,800 were refusals of one generator with 45% steal, and most of the rest were in a cell where one machine lost 62 to 86% to its host for 10 s. That store still answered heartbeats, and writes of its cell took up to 5 s until ranges had moved off it. A later test on one machine showed [why its leaders were not handed off sooner](bugs/starved-store-keeps-its-ranges.md).

Controllers suspected only the stores that were killed or cut off. They moved 173 ranges for load in six minutes, 161 of them within a cell, and 32 in the run of 60 s.

### What stands in the way in cells of six

1. **Front ends on busy hosts.** The 52 generators whose hosts never took a quarter of any 3 s had no error and a get p99 of 93 ms, with 55% of the load. The other 54 had 328 ms and all errors. That division was made after the run, and is no result against the target. The slowest 1% of gets spend 21 ms in a cache and 136 ms before and behind it. At 60% of the rate the p99 was still 170 to 262 ms, so less CPU per call in the servers is unlikely to help. A load balancer that follows latency could, and weights from an earlier run do not follow a host that changes within seconds.
2. **The tunnel.** It takes 1.2 cores of a server at both rates, because the packet budget fills it. A cell of six sends 60% more packets per machine than the third run's cells of three, since each store has five peers and six witnesses. [Fewer packets](fleet-runs.md#run-19-the-candidates-switched-at-random) freed CPU and did not lower the p99.
3. **A store that its host nearly stops.** See the run with faults.

## Third run

The same number of machines formed 50 cells of three in the default layout: each has a store with its cache, and a witness. The build is f540e068. **The limit on errors is met, and that on latency is missed:** 6 million arrivals per second for 60 s had 0.0051% errors and a get p99 of 231 ms, against 0.01% and 150 ms. The class `logs` alone had 0.017%.

The hosts took 8% of the servers' time, against 17% in the second run, and up to 64%. So the two runs do not tell how much of the gain is the layout's, the build's or the hosts'. The generators had weights from the steal of a first run of 15 s: six had a tenth of the mean rate, 15 more had less than the mean, and the most was under 1.2 times the mean. Only that first run was checked against an untouched preload. The caches had room for 990 million entries.

| | Result | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Goodput | [6.11 million per second](fleet-results/256x4-third-main.json), and 6.7 million in the highest run | 60 million | 600 cores at the estimated floor of 10 µs per operation |
| | | 14.5 million | The 552 cores that the hosts left, at that floor plus the tunnel's 28 µs |
| | | 9.2 million | Those cores at the 60 µs that Zephyr and the tunnel took, spread evenly. Both figures fall as the load rises. |
| Get p50 | 38 ms | 14 ms | Two round trips of the echo in the same run |
| Get p99 | 231 ms | 61 ms | The p99 of one such round trip |

| Phase | Half of the machines | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Start, s | 3.1 | 3.1 | 3.6 | Slower machines: steal of 47 to 50%, against 3%. |
| Import, s | 46 | 52 | 81 | Slower machines: steal of 37 and 45%, against 4%. |
| Connect, s | 6.9 | 8.3 | 9.5 | 11% of their time in the kernel against 7%, probably for the generator's first touch of its heap. |
| Run: a generator's get p99, ms | 97 | 238 | 1,098 | Slower machines: steal of 32 to 36%, against 7%. |
| Run: a cache's get p99, ms | 30 | 61 | 175 | Slower machines: steal of 35 to 64%, against 6%. They got 12 to 56% of the mean load. |
| Run: a cache's put p99, ms | 61 | 119 | 638 | More work: the last three are one cell's, which had hot accounts and a machine with 38% steal. |
| Run: a store's fsync p99, ms | 10 | 19 | 94 | Slower machines: steal of 35 to 64%. |
| Read-back of 58.3 million keys, s | 7.1 | 7.7 | 12.3 | Slower machines: steal of 27 to 52%, against 3%. |

| Share of the time, up to 90% | Computing | System calls | Tunnel and network stack | Waiting for the disk | Steal | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Import: server | 25% | 20% | 17% | 0% | 4% | 34% |
| Run: server | 19% | 14% | 30% | 1% | 6% | 30% |
| Run: generator and proxy | 32% | 16% | 18% | 0% | 7% | 27% |
| Read-back: generator | 15% | 6% | 15% | 0% | 3% | 60% |

Measured from outside over the last half minute of the run, the median of all 256 machines was 91% busy, and the five busiest, all servers, 98 to 99%. That includes the host's own work for a machine. The servers' processes took 32 µs per operation, a generator 35 and a proxy 29. A server sent 15,800 packets per second and received 13,500, and a generator 10,600 and 13,300.

| Mean ms behind the proxy | Waiting to be sent | Failed attempts | Network and held replies | In the cache, for hits | In the cache, for stores |
| --- | --- | --- | --- | --- | --- |
| Typical get | 7 | 0 | 14 | 4 | 5 |
| Slowest 1% of gets | 43 | 5 | 119 | 8 | 12 |
| Typical write | 7 | 0 | 13 | | 20 |
| Slowest 1% of writes | 53 | 16 | 102 | | 90 |
| Typical page | 9 | 0 | 14 | | 16 |
| Slowest 1% of pages | 44 | 6 | 107 | | 58 |

These leave out failed calls, and the wait between a client and its proxy. The network's column includes the queues of the proxy's own machine.

### The other runs of that cluster

They are in the order in which they ran, with the run of 60 s after the first. The weights were set again after that run.

| Arrivals/s | Clients | Seconds | Goodput | Errors | Get p50 / p99, ms | Echo p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| [6,000,000, cold caches and no weights](fleet-results/256x4-third-cold.json) | Proxies | 8 | 6,103,000 | 0.20%, nearly all of one generator with 60% steal | 44 / 672 | 8 / 106 |
| [4,800,000](fleet-results/256x4-third-r48.json) | Proxies | 15 | 4,887,000 | 0 | 33 / 114 | 7 / 41 |
| [3,600,000, with faults](fleet-results/256x4-third-faults.json) | Proxies | 42 | 3,667,000 | 0 | 30 / 123 | 6 / 38 |
| [3,800,000, with a hot prefix](fleet-results/256x4-third-hot.json) | Proxies | 17 | 3,719,000 | 66% of that account's, and none of the others' | 31 / 139 | 7 / 40 |
| [3,600,000](fleet-results/256x4-third-r36.json) | Proxies | 15 | 3,664,000 | 0 | 29 / 95 | 6 / 35 |
| [1,500,000](fleet-results/256x4-third-direct15.json) | Direct | 10 | 1,528,000 | 0 | 21 / 121 | 8 / 56 |
| [About 6,600,000](fleet-results/256x4-third-push8.json) | 87 proxies | 10 | 6,705,000 | 0.0043% | 45 / 213 | 6 / 105 |
| [3,000,000](fleet-results/256x4-third-direct3.json) | Direct | 10 | 3,056,000 | 0 | 74 / 348 | 28 / 145 |

The last but one was meant to offer 8 million. Its script gave the generators 9 s to connect, and 19 were too late. So the capacity was not reached. No run met `loaded-fleet`, whose get p99 is 50 ms.

**The faults cost no error.** A process with a store and its cache was killed for 5 s, another was restarted, and a zone was cut off for 12 s. The worst second had a get p99 of 246 ms and a write p99 of 786, and the slowest call took 1.5 s. 24.8 million keys were read back. Controllers suspected only the nodes that were killed or cut off, and declared none dead.

Controllers moved 78 ranges for load in six minutes, against 250 in the second run. Six moved in the run of 60 s, nine in the run with faults, and none while the zone was cut off. At 60% of the rate none should have been needed.

### What stands in the way now

It is still the tail, and it has moved to the front ends. The median generator had a get p99 of 97 ms, and the median cache 30.

1. **Front ends on busy hosts.** The three slowest lost 32 to 36% and had a p99 of 463 to 1,098 ms. One of them had two thirds of all errors, in three seconds at the end. A weight from one earlier run does not follow a host that changes within a minute, as a load balancer would. A generator, its proxy and its tunnel take 88 µs per call, of which the proxy has 29. At 4.8 million the p99 was 114 ms.
2. **The tunnel.** It takes 1.2 cores of a server and 1.4 of a generator at every rate from 3.6 million on, because both packet budgets fill it. So a typical get waits 21 ms for packets where the echo takes 7, and the p50 is 29 ms at 3.6 million and 38 at 6. Fewer peers per sender would need a relay, which [has lost before](fleet-routing.md#direct-routing-against-an-ingress-cache).
3. **A busy cell with a slow machine.** The other third of the errors were writes of the class `logs`, within 3 s. Its cell served 129,000 calls per second with 19,000 writes, nearly all on two machines, and was moving four ranges away. Whether the copies caused the refusals or only came too late is unknown.
4. **The hot prefix is worse in this layout.** It got 67,000 of 200,000 ascending keys per second, where a cell of six machines had served 93%. Such keys stay in one cell, and three machines now carry the packets of its caches and of its log. Their tunnels took 1.4 to 1.6 cores, and their send intervals were 52 to 128 ms. The range moved once, to a cell that was no larger.

## Second run

It has [the changes for slow hosts](slow-hosts.md). **The target is missed:** 6 million operations per second for 60 s, with under 0.01% errors and a get p99 of at most 150 ms.

Six generators were ready after the start of the first run and left, so the run of 60 s had 100 generators, about 1,890 clients and 5.66 million arrivals per second. For the same reason the generators got no weights. Only the first run was checked against an untouched preload; the later ones check a key that an earlier run may have written from its first write on.

| | Result | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Goodput | [5.75 million per second](fleet-results/256x4-second-main.json) with 0.27% errors; at most 8.2 million | 60 million | 600 cores at the estimated floor of 10 µs per operation |
| | | 19 million | The 498 cores that the hosts left, at that floor plus the tunnel's 16 µs at the highest load |
| | | 12 million | Those cores at the 40 µs that Zephyr and the tunnel took at the highest load, spread evenly |
| Get p50 | 51 ms | 12 ms | Two round trips of the echo in the same run |
| Get p99 | 705 ms | 61 ms | The p99 of one such round trip |

| Phase | Half of the machines | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Start, s | 12.3 | 12.4 | 12.6 | No tail. All were idle until every cache was listed. |
| Import, s | 79 | 133 | 207 | Slower machines: steal of 35 and 55%, against 9%. The third was idle for 69% of its time. |
| Connect, s | 5.4 | 7.3 | 8.4 | 10% of their time in the kernel against 6%, probably for the generator's first touch of its heap. |
| Run: a generator's get p99, ms | 393 | 541 | 2,687 | Slower machines: steal of 55 to 57%, against 14%. |
| Run: a cache's get p99, ms | 102 | 439 | 893 | Waiting for others: the last three are one cell's, which had a store with a slow disk and one with 55% steal. |
| Run: a store's fsync p99, ms | 13 | 66 | 374 | Those two stores. |
| Read-back of 24.6 million keys, s | 4.9 | 5.4 | 9.7 | Slower machines: steal of 59 to 67%, against 11%. |

All machines end a run at the same time, so its rows rank their latency instead.

| Share of the time, up to 90% | Computing | System calls | Tunnel and network stack | Waiting for the disk | Steal | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Import: importer | 12% | 3% | 7% | 0% | 9% | 68% |
| Import: store | 7% | 10% | 12% | 1% | 13% | 57% |
| Run: cache and witness | 17% | 10% | 28% | 0% | 17% | 28% |
| Run: store | 18% | 8% | 17% | 2% | 15% | 41% |
| Run: generator and proxy | 31% | 15% | 9% | 0% | 14% | 32% |
| Read-back: generator | 9% | 5% | 10% | 0% | 11% | 65% |

Measured from outside over the last half minute of the run, the median machine was 70% busy, and the five busiest, all caches, 94 to 97%. The processes took 11.9 µs per operation in the caches, 13.0 in the stores and 2.3 in the witnesses, and a proxy 29. A cache's tunnel had a whole core, which is all that it can use.

| Mean ms behind the proxy | Waiting to be sent | Failed attempts | Network and held replies | In the cache, for hits | In the cache, for stores |
| --- | --- | --- | --- | --- | --- |
| Typical get | 8 | 0 | 19 | 6 | 12 |
| Slowest 1% of gets | 222 | 289 | 55 | 11 | 199 |
| Typical write | 9 | 0 | 22 | | 37 |
| Slowest 1% of writes | 208 | 147 | 65 | | 304 |
| Typical page | 8 | 0 | 20 | | 38 |
| Slowest 1% of pages | 280 | 149 | 64 | | 262 |

These leave out failed calls, and the wait between a client and its proxy.

### The other runs

| Arrivals/s | Clients | Seconds | Goodput | Errors | Get p50 / p99, ms | Echo p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| [5,660,000, cold caches](fleet-results/256x4-second-cold.json) | 100 proxies | 12 | 5,742,000 | 0.40% | 56 / 950 | 6 / 58 |
| [3,600,000, with faults](fleet-results/256x4-second-faults.json) | Proxies | 42 | 3,660,000 | 0.19% | 43 / 516 | 6 / 72 |
| [3,800,000, with a hot prefix](fleet-results/256x4-second-hot.json) | Proxies | 17 | 3,829,000 | 0.38% | 42 / 397 | 6 / 61 |
| [7,150,000](fleet-results/256x4-second-push7.json) | 101 proxies | 10 | 7,048,000 | 2.8% | 82 / 1,835 | 6 / 58 |
| [8,580,000](fleet-results/256x4-second-push9.json) | 101 proxies | 10 | 8,166,000 | 5.8% | 139 / 2,687 | 6 / 62 |
| 8,490,000 | 75 proxies | 8 | 7,947,000 | 8.8% | 141 / 3,080 | 6 / 71 |
| [3,000,000](fleet-results/256x4-second-direct3.json) | Direct | 10 | 3,056,000 | 0.002% | 123 / 483 | 12 / 141 |
| [4,500,000](fleet-results/256x4-second-direct4.json) | Direct | 10 | 4,499,000 | 1.4% | 170 / 1,409 | 12 / 177 |

No rate of direct clients was free of errors. The faults **miss** their target too. The seconds after the store's kill had under 100 errors, those after its return 18,000, and those after the cache's restart none. The zone's partition of 12 s had up to 24,000 per second, until 4 s after its end. Most refusals came from one cell, whose two remaining stores lost 35 and 53% to their hosts. The hot account had 7% of its writes refused, and the others 0.07% of their calls.

No store was declared dead. Controllers moved 250 ranges for load in six minutes, about 30 of them in the run of 60 s. The first run had 480 in three and a half. But some went to the slowest cell and came back.

### What stands in the way

The median machine has a quarter to two fifths of its time to spare, and the errors are those of the last ones.

1. **Front ends without CPU.** Two generators with 55% steal had 58% of the errors, because an open loop keeps their share. No server can help them. `balance` is meant to, and has not run at this size. A generator that is late now joins the run.
2. **A cell with two slow stores of three.** One had 94% of the servers' refusals: its third store served 83,000 reads per second, and no copy fits around it. It still took ranges, which a cell with a store that is unfit to lead now refuses. That has not run on machines. It gave up only two small ranges in that minute. Refused reads do not count as saturation, and a slow disk does not lower a store's capacity. Cells of six or more stores could move replicas instead.
3. **The tunnel.** The packet budget keeps it saturated at any rate, so a typical get waits 27 ms for packets where the echo takes 6. With [20 machines](fleet-runs.md#run-14-colocated-caches-on-busy-hosts) and the same load per core, colocated caches met `loaded-fleet`. At the full size they would double each proxy's peers, which is unmeasured.
4. **Hedged fetches.** Caches hedged 17 million in that minute, about a tenth of their misses.

## First run

**The run of 60 s at 6 million operations per second did not take place,** because the import of one cell outlasted the script's wait. So the table is that of 3.6 million with a store's kill, a cache's restart and a zone's partition, which came first and had cold caches.

| Arrivals/s | Clients | Seconds | Goodput | Errors | Get p50 / p99, ms | Echo p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| [3,600,000, with faults](fleet-results/256x4-first-faults.json) | Proxies | 42 | 3,664,000 | 0.10% | 63 / 549 | 7 / 70 |
| [3,800,000, with a hot prefix](fleet-results/256x4-first-hot.json) | Proxies | 17 | 3,808,000 | 0.9% | 55 / 754 | 7 / 60 |
| [9,000,000](fleet-results/256x4-first-push9.json) | Proxies | 10 | 7,651,000 | 12% | 252 / 4,391 | 6 / 69 |
| 12,000,000, from 104 generators | Proxies | 8 | 8,351,000 | 22% | 1,229 / 4,915 | 6 / 66 |
| [3,000,000](fleet-results/256x4-first-direct3.json) | Direct | 10 | 3,061,000 | 0.004% | 131 / 696 | 13 / 152 |
| 6,000,000 | Direct | 10 | 5,496,000 | 9% | 295 / 2,621 | 16 / 171 |

| Phase | Half of the machines | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Start, s | 2.2 | 2.5 | 2.8 | No tail. |
| Import, s | 134 | 257 | 397 | One machine generated each cell's keys. The hosts of the last three took 31 to 46% of its time, and 10% of the others'. |
| Connect, s | 2.7 | 3.4 | 4.9 | Steal of 23 to 27%, against 6%. |
| A generator's get p99, ms | 434 | 614 | 1,196 | Steal of 44 to 58%, against 23%. |
| A cache's get p99, ms | 123 | 336 | 935 | The last two waited for the stores of one cell, whose hosts took 15 to 57%. |
| Read-back of 24.6 million keys, s | 10.2 | 10.9 | 12.1 | Steal of 57%, against 15%. |

| Share of the machines' time | Computing | System calls | Tunnel and network stack | Waiting for the disk | Steal | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Cache and witness | 13% | 9% | 25% | 0% | 19% | 34% |
| Store | 13% | 7% | 15% | 1% | 14% | 50% |
| Generator and proxy | 22% | 15% | 6% | 0% | 25% | 32% |

| Mean ms behind the proxy | Waiting to be sent | Failed attempts | Network and held replies | In the cache |
| --- | --- | --- | --- | --- |
| Typical get | 9 | 0 | 26 | 20 |
| Slowest 1% of gets | 297 | 145 | 69 | 161 |
| Typical write | 9 | 0 | 27 | 36 |
| Slowest 1% of writes | 170 | 605 | 54 | 371 |

It is the tail. One cell of 25 had over 90% of the refusals for stores, and [placement sent it more load](slow-hosts.md). With the hot prefix, its caches had a p99 of 1 s, and the median cache 77 ms. The other slow calls waited for the send interval of caches on busy hosts.
