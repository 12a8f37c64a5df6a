# One replica that awaited a snapshot blocked all checkpoints

**Found by** an independent model-run test of the core, by reading. A scenario confirmed it.

**How it showed.** A replay met damage before an unflushed split, and no snapshot came. The store released no segment of its log, which grows with the writes of all its other ranges.

**Cause.** A checkpoint waited for every unreplayed replica while any recovered log had no replica. That rule predates
[the checkpoints that save such logs](damage-during-replay.md).

**Fix.** It waits only for the replicas that can still replay.

**Cost.** The logs without a replica are loaded into memory before the snapshot, and not after it.

**Test.** `TestCheckpointNeedsNoSnapshotOfAnUnreplayedReplica`, which also reads a write that only those logs have after a restart.
