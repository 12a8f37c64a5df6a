# The status page misreported maintenances and limits

**Found by** a model-run test in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A machine that was stopped for a maintenance had the red banner of a crash. | The page ignored the fields of maintenances. | It names the maintenance, and its nodes are not "down". |
| A blocked account made the header say "Requests are shed". | The caches' rate of shed requests included those above a limit. | They have a rate of their own, and raise no alert. |
| Of 4,076 refusals over HTTP, the metric counted 56. `ZephyrShedding` missed an overload over HTTP in the same way. | The HTTP gate refuses a call before the cache sees it, and counted nothing. | The gate reports each refusal, as `account_limit` if the account has a limit and otherwise as `http_queue`. The alert uses that metric. |
| The lookup refused a leading space. | It took the space for part of the bucket. | It ignores the space. |

**Still open.** A cache that has had no admin call lists only the system range's stores and the caches of another cell, by address, if those stores are all down.
The directory has nothing else of a cell, and a cache answers no other node's question about its members. `TestKnownBugFirstStatusOfAnotherCellWithoutAControllerLacksNodes` shows it.
Also unchanged: a stopped bucket stays the busiest for 12 s, a long hot key is cut without an ellipsis, the browser reorders the path of a key in a right-to-left script, and a tiny range has the size "1 B".

**Cost.** One atomic addition and one map lookup per refusal.

**Tests.** `TestBackendCountsEachRefusalOfTheGate` and `TestTrafficCountsLiveCachesOnly`. The changes to the page's script have no test.
