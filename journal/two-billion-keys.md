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

Two findings are open:
- In three cells the controller revoked a live witness on a saturated machine, because it had not answered for 400 ms. Each rejoined within a second. But many changes of the ranges' witnesses then failed, and 84,000 operations timed out. The cause of those failures was not established.
- The controllers started 476 moves between cells in 7 minutes, and 355 ranges became 532. What that cost is unknown.
