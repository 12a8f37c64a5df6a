# A simulated fleet

## Problem
On 984 machines the first release collapsed after a cold start, and kept failing 3 to 5% of the requests after the loss of a zone. No test reproduced either with the real cache, because
everything in the simulation took no time.

## The model
`test/fleet` runs real clients and caches. Each process has a network thread with a cost per packet and byte, and costs per handshake, loop iteration and message. A connection has
at most ten packets queued. Stores, witnesses and controllers are models without costs, caching is off, and there are no datagrams.

**A wrong guess:** that 15,000 packets per second, the limit of a one-core machine with three peers, would show the collapse. Nothing failed for long. With the 8,400 that such a
machine reached with 246 peers, one cell at 40,000 arrivals/s had no goodput from its cold start until the end of the run.

## Causes
| Cause | Change | Before | After |
| --- | --- | --- | --- |
| The congestion hold learned only from successful gets, and a collapsed cache has none. | Refusals and timeouts are samples. | No goodput for 14 s | No failure after 3 s |
| A connection carries too few LISTs to estimate their latency, so behind a queue nearly all were hedged. | They wait at least as long as gets. | 73 MB/s into a cache, get p50 171 ms | 46 MB/s, 64 ms |
| Caches that forward had no congestion hold. | They space their writes as clients do. | 150 of 18,000 operations/s | All |
| A late loop shed operations as stalled that only it had delayed. | Its lateness does not count. | 21,500 operations/s at twice the capacity | 37,500 |

The first change had [gained nothing on machines](fleet-overload.md#tried-against-that-and-dropped) earlier, in single noisy runs. A fifth change, a floor under the store limit,
passed all these tests and [lost on machines](two-billion-keys.md#the-floor-under-the-store-limit).

The overload meter, which was meant to end the lasting errors, had not done so. Its test passed with its own seed and failed with 12 of 12 others. Hedging has replaced it.

**A wrong guess:** that slow handshakes between caches would collapse a cold start, because a cache then serves the silent cell's keys itself. With 18 cells and handshakes 20 times
as expensive, nothing failed. At 50 times, 48 requests did.

## 350 cells
5,000 clients with the same three seeds, 1,050 caches of four cores, and 400,000 spans. One operation takes about 300 µs to simulate, so **only the cold start ran at the real rate**, for 1.25 s and
in a throwaway variant of the test. The other rows have 150,000 arrivals/s.

| Event | Failures | Until the get p99 is under 25 ms |
| --- | --- | --- |
| Cold start at 6 million arrivals/s | None | 1 s |
| Cold start | None. Every client has a success after 0.6 s. | 1 s |
| 1.2 million more arrivals/s at one cell for 2 s, three times its capacity | They end 1 s after the overload. | 2 s |
| Loss of a zone, first run | 7% still after 5 s | Over 7 s |
| Loss of a zone, after the fix below, and without the overload before it | None | 4 s |

**Only the full size found that bug.** After a failed lookup of spans, a cache chose a random cell's controller. Every cell had a silent store, which took the whole timeout, and among 350 cells
the cache seldom returned to one whose silent store it knew. It now asks a cell three times before the next.

## Open
- [Real one-core machines](two-billion-keys.md#one-core-machines) still do not recover as the model does.
- Goodput is not flat under overload. One-core caches serve 26,000 of 270,000 arrivals/s, and 90,000 at their best. The flooded cell above served about 50,000. In the model a refusal costs as much as an answer.
- A forwarded request is not hedged between the caches of its cell.

## The production shape
`go test ./test/fleet -v -timeout 0 -run ProductionShape -production-divisor 1` has 200 cells, 370,000 ranges and 5,000 front ends, with datagrams and [the measured costs](fleet-runs.md#run-1-one-cell). One cell has its whole share of 6 million operations per second, and **the others a hundredth**. It took 9 minutes of CPU time, in one seed. A repetition after clients came to be served after one handshake had the same failures, and latencies within 3 ms outside the second of the loss.

| Event | Failures | Get p99 |
| --- | --- | --- |
| Cold start | None | 45 ms in the first second, and then 22 to 24 |
| Loss of a zone | One, in the second second | 1.3 s at most, and 26 ms from the fifth second |

**A wrong guess:** that 5,000 clients would connect to caches of one core sooner if handshakes had half of the CPU instead of a quarter. Errors ended after about 30 s either way. The caches made about 50% more handshakes, and served almost nothing meanwhile.
