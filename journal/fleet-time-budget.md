# Where the time goes at the full size

`main` with 2 billion keys, 2 million accounts and 2,000 clients behind 106 proxies. The servers are 25 cells of six machines with four cores: three with a store, and three with a cache and a witness. The generators have eight cores each. All are nested virtual machines on shared hosts, whose packets pass through a tunnel of one thread on their own cores. [`benchmarks/fleet`](../benchmarks/README.md#several-machines) measured everything but the CPU from outside. Each figure is from one run, and no run had a violation.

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
