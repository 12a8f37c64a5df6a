# The state of a range contradicted its writes

**Found by** `TestRandomFaultsBesideMaintenances`, which compares each listed state with a write. An independent model-run test of the core found the second row on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Writes waited for good beside two silent witnesses and a silent cache. The range was `under-witnessed`, and the critical alert stayed silent. | The assessment ignored revocations. | A range is `unavailable` while it needs a witness whose revocation is blocked. |
| One broken link to the controller's store made a running store `dead`. Its replicas were rebuilt, and the ranges that it led were `leaderless` although they served. No line named the link. | A store counted as working only if the controller reached it, and a link only between two working stores. | After 5 s, the controller takes the other stores' word that the store runs. It hands the system range to a voter that reaches it. Until then a `FAULT` line names the store, and it counts in the availability of a range whose leader or follower reports. |
| A system range without a voter and all its witnesses was not counted. | See [the maintenance](maintenance-stops-serving-range.md). | |

**Wrong guess.** The first fix called every range available that had a follower. Its leader may lack position holders, which only that leader knows. The unreached store now counts only with the links that others report.

**Bugs of the fix.** An independent model-run test found that the controller moved between two voters every 5 s, if each had lost a link that it does not report. A store now hands off in only one term per 10 minutes.
The simulation found that a silent store with a stalled disk counted as running, so a link's report now says whether the other store is healthy.
It also found that such a leader cannot report the witnesses that block it, so its range counts only while two of them work. And a store that has never reported its position holders counts as lacking them.
And a cache that collects the status of a cell without a controller uses the same summary of members, and crashed on the missing controller. Two integration tests showed that, minutes after the unit tests and the simulation had passed.

**Tests.** `TestRangeThatWaitsForABlockedRevocationIsListedAsUnavailable`, `TestRangeThatServesThroughStoresCutOffFromTheControllerIsListedAsServing`, `TestControllerLeavesAStoreThatDoesNotReachAnother` and `TestMembersWithoutAControllerCanBeSummarized`.

## What remains

If the controller cannot move and reaches no voter that hears the leader, it has no report of the range. It also counts a restarted store as down for all ranges until each has recovered. Both err towards an alarm. A range that needs such a store is not repaired either.
A fix would relay heartbeats through other stores, which is a new protocol. `TestKnownBugRangeIsListedAsUnavailableWhileTheControllerReachesNoneOfItsVoters` shows the first case.
