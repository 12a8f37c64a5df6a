# Two billion keys

The runs are of build `e462353`, with TLS, `workloads/main.json` at `--key-scale 100`, and default settings except `--memory` and the caches' `--max-entries`. None had a violation. The machines are
nested virtual machines whose traffic passes through a user-space tunnel on their own cores. Speeds vary between runs, and processors by up to a factor of 2. Each row is one run.
[fleet-results](fleet-results) has the merged results, with the timelines of some as CSV.

## 600 cores
25 cells of six 4-core machines, and 125 generators with 2,000 clients. Of 280 machines, the five that lost the most CPU to other guests in a test beforehand stayed unused. The import took 91 s.

| Arrivals/s | Seconds | Goodput | Errors | Get p50 / p99, ms | Write p99, ms | Echo p50 / p99 from generators; between caches | Process µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 12 | 102,000 | 0 | 3.9 / 23 | 38 | 1.8 / 9; 1.8 / 9 | 671 |
| 600,000 | 12 | 611,000 | 0 | 7.6 / 59 | 63 | 3.4 / 18; 4.9 / 20 | 170 |
| 1,500,000 | 12 | 1,527,000 | 0 | 22 / 96 | 122 | 7.4 / 30; 11 / 34 | 75 |
| 3,000,000 | 12 | 3,055,000 | 0 | 60 / 238 | 279 | 17 / 67; 28 / 80 | 40 |
| 6,000,000 | 60 | 6,063,000 | 0.74% | 133 / 532 | 590 | 25 / 107; 43 / 147 | 26 |
| 9,000,000 | 12 | 8,490,000 | 7.0% | 203 / 1,131 | 1,229 | 26 / 130; 47 / 209 | 20 |

The caches were empty 20 s before the 60 s began. Goodput includes follow-up reads. **Only the first row meets `loaded-fleet`, and none meets `fleet`.** A rehearsal on two cells had missed too,
with a get p99 of 430 and 479 ms at the same load per cell, and [another layout](fleet-hops.md#choice) had not helped.

### The bottleneck
At 6 million, the processes used 158 of the 600 cores: 12.3 µs per operation in the caches, 12.0 in the stores and 1.9 in the witnesses. An operation took 0.60 socket writes, 581 bytes into
the caches and 0.009 disk reads, with the data mostly in memory. A cache's guest was busy for 2.8 of its 4 cores, of which its processes had 1.1. Measured from outside, the median of all
machines, generators included, was at **97% of its CPU**. For the servers that would be 96 µs per operation, so about three quarters of it carry packets.

By its processes' CPU alone, this fleet would serve 23 million operations per second. The tunnel also gets slower with its number of peers. At about 40,000 socket writes per second, the echo between
caches took 28 ms here, and 8 ms at 48,000 in the rehearsal with eight generators.

### Faults
3.6 million arrivals/s, with 42.6 million written keys read back. [Each second](fleet-results/275x4-faults.csv):

| Second | Event | Effect |
| --- | --- | --- |
| 0 to 5 | None | No error. The get p99 is 254 to 319 ms. |
| 5 to 20 | One prefix gets 200,000 writes/s | 97% are acknowledged, which **misses** 99%. The others' get p99 is at most 459 ms. |
| 24 | A store is killed, and restarts at 29 | Up to 0.5% errors, for 3 s. |
| 33 | A cache is killed, and restarts at 35 | Up to 1.2% errors, for 7 s. |
| 42 | All processes of a zone are stopped | 19% errors in the next second, and then **2 to 7% until the run ends.** |

Most of the lasting errors are refusals by caches at their request limit. The survivors carry nine tenths of their load at 6 million, where they already shed.

Two findings led to changes in the controller, which have not run on machines:
- In three cells the controller revoked a live witness on a saturated machine, because it had not answered for 400 ms. Each rejoined within a second. But many changes of the ranges' witnesses then failed, and 84,000 operations timed out. The cause of those failures was not established.
- The controllers started 476 moves between cells in the 7 minutes of all runs, and 355 ranges became 532. What that cost is unknown.

## One-core machines
A cell is nine machines with one role each, and three generators. All runs have 492 clients. **Only 492 machines were available, not 1,000.** Their 41 cells imported the keys in 136 s, and a store held
49 million, about twice its memory. The one cell of 12 machines had 25 million. A cold start has the full rate at once, and the other rows a ramp.

| Machines | Arrivals/s | Per cell | Goodput | Errors | Get p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 12 | 50,000, the highest tried | 50,000 | 51,000 | 0 | 76 / 303 |
| 12, loss of a zone | 15,000 | 15,000 | 15,300 | 0 | 26 / 258 |
| 492, [cold start](fleet-results/492x1-cold1640k.csv) | 1,640,000 | 40,000 | 1,147,000 | 29%, and 19% after 40 s | 1,343 / 3,736 |
| 492, cold start | 820,000 | 20,000 | 733,000 | 13%, and 6% after 30 s | 262 / 3,015 |
| 492 | 1,200,000 | 29,300 | 1,171,000 | 3.7% | 279 / 1,720 |
| 492, [loss of a zone](fleet-results/492x1-zone.csv) | 820,000 | 20,000 | 595,000 | 2% before, and 26 to 43% from 2 s after it | 233 / 2,392 |

**Both targets are missed:** no run was free of errors, and they outlasted the loss of a zone. The 5.4 million written keys were read back correctly. The first release lost its zone at half this load per cell, with a fiftieth of the keys per store.

Nearly all refusals were at the caches' request limit. A cache process got 0.15 to 0.19 of its core, because the tunnel has a higher priority, and a get spent over 200 ms in it on average.
After a ramp, 1.2 million arrivals/s had fewer errors than 820,000 had 30 s after a cold start. So **an overload still outlasts its cause here,** although the [simulation](fleet-simulation.md) recovers.
Its single core serves packets and the loop in order of arrival, so it lacks that starvation. Giving packets priority in the model is the next step.

## The floor under the store limit
In the rehearsal, caches shed reads at their limit for stores that were mostly idle. So build `e462353` raised the lowest limit with the path's latency, to a cost of 128,000 per second. In a test with
stores that pause often, it then shed no read instead of 29%. **That was a wrong guess, and [for the second time](fleet-overload.md#tried-against-that-and-dropped).**

The 492 machines ran four more times for 14 s, with the zone still down and the caches restarted before each. The order was without, with, with and without the floor.

| Arrivals/s | With the floor: errors, get p99, mean time in a cache | Without it |
| --- | --- | --- |
| 820,000 | 58%, 3,179 ms, 468 ms | 11%, 975 ms, 63 ms |
| 410,000 | 6.1%, 1,688 ms, 108 ms | 1.9%, 680 ms, 38 ms |

Those refusals keep a starved cache from admitting more than it can finish. The floor is removed. **All runs in the sections above had it,** and none was repeated. Its effect on the 4-core machines is unknown.
