# A gateway answered SlowDown after it had deleted a version

**Found by** an independent model-run test of the gateway.

**How it showed.** A gateway was killed during a lifecycle pass, and the stores then reached their disk reserve. Each DELETE of a version of that key
answered `SlowDown`, although the version was gone.

**Cause.** The fence of the pass's announcement followed the deletion, and a full store refuses its `Update`. The announcement also had the versions
that the rule keeps, so no later pass made it void.

**Fix.** The fence runs before the deletion too, and a failure of the later one is an unknown outcome. A pass announces only what it has selected, and counts again.

**What is left.** Until the next pass deletes the announced versions, a full store refuses the first fence, and nothing is deleted. Ignoring an old
announcement would make the fence depend on clocks.

**Cost.** One more listing of a normally empty directory for each request that deletes versions, and a second count for each key with a version to expire.

**Tests.** `TestFenceThatIsRefusedAfterAVersionDeleteIsNotReportedAsARefusal` and `TestKnownBugFullStoreRefusesAVersionDeleteUntilAnAbandonedExpiryIsRepeated`.
