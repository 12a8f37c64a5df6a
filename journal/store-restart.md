# A store that returns under load

The table index is gone, and with it the steering of reads that this entry chose ([storage-engine.md](storage-engine.md)).

## Problem
At 231,000 arrivals/s the death of a store failed no request, but its return 10 s later shed up to 551,000. The guess was that it served reads through
Pebble before it had indexed its SSTs. That was one of two causes.

## Cause 1: caches read from it
It led no range, but hedges and the overflow of a busy leader go to any replica that answers. It got 2,000 to 4,000 reads/s, at about 100 µs each. In a
profile, over a third of its CPU time was the first touch of huge pages, and its loop was busy for over 100 ms at a time. Its replicas were also behind, so
many of its answers must have been too old to serve.

| Option | Verdict |
| --- | --- |
| The store refuses reads until it has indexed | It cannot know whether the cache reaches another replica. Not built. |
| The controller publishes the state | Late, and absent while the controller is down. Not built. |
| **Each response says `is_recovering`** | The cache decides, per range. One fetch per 250 ms learns of the recovery. |

A lost connection sets the flag too, because the first response of a restarted store is the slowest.

## Cause 2: the log was sent three to four times
With the reads gone, a *surviving* store still had a second with 300 loop iterations instead of 2,500. The returned store's byte counter showed why: it
received 360 MB to catch up on about 100 MB.

A follower with 1,024 unapplied entries dropped further appends. Its leader had sent a window of 4 MiB by then, probed with 1 MiB after each heartbeat, and sent
the window again after the first success. Every response already carried the follower's backlog, so now the leader holds the entries back, before it encodes them.

Withholding acknowledgements at the follower would also close the window, but a probing leader would still repeat its 1 MiB. It was not built.

The cost: a follower may hold one window more per range, and has no limit under a leader of an older release. With the limit at 3 entries, 1,000 simulation seeds passed.

## Measurements
The workload is in [first-release-failures.md](first-release-failures.md#a-store-dies-and-returns). These are local runs with 1 to 7% steal and other jobs on the machine, whose get p99 was 17 to
215 ms before the fault. So only the counts mean much. The last two of the first and last columns alternated.

| | Before | Caches avoid the store | And the leader holds entries back |
| --- | --- | --- | --- |
| Reads that it served before it led | 19,700, 19,800, 19,200, 19,300 | 144 | 98, 166, 76 |
| Received until it had caught up, MB | 452, 458, 434, 530 | 362 | 117, 109, 93 |
| Refusals in the caches | 102,000, 376, 74,000, 91,000 | 9,900 | 1, 0, 7,200 |
| Failed requests | 58,000, 0, 47,000, 61,000 | 0 | 0, 0, 44 |
| Worst get p99 of seconds 15 to 25, ms | 500, 336, 434, 524 | 124 | 174, 209, 248 |

The last run also reached 655 ms in second 30, after the store had recovered. The cause is not established.

On a machine of its own, in three alternating runs, neither build failed a request, and **the gain in latency is not established**:

| | Worst get p99 after the restart, ms | The same in seconds 15 to 20 | Host wait, s |
| --- | --- | --- | --- |
| Before (`bb27f48`) | 62, 16, 21 | 62, 12, 21 | 56, 1, 4 |
| After (`4df3ef0`) | 14, 12, 91 | 8, 7, 7 | 4, 1, 17 |

The seconds of the catch-up are faster in every pair. Second 21 is slow in five of the six runs, whichever the build.

## Left
Opening the data takes 4 s: about half for the deduplication records, and half to read the log.
