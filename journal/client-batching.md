# Batching within one client

## Problem
A request that travels alone costs the cache about 20 µs, mostly in the kernel's TCP code
([event-loop.md](event-loop.md)). With 256 clients and 2 caches at 300,000 operations/s, a connection
carries one request every 1.7 ms, so batching only what happens to coincide achieves little.

## Options
1. **Hold whenever the connection's rate is high.** Rejected without measuring: a sequential caller
   has a high rate too, and would wait for requests that cannot come.
2. **Hold while an earlier request is unanswered** (Nagle). Rejected without measuring: a cached
   read returns in less than the gap between requests, so it would seldom hold anything.
3. **Hold if the rate is high and the outstanding count is below its recent peak.** Chosen. A fixed
   number of sequential callers is always at its peak and never waits, which the simulation tests
   check for 1 and 8 callers. Independent arrivals are rarely at the peak. ([Not rarely enough](fleet-shapes.md#changes).)

## Measurements
`BenchmarkEcho`, three alternating rounds on a shared and noisy machine (see event-loop.md).
Pacing is on. Latency is the median of each run, counted from when the request was due.

| Requests/s | Delay | Server µs per request | Client µs per request | Median latency, ms |
| --- | --- | --- | --- | --- |
| 300,000 | off | 12.5, 12.9, 13.0 | 19.4, 20.0, 20.4 | 1.2, 1.2, 1.6 |
| 300,000 | 1 ms | 9.9, 11.5, 12.3 | 15.5, 18.2, 19.9 | 1.8, 1.8, 2.2 |
| 300,000 | 2 ms | 7.1, 7.3, 8.9 | 12.3, 14.0, 15.1 | 2.8, 2.8, 6.8 |
| 600,000 | 1 ms | 3.2, 6.0, 6.4 | 8.2, 9.8, 11.1 | 2.0, 2.4, 17.6 |

The gain of 1 ms looks smaller than it is, because without it the four server loops are saturated
(3.9 cores) and batch by queueing. The runs with 6.8 and 17.6 ms were starved by other jobs, and the
3.2 µs comes from such queueing too. The p99 with 1 ms was 4.0 to 11.4 ms at 300,000 requests/s;
it needs measuring again on a quiet machine.

## First choice: 1 ms
A delay of 2 ms saves about 3 µs more at 300,000 requests/s, but takes 40% of the 5 ms limit
on reads. The batch size is 1 + delay × rate per connection, so each additional cache in a cell
makes batches smaller: few caches with several loops each are cheaper than many small ones.

## The delay moved into the cache
On a whole cluster a millisecond of latency buys more when the cache spends it. There it batches the edge almost as well,
and the messages to stores and witnesses too ([event-loop.md](event-loop.md)). So the client's delay fell to 250 µs, which
leaves 256 clients unbatched at any rate within the limits.

A batch of requests still caused a write per reply, because hits, misses and writes finish at different times. A paced cache now
holds the reply to a get until the other gets of its batch are done, for at most 35% of the pacing interval. Other replies
wait up to 1.5 intervals for one of those writes. The first version had the client send a window with each request.
The cache's own interval needs no protocol field, and is 0 whenever CPU is plentiful.

## The delay follows the latency
With a fixed 250 µs, an overloaded cache spent a third of its time receiving and decrypting single requests, most of which it
then refused. The delay is now an eighth of the cache's read latency, from 250 µs to 8 ms. `main.json` with 4 million keys
on 4 server cores, at 270,000 arrivals/s, one run each:

| Delay | Goodput | Cache µs per served op |
| --- | --- | --- |
| 250 µs | 61,000 | 30.5 |
| Follows the latency | 107,000 | 16.3 |

This does the job of the client-side throttle that [overload.md](overload.md) lists as not built, with no state per account.
