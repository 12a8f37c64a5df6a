# A store discarded its intact disk during a replay

**Found by** an independent model-run test of recovery.

**How it showed.** Range L was split off P and absorbed its neighbour R. A store that was killed before its next flush
reported an old disk, quarantined everything and took a new ID. With two of three stores, the cell never served again.

**Cause.** A frozen replica was protected only if its left neighbour existed. During the replay of P, L does not exist
yet, so a snapshot or the controller's removal destroyed R. The merge then blocked, and the store took that for proof
of a rollback.

**Fix.** `replicaSet.isReplaying` holds until every replica has applied what it had committed before the boot.
Until then no replica is destroyed, or replaced by another range. A blocked merge no longer costs the store its ID,
whatever the reason: the left replica takes a snapshot, and its fence covers a real rollback.

The old predicate was false once no recovered log was unclaimed, which misses a child that had no log yet. A replica
that needs a snapshot must not count, or the snapshot that ends its replay would be refused.

**Why the simulation missed it.** It restarted any store that gave up its ID, and its replays took a millisecond.

**Cost.** Removals and overlapping snapshots wait for the replay.

**Tests.** `TestReplayKeepsFrozenReplicaThatTheControllerRemoves`, `TestReplayKeepsFrozenReplicaThatASnapshotOverlaps`
and `TestRandomFaultsDuringReplays`.
