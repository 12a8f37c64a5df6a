# Recovering from a stall

## Problem
At half size and 440,000 arrivals/s, three quarters of the turns of a run had a get p99 near 5 ms, with the cache's loops about 70% busy. The rest had up to 1.5 s, and shed requests, at 0.3% steal.
So a backlog lasted far longer than the spare capacity explains.

## Method
A patch stopped every cache's loop for 100 ms once in 3 s, and switched between variants after each stall. The machine was an EPYC of family 26 at half size: 6 server CPUs, 128 clients, 5 million keys and
350,000 arrivals/s. The loops were about 67% busy, so 300 ms should have sufficed. Each variant had five stalls. The share of slow gets is that of the 1.2 s around a stall.

| Variant | Gets over 5 ms | Typical gets are normal again after |
| --- | --- | --- |
| Before | 84% | over 1.1 s |
| The loop stays crowded | 85% | over 1.1 s |
| The rest of a send interval is dropped | 44% | 0.5 s |
| **Both** | 33% | 0.4 s |
| Both, and an iteration reads 160 KB of requests instead of 2 MB | 36% | 0.5 s |

The first two rows are from one run, and the others from the next.

## Causes
1. **The [packet budget](packet-budget.md) gives busy clients an interval only after 0.5 s of late calls,** but tested for an interval of exactly 0. An interval falls by 8% per period, so it was shown as 0 for 8 s
   before it reached 0 ns. Any stall in that time started a new interval of about 10 ms, which took a second to decay, and opened the next 8 s.
2. **A loop stopped counting as crowded.** The window with the stall had a low rate, and the long iterations after it read each connection too rarely to look like many clients.
   The loop withdrew its offer of affinity, so its clients spread their requests over three caches during the backlog, and returned at a sixteenth per 100 ms.

**Wrong guess:** that the second cause was the main one. Its fix showed nothing until the first was gone. Smaller iterations, which keep a backlog in the sockets and out of the fair queue, gained nothing.

## What stands in the way
A request in a backlog still costs more than one outside it. It passes the fair queue, is polled, and has left the CPU's cache at each step.
In a profile with 51% steal those took about 2 of the loop's 6.5 µs per arrival. On an EPYC of family 25 at 660,000 arrivals/s, with the loops 83 to 89% busy and 0.3% steal, a traced run of 81 s still had backlogs
of several seconds, and refused 0.17% of its requests.
