# The Go client delayed or refused calls without need

Found by an independent model-run test of the clients, and one of earlier leads.

## How it showed

Callers whose conditions failed stayed on a slow cache. At a steady round trip of 80 ms, calls waited 40 ms in the client even with a negative `MaxBatchDelay`. Canceled calls counted against `MaxOutstanding` for up to 0.9 s.

## Cause

Only a success taught the client that a hedge had helped. The congestion estimate assumed that no path is slower than 20 ms, and ignored `MaxBatchDelay`. A canceled call was counted until its attempt ended.

## Fix

`failed_precondition` counts as an answer. A negative `MaxBatchDelay` turns the congestion estimate off. `Cancel` releases the count.

Under real congestion the client still waits longer than `MaxBatchDelay`, because only that [lowers a cache's packet rate](../fleet-overload.md). The field's comment now says so.

## Distance counted as congestion

With the default `MaxBatchDelay`, a round trip above 40 ms counted as congestion until the baseline had risen, by 1 ms per second. Two fixes failed on the simulated fleet, whose clients start against congested caches. Its test requires 30,000 successes per second at twice the capacity.

| Baseline of a new connection | Successes per second |
| --- | --- |
| At most 20 ms | 32,906 |
| The first latency | 16,852 |
| A latency that stays within 5 ms for eight round trips | 16,111 |

Latency alone does not tell a standing queue from distance. The kernel's minimum round-trip time does, because a cache's kernel acknowledges a segment before its process reads it. Each new connection now raises the baseline to that time. The simulation reports the delay of the link, so it cannot show how a host that is saturated by packets inflates the figure. Behind a TCP proxy, the figure covers only the path to the proxy.

## Loosened and unsteady tests

- `TestProvenLossIsRepairedBeyondTheBudget` computes its wait again, which is 69 ms instead of a flat 80.
- `TestKeysLeaveSlowCacheAndReturn` has its lower bound of 10% back, and an upper one of 18% instead of 20%. On 20 seeds, 13.1% to 17.4% of the attempts move. The excess over the old 14% is the hedges, which are 2 to 3% of the attempts and did not exist then. The test then got the old bounds again for first attempts, of which 12.0 to 13.5% move. On seven other seeds, three reached 14.3 to 14.7% in one period, and two failed another limit of the test.
- `TestRetryReachesPenalizedCache` checks again that the cache is avoided, and the cache's harness that no call to a store is left pending.
- `TestKeysStayUnlessOneCacheIsSlowerThanAnother` allowed no moved attempt at 80% load, and failed on 4 of 20 seeds. On those, random arrivals delayed 13 to 73 attempts by the 25 ms after which a hedge is right, and 1 to 6 moved. The test now also requires that no more attempts move than were so delayed, which held on all 20. Both tests' limits [changed again later](flaky-tests.md#keys-that-leave-a-slow-cache). A second reader then found that a hedge after 20 ms passed, which `TestNoGetIsHedgedWithinTheLatencyTarget` now detects.

## Cost

One `getsockopt` for each dialed connection.

## Tests

`TestHedgeThatFailsItsConditionCountsAsUseful`, `TestDistantCacheIsNotCongested`, `TestNegativeMaxBatchDelayHoldsNothingUnderCongestion`, `TestCanceledOperationDoesNotCountAgainstMaxOutstanding`.

`TestCallThatWasNeverADatagramProvesNoLoss` relied on the first bug. It now uses `invalid_argument` as the answer that earns no token. `TestHeldAttemptsEndWhenTheCacheStopsOrTheClientCloses` relied on distance, and now adds its delay after the dial.
