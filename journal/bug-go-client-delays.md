# The Go client delayed or refused calls without need

Found by an independent model-run test of the clients, and one of earlier leads.

## How it showed

Callers whose conditions failed stayed on a slow cache. At a steady round trip of 80 ms, calls waited 40 ms in the client even with a negative `MaxBatchDelay`. Canceled calls counted against `MaxOutstanding` for up to 0.9 s.

## Cause

Only a success taught the client that a hedge had helped. The congestion estimate assumed that no path is slower than 20 ms, and ignored `MaxBatchDelay`. A canceled call was counted until its attempt ended.

## Fix

`failed_precondition` counts as an answer. A negative `MaxBatchDelay` turns the congestion estimate off. `Cancel` releases the count.

Under real congestion the client still waits longer than `MaxBatchDelay`, because only that [lowers a cache's packet rate](fleet-overload.md). The field's comment now says so.

## Still open

With the default `MaxBatchDelay`, a round trip above 40 ms counts as congestion until the baseline has risen, by 1 ms per second. Two fixes were tried on the simulated fleet, whose clients start against congested caches. Its test requires 30,000 successes per second at twice the capacity.

| Baseline of a new connection | Successes per second |
| --- | --- |
| At most 20 ms (kept) | 32,906 |
| The first latency | 16,852 |
| A latency that stays within 5 ms for eight round trips | 16,111 |

Latency alone did not tell a standing queue from distance, and the collapse is worse than the delay. The kernel's minimum round-trip time might, and was not tried.

## Two loosened tests

`TestProvenLossIsRepairedBeyondTheBudget` computes its wait again, which is 69 ms instead of a flat 80. `TestKeysLeaveSlowCacheAndReturn` has its lower bound of 10% back. Its old upper bound of 14% does not hold: 13.8% to 16.7% of the attempts move. That bound belonged to caches that reported their overload, a mechanism that hedging replaced.

## Cost

None.

## Tests

`TestHedgeThatFailsItsConditionCountsAsUseful`, `TestKnownBugDistantCacheCountsAsCongestedAtFirst`, `TestNegativeMaxBatchDelayHoldsNothingUnderCongestion`, `TestCanceledOperationDoesNotCountAgainstMaxOutstanding`.

`TestCallThatWasNeverADatagramProvesNoLoss` relied on the first bug. It now uses `invalid_argument` as the answer that earns no token.
