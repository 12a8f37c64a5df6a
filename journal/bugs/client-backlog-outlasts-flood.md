# The backlog in Go clients outlasted a flood

**Found by** `benchmarks/callers --overload` and the fleet simulation, after [the client's two waits were joined](client-waits-add-up.md).

**Symptom.** With 70% of the capacity offered after a flood, simulated calls failed for another 7 to 9 s. On real processes, at half of the capacity, errors ended after up to 6.0 s. The limit is 5 s.

**Cause.** A call that had waited in the client for half of its timeout failed alone. A flood therefore left queues with the longest permitted delay, 2.5 s, which only spare capacity shortened. Until then, any connection that got less than its share failed more calls. A retry went to the end of such a queue with less time than its delay, so it always failed.

The queue for a saturated cache also checked only its first call for a timeout. A call with a short timeout could wait beyond its deadline behind calls with long ones.

**Fix.** When a call's wait times out, the same account's waiting calls to that cell fail with it, unless they can wait for longer than it has. A retry waits in front of the first attempts. The periodic check covers every waiting call. There is no new constant, and no call fails early unless a wait has timed out.

These are the seconds until the last error, rounded up, in the simulation. Each range covers floods of 0.7, 1.5 and 4 s, and two seeds except in the first row.

| Policy | Errors end within |
| --- | --- |
| Before, with floods of 0.7, 4 and 8 s | 8 to 9 s |
| Retries first | 8 to 9 s |
| Retries first, and without a budget while other calls wait | 8 to 9 s |
| The newest call first, which starves sequential callers | 4 to 6 s |
| The newest call first, for 250 ms after each timeout | 5 to 7 s |
| A wait of a quarter of the timeout | 5 to 6 s |
| A timeout ends the whole queue | 4 to 6 s |
| A timeout ends its account's backlog, and retries go first | 3 to 5 s |

The last row also held for twelve flood lengths from 0.5 to 7 s, on both seeds. [The benchmark](overload-observations.md#four-times-the-capacity) has the figures on real processes.

**Wrong guesses.** Serving the newest call first was expected to end the errors after 2.5 s. It leaves single calls at the bottom of the queue, which fail 2.5 s after the cache has recovered. An empty retry budget caused few of the late errors.

**Cost.** Some calls fail early that would have been served in time, for example the backlog of a stall of just over half of the timeout. They get `resource_exhausted`, or `unavailable` if an earlier attempt may have been applied. In a lasting flood, an account's failures come in bursts. The time until errors end still grows with the callers' timeout.

**Tests.** `fleet.TestBacklogOfClientsEndsAfterAFloodDespiteLittleSpareCapacity`, `clientcore.TestWaitTimeoutEndsTheBacklogOfItsAccount`, `clientcore.TestRetryPassesTheFirstAttemptsThatWaitForASaturatedCache`, `clientcore.TestShortTimeoutEndsAWaitBehindCallsWithLongOnes`.
