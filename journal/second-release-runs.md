# The last runs of the second release

[The performance page](../docs/performance.md) has the figures, and [new-engine-runs.md](new-engine-runs.md) those that they replaced.
Each row below had a 32-core guest of its own, on an AMD EPYC of family 25.

| Commit | Runs | Steal |
| --- | --- | --- |
| `306c473` | The trials of 10 s, in memory and beyond it | At most 0.5% |
| `a587da4` | Seed 1, the comparison with `29de412`, and the failure plot | 4.5% with seed 1, then at most 0.6% |
| `fd32584` | Seeds 2 and 3, many ranges, caching off, backups, and the repeated store faults | 31 to 49% |

The other failure runs are from `20dbb89`. The in-memory witness and cache rows, the flood of 200,000 ascending keys and the wait of 3.2 s are from `4df13b8`, with loop timing compiled in.
The trials, seed 1 and the failure plot started from a copy of one imported directory.

## The score over 300 s is not established

With seed 1 at 355,000 arrivals/s, the median second's get p99 in each 20 s was 10.2, 7.8, 5.3, 5.1, 4.7, 4.5, 4.3, 4.2, 5.3, 5.3, 4.7, 5.2, 4.6, 4.1 and 3.8 ms.
Steal was recorded only for the whole run, so the slow start may be the host's or the stores'.

**A mistake in the method:** both remaining seeds ran on one guest, and the script did not stop when steal was high. One overloaded host thus spoiled both.

## Open

A leader that was paused at 355,000 arrivals/s delayed a get without a write in flight by 491 ms, and 29 requests were shed. At 210,000 with three caches, that get took 30 ms. The cause was not investigated.

## An earlier run with backups

Under 150,000 arrivals/s on 8 cores, a first backup took 13 to 18 s. In three runs, the median second's get p99 was 7.5 to 10.4 ms during backups and 5.8 to 10.9 ms between them. Other jobs overloaded the machine, so the runs do not show whether a backup stays within twice the limits.

## Figures that the performance page had

With `--ranges 5000 --key-scale 0.05` on 4 cores and 31% steal, 450,000 arrivals/s gave the second release a goodput of 157,000 to 191,000 in each of 10 seconds, without an election.

With `workloads/list-extremes.json`, the first page of common prefixes over 1 million keys had a p99 of 7.4 ms, and the first page behind 1 million deleted keys 13 ms.

Whether a backup keeps the main workload within twice the limits was unproven. During a backup of 10 million keys, 222,000 and 333,000 arrivals/s had no error and a get p99 of 12 and 30 ms, but with about 40% steal. With 20 million keys, 300,000 arrivals/s and 25% steal, 0.7% of the requests failed and that p99 was 32 ms.
