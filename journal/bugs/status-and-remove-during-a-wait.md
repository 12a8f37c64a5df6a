# `status` and `remove` misreported a wait for a store

**Found by** an independent model-run test of overlapping failures.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "0 unavailable" while every request failed. | The count looked only for running majorities. A restarted replica that waits for evidence runs. | A leaderless range counts, up to the number that wait for a store. |
| "16 ranges" waited in a cell of 8. | A range was counted once per reason. | Waits name their range. |
| A `remove` that had ended the outage reported a timeout. | The search for the new controller reached the silent store, and gave it the call's whole timeout. | A store that has not answered for 250 ms gets a ping. Without a reply in 750 ms the search continues, and a late answer still counts. That applies to every call to a controller. |
| A running store was named as down for 2 s after its return. | It gets no work for that long, and `status` had no other word for that. | `NodeStatus.is_catching_up`. |

**Rejected.** A short timeout per attempt would repeat a slow call, such as a large listing, and never finish it.

**Tests.** `TestOutageWithASilentStoreIsCountedAndEndsWithOneRemove`, `TestRangeWithTwoReasonsToWaitCountsOnce` and `TestRestartedStoreIsCatchingUpAndNotDown`.
