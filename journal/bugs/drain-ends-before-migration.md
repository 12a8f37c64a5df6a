# A drain released stores whose votes a migrated range still needed

**Found by** an independent model-run test of drains and migrations.

**How it showed.** `drain --cell` ended while the followers in the target cell, behind a link with a delay of 200 ms, were still in the joint configuration. The drained cell was erased, and the target lost power and the leader's disk. The range stayed unavailable with two of its three voters, until `recover`.

**Cause.** A voter in the joint configuration needs a majority of the old stores, which vote even after they have deleted their replicas. A drain [waits for such voters](drain-without-evidence.md), but saw only those of its own cell. The drain of a single store had the same gap, and so had the root range.

**Fix.** The source's controller already persists each migration until the directory has it. It now keeps the record until the target confirms that a quorum holds each range of those keys, and that no voter on a store that is not dead reports a configuration with the source's stores. Such a report is durable, because a store syncs its commit index before it applies a change. A drain waits for the records, and the root range gets one too.

A model-run test of this fix found drains that never ended. A range had split in another cell, and its left half had returned. The target also required a quorum for the old descriptor, which its table keeps for the other half. It now checks only the current descriptors of its own ranges.

**Rejected.** Asking every cell at the end of each drain would let any cell's outage block it.

**Cost.** One call per migration, repeated every 250 ms until it succeeds. If the target is down right after a migration, the drain of the range's old stores waits for it or for `zephyr remove --cell`. After a change of controller that holds for every store of the source.

**Tests.** `TestCellDrainWaitsForANewVoterInTheJointConfiguration`, `TestDrainEndsAfterHalfOfARangeHasReturnedToItsCell` and `TestStoreDrainWaitsForAVoterOfAnotherCellInTheJointConfiguration`.
