# Preloading through ordinary puts

## Problem
Every run of `main.json` starts by storing 20 million keys. That should be quick, and should leave
the stores no work that a 30-second run would then measure. The timings are from a heavily loaded
machine (load average 40 to 145), with the servers on 12 cores, one run each.

## Order
The first version wrote one ascending stream per generator thread, 15 in all. It took 116 s for 20
million keys and left 4.5 GB of compaction debt on three stores. I had expected sorted streams to
need no compaction. With 6 million keys:

| Streams | Time | Debt afterwards |
| --- | --- | --- |
| 1 | 37.6 s | 0 MB (one sample) |
| 4 | 24.0 s | 974 MB |
| 16 | 22.7 s | 990 MB |

One stream keeps only one Raft group busy. The default is 4, and `--preload-streams` changes it.

## Settling
Waiting for the debt to reach 0 does not work: with 4 and 16 streams the stores went idle with the
debt above, and the 4.5 GB did not change during a 15-second run. The cause is not established; the
likely one is sorted data in L0 with too few sublevels to start a compaction. So the benchmark waits
until the debt is small *or* the stores are idle, and no replica is moving.

## Retries
A retry under a new request ID could let the first attempt land after a write of the run, which the
checker would report as a stale value. All attempts for a key share one request ID and
`first_sent_at`, and retries end within the deduplication window.
