# One client on several loops

## Problem
A client had one event loop. Several clients in one process use more cores, but each has its own connections, and so smaller batches. A proxy would have the same limit for a whole machine.

## What one loop carries
Small gets over TLS to two echo servers, each reply starting the next request: 334,000 to 345,000 per second with 64 outstanding, and 406,000 to 431,000 with 1,024, in three runs. Ten minutes later the same shared machine gave 528,000 to 621,000, so these figures are good to a factor of 1.5. That is the core alone, without pages or the wake-ups of blocking callers.

A cell of six small machines serves 240,000 operations per second, for all clients together. So a loop need not be divided within a cell.

## Options
| Option | Result |
| --- | --- |
| Any loop takes any call, and all write to shared connections | Rejected without measuring. The credit, the call table and the TLS state of each connection would need locks. |
| Divide the caches among the loops | Rejected without measuring. A hedge or a retry would change loops, and its first answer would race with the other. |
| **Divide the cells** | Chosen. Hedges, retries, their budget and the cache affinity are all per cell already. |

The caller's goroutine finds the cell in the shared spans and posts to that cell's loop. One loop watches routing for all. The limit on unfinished calls is shared, so it has not risen. A bypass of a silent cell, or a span that moves between the two lookups, can open a second connection to a cache.

## Gain
`BenchmarkLoops`, with two cells, on 4 CPUs that the echo servers and other jobs also used:

| Outstanding gets | One loop, per second | Two loops | CPU per get, µs |
| --- | --- | --- | --- |
| 64, three runs | 528,000 to 597,000 | 575,000 to 587,000 | 1.6 to 1.9; 2.3 |
| 1,024, three runs | 601,000 to 621,000 | 587,000 to 638,000 | 1.7; 1.9 to 2.1 |
| 8,192, two runs | 610,000 to 629,000 | 818,000 to 894,000 | 1.5 to 1.6; 1.9 |

The first two rows gain nothing. Their two loops used about 1.3 cores together, probably because each waits for its one server between batches. In the last row, the two shared locks are about 15% of the profile, which will limit more loops. Counting the accounts in batches per loop would remove most of that.

A second loop costs 15 to 35% more CPU per call, so the default is one per 16 CPUs.
