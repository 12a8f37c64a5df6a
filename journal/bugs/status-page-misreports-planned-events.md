# The status page misreported maintenances and limits

**Found by** a model-run test in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A machine that was stopped for a maintenance had the red banner of a crash. | The page ignored the fields of maintenances. | It names the maintenance, and its nodes are not "down". |
| A blocked account made the header say "Requests are shed". | The caches' rate of shed requests included those above a limit. | They have a rate of their own, and raise no alert. |
| Of 4,076 refusals over HTTP, the metric counted 56. `ZephyrShedding` missed an overload over HTTP in the same way. | The HTTP gate refuses a call before the cache sees it, and counted nothing. | The gate reports each refusal, as `account_limit` if the account has a limit and otherwise as `http_queue`. The alert uses that metric. |
| The lookup refused a leading space. | It took the space for part of the bucket. | It ignores the space. |
| A long hot key was cut inside a character, and looked whole. | The cache cut it at 255 bytes. | It ends with an ellipsis after a whole character. |
| The parts of a path in Arabic were swapped. | A slash takes the direction of its neighbours. | Each part is a `bdi` element. This was not checked in a browser. |

**Fixed later.** A cache that had had no admin call listed only the system range's stores and the caches of another cell, by address, if those stores were all down.
The directory has nothing else of a cell. From cluster version 6 on, the status asks that cell's caches for the members that they know. `TestFirstStatusOfAnotherCellWithoutAControllerListsAllNodes` shows it.

Unchanged, because both are estimates: a stopped bucket stays the busiest for 12 s, and a tiny range has the size "1 B".

**Cost.** One atomic addition and one map lookup per refusal.

**Tests.** `TestBackendCountsEachRefusalOfTheGate`, `TestLongHotKeyEndsWithAnEllipsisAfterAWholeCharacter` and `TestTrafficCountsLiveCachesOnly`. The changes to the page's script have no test.
