# A store panicked at boot after the removal of a replica

**Found by** an independent model-run test of restarts.

**How it showed.** A store was stopped after it had applied the removal of a replica, and before it had deleted that replica. On one CPU, 5 of
12 boots from that disk ended with `slice bounds out of range`. No data was lost.

**Cause.** Such a replica starts only to be deleted, and its log stayed at position 0, below its applied position. It is in the store's list until a worker
has deleted it. If the first tick came sooner, the loader of [unloaded entries](replay-exceeds-memory.md) read the log from the applied position.

**Fix.** The replica gets an empty log at its applied position. A check in the loader would have left the same mistake in the truncation of logs.

**Why the simulation missed it.** Its first work after a boot always ends before the first tick.

**Cost.** None.

**Test.** `TestStoreBootsWithAReplicaThatHasAppliedItsRemoval`.
