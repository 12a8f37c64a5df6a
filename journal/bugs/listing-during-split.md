# A listing calls a range unavailable right after its split

**Found by** an independent model-run test, in 8 of 240 calls of `ListRanges` during splits and merges. It is open.

**Cause.** The stores report a split one by one. If a follower is first, the new range has no confirmed leader, and `summarizeReports` counts the voters that have not reported it as stopped.

**Rejected.** Counting those voters as working would only turn `unavailable` into `leaderless`. Calling the range healthy without its leader's report would bring back [a worse bug](status-calls-dead-range-healthy.md). A fix needs a further state in the API, or a listing that waits for the reports.

**Test.** `TestKnownBugListingCallsARangeUnavailableRightAfterItsSplit`.
