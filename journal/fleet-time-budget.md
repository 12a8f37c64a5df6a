# Where the time goes at the full size

`main` with 2 billion keys, 2 million accounts and 2,000 clients behind 106 proxies. The servers are 25 cells of six machines with four cores: three with a store, and three with a cache and a witness. The generators have eight cores each. All are nested virtual machines on shared hosts, whose packets pass through a tunnel of one thread on their own cores. [`benchmarks/fleet`](../benchmarks/README.md#several-machines) measured everything but the CPU from outside. Each figure is from one run, and no run had a violation.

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

## Second run
