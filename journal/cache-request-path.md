# The cache's request path

## Problem
A Get needs two witness checks, perhaps a fetch, hedges, retries and a deadline, in about 1.5 µs of logic. Overload must cost the flooding account only.

## Choices
- **One poller in place of timers.** Every request is a pooled state machine. One 2 ms tick scans a flat array of due times, and a request is polled at a quarter of its age, at most every 24 ms. That one mechanism is the hedge timer, the retry backoff, the leader-change detector and the deadline. Its cost is resolution: no hedge goes out before 2 ms.
- **LIST checks first and scans second.** A Get overlaps check and fetch. In a range that takes writes, an overlapped scan would often be below `max_position` and run twice. The overlapped variant was not built.
- **One fill per key and loop, not per process.** Sharing fills across loops needs a cross-loop wakeup, and saves at most one fetch per loop for a hot key that was just written.
- **Limits without queues.** `FairLimiter` admits an account while it holds less than four times the free capacity. It guards the loop, each store (with a capacity that falls by 20% per slow round trip) and the ReadIndex fallback. A fourth instance, keyed by range, holds requests older than 100 ms, so a range without a leader cannot use up the loop's capacity.

## Measured
`go test ./internal/cache -run '^$' -bench Get`: 256 ranges, 60-byte keys, uniformly random, 32 requests per iteration, no transport. One run with the CPU profiler on, on a 32-core AMD EPYC guest at load average 10.

| | per Get |
| --- | --- |
| hit, among 1 million entries, with advancing | 1.75 µs |
| miss, with eviction from 2 million entries | 2.9 µs |

Both include the benchmark's key generation and stand-in peers. So the hit misses the target by a little. Over both cases, the entry table's record search took 19% of the profile, and the route lookup 12%. Those are the next places to look: prefetch per iteration, and a flat array of range boundaries.

In simulation (`TestOverloadKeepsGoodputAndShedsOnlyTheFlood`), three stores with unbounded queues are offered three times their capacity in cold reads. Goodput is above 90% of capacity, a light account loses no request, and latency settles under 60 ms. These are the test's thresholds, in virtual time.

## A wrong guess: latency measures the store
The first adaptive limit took a fetch's whole latency as the store's queue. On a real cluster on a starved machine (load average 77 on 32 cores), a cache shed 14,767 reads at its own store limits while no store shed any. Delay in the cache's own loop or in the network looks the same as a store's queue. The limit now subtracts the median latency of the range's witnesses, which see the same path and do almost no work. In simulation, with every round trip raised to about 42 ms and idle stores, 33,343 of 45,000 reads succeeded before this change and all of them after it. The minimum limit went from 128 to 256 at the same time (both figures are with 256), because one 1,000-key LIST costs 66. The gain on real processes is not yet measured.

## Mutation check
Seven rules were removed, one at a time: the tag comparison, advancing only to positions known before the check, the larger of two bounds, the quorum of two, write-through of final results only, the memory of an uncertain write attempt, and the barrier test on a fetched value. Each removal failed at least one scripted test. The random fault test alone caught four of the seven.
