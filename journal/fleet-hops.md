# Where a get waits between machines

## Problem
One cell of six 4-core machines had a get p99 of 126 ms at 300,000 operations per second, against a limit of 50. At 80,000 the median get took twice two echoes.

## The hops
510 clients on five generators, 5 million keys, runs of 10 s. A UDP echo ran between the machines, and the caches' own histogram gave the time inside them. All times are in milliseconds.

| Arrivals/s | Get p50 | Echo p50, generator to cache | Mean inside the cache | Echo p50, cache to cache | Rest, mostly the client's holds |
| --- | --- | --- | --- | --- | --- |
| 80,000 | 7.0 | 2.4 | 4.0 | 3.2 | 0.6 |
| 300,000 | 28.2 | 5.9 | 15.2 | 8.6 | 7.1 |

The earlier removal of the stores' and witnesses' delays had already brought the first row to 1.26 times the two echoes. In the second, the cache process used 1.2 of its machine's
4 cores, half of that in system calls, and the tunnel's one thread used 75% of a core. So the queue is outside the process, and only fewer packets shorten it.

## Options
300,000 arrivals/s, in the order of the runs within each cell of the table. Other guests took up to 2 of a machine's 4 cores, at changing machines, which explains most of the spread.

| Variant | Get p99, ms | Socket writes per cache and second |
| --- | --- | --- |
| Before | 95, 160, 101, 152, 95 | 42,000 to 59,000 |
| TCP only | 137 | 42,000 |
| The congestion hold starts at 100 ms of queueing instead of 20 | 141 | 47,000 |
| An intake interval of 4 ms | 87 | 51,000 |
| A fixed client delay of 8 ms, and of 16 ms | 111; 80 | 51,000; 49,000 |
| One loop per cache instead of four | 118 | 46,000 |
| Two loops | 70, 121, 51 | 47,000 to 66,000 |
| Two loops, and always ask the witness on the cache's own machine | 120, 79 | 52,000 to 56,000 |
| That, with a hold as long as the queueing and without a threshold | 71, 58 | 55,000 to 61,000 |
| That, and get replies wait 2 ms for each other | 71, 55 | 46,000 to 52,000 |
| Two loops, an intake interval of 3 ms and a client delay of 12 ms | 60 | 50,000 |
| **Two loops, a client delay that reaches 12 ms, and a hold that starts from 0** | 50, 39, 95 | 45,000 to 56,000 |
| That, with the local witness and an intake interval of 3 ms | 53, 65, 47 | 52,000 to 55,000 |
| That, and get replies wait 2 ms | 48, 103, 72 | 37,000 to 46,000 |

## Choice
The row in bold, because nothing beyond it gained. **It met `loaded-fleet` in one of three runs.** The first run missed it in single classes, and in the third a generator lost 1.5 cores.
The delay and the hold were not measured apart. At 80,000 it had a median of 7.9 ms beside echoes of 2.5 and 3.5 ms, or 1.31 times, in one run on busy hosts.

These runs had a delay of the latency squared over 16 ms. That began to hold calls on one machine too, so it became the latency less 4 ms, which is about the same from 8 to 16 ms.

**A cache on all six machines lost.** With 2,000 clients and 240,000 arrivals/s per cell it should have halved the packets per machine. But a client then has half as many calls per
connection to batch, and the stores' machines became slow too. The get p99 was 324 to 582 ms in six runs, against 430 and 479, and five of them failed 0.8 to 8% of the requests instead of 0.04%.
