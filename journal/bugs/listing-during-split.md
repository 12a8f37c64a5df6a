# A listing calls a range unavailable right after its split

**Found by** an independent model-run test, in 8 of 240 calls of `ListRanges` during splits and merges.

**Cause.** The stores report a split one by one. If a follower is first, the new range has no confirmed leader, and `summarizeReports` counts the voters that have not reported it as stopped.

**Rejected.** Counting those voters as working would only turn `unavailable` into `leaderless`. Calling the range healthy without its leader's report would bring back [a worse bug](status-calls-dead-range-healthy.md).

**Fix.** For 0.5 s after a range has appeared or changed its bounds, a listing or status that finds a range without a leader, or keys without a route, is repeated until it finds none. The controller takes at most half of the call's time for that.

**Cost.** During a real outage, a call that follows a split or merge takes up to 0.5 s longer. A store that needs more than 0.5 s to report a split still makes the range `unavailable`.

**Tests.** `TestListingAndStatusWaitForTheReportsOfASplit` and `TestListingCallsARangeUnavailableWhoseStoresDoNotReportItsSplit`.
