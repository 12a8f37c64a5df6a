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

## What stood in the way then
A request in a backlog still costs more than one outside it. It passes the fair queue, is polled, and has left the CPU's cache at each step.
In a profile with 51% steal those took about 2 of the loop's 6.5 µs per arrival. On an EPYC of family 25 at 660,000 arrivals/s, with the loops 83 to 89% busy and 0.3% steal, a traced run of 81 s still had backlogs
of several seconds, and refused 0.17% of its requests.

## The second round
### Method
A patch counted, per 50 ms and loop, the requests, packets, busy time, queueing, hedges and latencies, and logged the stages of slow gets at the client and the cache. One run switched among variants between faults.
Full-size runs had 600,000 arrivals/s on 12 CPUs of an EPYC of family 25. A stall is `pause` of `all:cache` for 100 ms, which stops the stores too. Lost CPU time is a real-time process on each server CPU
that spins for 0 to 6 ms and sleeps for 0 to 34, for 4 s. Service is normal once, for 0.2 s, at most 3% of the gets exceed 5 ms and at most 5% of the writes 20 ms.

The fault itself had a flaw: a resumed node had to answer an HTTP request before the next was resumed, so the last pause lasted up to twice as long.

### Causes
1. **Long iterations.** An iteration read up to 2 MB, or 14,000 requests, and took 50 to 190 ms. Its checks were late by as much, so the packet budget gave the clients an interval of 25 to 280 ms, and the cache looked silent to them.
   Its requests went through the fair queue, where the slowest waited ten times as long as the mean.
2. **The interval outlasted its cause.** It rose to five times the wait although the packets were already full, and fell by 8% per period. In one run on a busy host a cell still had over 400 ms, 6 s after a fault had begun.
3. **Hedges copied the backlog.** With a full retry budget, every overdue call was hedged, also when all caches were stalled, or when all waited for one election.
4. **One penalty ended an affinity for good.** All clients of a loop with a backlog of 25 ms moved to the other caches, and returned at about 8% per 100 ms.

**Wrong guess:** that a request in a backlog takes more CPU. Its packets are fuller, so it took 6.1 to 7.3 µs of the loop, against 7.2 to 8.4 outside. The cost was that of additional requests and of idle capacity.
The first round's smaller iterations had gained nothing at half size. Here they gained nothing on three CPUs either, and most of all changes at the full size.

### Each change
The first four rows are from two runs with 1.7 and 0.4% steal, and the last from a later one with 0.6%. The first stalls of the first two rows began within the backlog of the warm-up. The first row lost its CPU time within the backlog of the fault before.

| Build, with the changes above it | Normal after a stall, s | Get p99 per second with 15% less CPU, ms | Refusals |
| --- | --- | --- | --- |
| Before | Over 2.3 twice, 2.25, 1.95 | 811 to 1,589 | 294,000 |
| Probes before hedges, affinities that outlast a penalty, and a shorter penalty | 2.1, 0.3, 0.4 | 40 to 1,130 | 2,500 in the run of all three rows |
| Iterations of 96 KB | 0.35, 0.2, 0.2 | 24 to 38 | |
| An interval that at most halves the packets | 0.3, 0.25, 0.4 | 20 to 28 | |
| **The final code** | 0.2, 0.25, 0.3 | 18 to 36 | 0 |

With `slow` and a `stopped_share` of 0.15 instead, the first row had a p99 of 38 to 1,950 ms, and the next three 7 to 12. That fault is milder, because all threads of a node stop together, and for only 1.5 ms.

- **The read limit** counts messages, and has separate counts for streams and datagrams, because the streams of a backlog would starve the datagram socket. It rises in a lasting backlog, so that floods still reach the fair queue.
- **The probes alone:** without them, three stalls at 4.8% steal took 0.4, 1.65 and 0.6 s instead of 0.35, 0.25 and 0.5. While a leader was paused, clients hedged 17,000 writes instead of 2,300 to 3,100, and the slowest write took 705 ms instead of 442 to 614.
- **The interval alone,** in the fleet simulation of one cell behind proxies: after a stall of 300 ms in all caches, the get p99 was back at its 65 ms after 1.5 s instead of 3.
- **The affinity** was not measured alone.

### Without the patch
One run each of the commit before these changes and of a later one, which also has other work on garbage collection and scheduling.

| Faults | Before | After |
| --- | --- | --- |
| `stall.json` | 646,000 errors, but at 7.9% steal and with a backlog from the warm-up | No error at 0.2% steal. The seconds that begin 0.5 s after a stall had a get p99 of 4.7, 4.8 and 4.4 ms. |
| `cpu-loss.json`, at 0.1 and 0.2% steal | No error, and a get p99 of 7.4 ms | No error, and **11.8 ms**. The cause of that loss was not traced. |
| `machine.json` | 51% steal | 36% steal, so neither run shows anything |

So the earlier code passed the mild fault too, on a quiet host and without an earlier backlog.

### Tried and not kept
| Variant | Result |
| --- | --- |
| A shortest penalty of 25 ms instead of 100 | Normal after 0.2 s three times in one run, and after 0.2, 0.65 and 1.2 in another. No gain shows beyond the scatter. |
| With that, an iteration that starts 4,096 instead of 1,024 before it queues | No request of a stall queued, instead of 21%, and the mean get of its backlog took 37 ms instead of 40. A flood would reach the fair queue much later. |
| A bound on the interval by the packet rate alone | A cache on a busy host lost its interval as soon as clients avoided it, so they returned: `TestBusyHostIsAvoidedAfterTheLossOfAZone` failed on all 15 seeds. The bound now needs the usual request rate. |
| That bound for sparse clients while calls are late | The same test failed on 9 of 15 seeds. With the kept rule it fails on 3 of 15, as before these changes. |

That test passed on 28 of 30 seeds after a cache's own avoidance stopped counting as proof that it had CPU again. It remains sensitive to its seed, because its limit of 30% is about the slow machine's share of the CPU.

### Tests that changed
- **`TestKeysStayUnlessOneCacheIsSlowerThanAnother`** now waits until every client has all its connections before the caches slow down. With the new hedges its seed failed, at 37 moved operations. No penalty had moved them:
  one client had not dialed one cache yet, and in an overload the crowded cache that it has gets those keys by design. The earlier client failed the unchanged case `all are overloaded` on 11 of seeds 1 to 40.
  The present one passes the changed case on all 40, with the same limits.
- **`TestCallThatWasNeverADatagramProvesNoLoss`** waits until the retry budget is spent, which used to take one check.
- **The model cache** counted each request as a packet. It now counts as a real one does.

### What stands in the way
- **More than about 20% of lost CPU time.** At 600,000 arrivals/s, 15% on top of a steal of 4.8% ended in refusals. So did a steal of 21% alone. The generator was then late by 0.5 to 1.1 s, so those runs do not separate the servers from it.
- **[The survivors of a failure](bugs/paused-node-delays-gets.md#what-remains)** are saturated unless the clients batch.
- **A page that waits for memory** makes all requests of its loop pass the queue. Locally that was a third of a backlog.
