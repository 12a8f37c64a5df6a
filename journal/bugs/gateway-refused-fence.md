# A gateway answered SlowDown after it had deleted a version

**Found by** an independent model-run test of the gateway.

**How it showed.** A gateway was killed during a lifecycle pass, and the stores then reached their disk reserve. Each DELETE of a version of that key
answered `SlowDown`, although the version was gone.

**Cause.** The fence of the pass's announcement followed the deletion, and a full store refuses its `Update`. The announcement also had the versions
that the rule keeps, so no later pass made it void.

**Fix.** The fence runs before the deletion too, and a failure of the later one is an unknown outcome. A pass announces only what it has selected, and counts again.

Until the next pass, a full store then refused the first fence, so no version of that key could be deleted. Ignoring an old announcement would have made the fence depend on clocks.
Instead a store now admits an `Update` that changes only the revision down to half of its reserve, like the deletion that it precedes.

**Cost.** One more listing of a normally empty directory for each request that deletes versions, and a second count for each key with a version to expire.

**Tests.** `TestFenceThatIsRefusedAfterAVersionDeleteIsNotReportedAsARefusal`, `TestFenceThatIsRefusedBeforeAVersionDeleteDeletesNothing`, `TestFullStoreAcceptsAVersionDeleteAfterAnAbandonedExpiry` and `TestUpdateOfOnlyTheRevisionPassesAFullDiskLikeADeleteThatCopies`.
