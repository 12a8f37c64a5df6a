# One damaged page during a replay cost the whole store

**Found by** an independent model-run test of storage.

**How it showed.** A store replayed a conditional write whose key was in a damaged table, and gave up its ID. Two
stores with one flipped bit each, in different ranges, ended their cell.

**Cause.** The store retired whenever a repair could not start at that instant. During a replay the replica is not
admitted and no peer is live. A pending split, or a merge in the same batch, had the same effect.

**Fix.** A replica that cannot apply an entry because of damage asks for a snapshot until it gets one, like one that
lacks the files of an import. It keeps its log and its vote.

**Cost.** If no other replica can send a snapshot, the replica waits and keeps its data.

**Test.** `TestDamageDuringReplayCostsOnlyItsReplica`.

## Damage before a split

An independent model-run test of that fix lost a write with it. The snapshot of a parent skipped a split that was not
replayed, so the store dropped the child's log, and voted for the child without the entries that it had acknowledged. With
two such stores, a lagging third replica won. For a while the store gave up its ID in that case, so two such stores stopped their cell.

**Cause.** A log without a replica counted as dead once the replay had ended. That is missing information taken for proof.

**Fix.** A log is dead only if its replica has a tombstone or a successor. The store keeps any other, also across checkpoints and
restarts, and gives no evidence about its range. It asks each replica that wants that evidence for a snapshot, which continues
the log. The same now holds if the parent is removed, lacks imported files, or cannot replay a merge.

Creating the children as replicas without data was rejected on paper. Every read, snapshot, merge and salvage would have to know of them.

**Cost.** If the child leaves the store before its snapshot arrives, nothing releases the log. It holds at most the entries between two checkpoints.

An independent model-run test lost writes with this fix and [the one for replays that exceed the memory](replay-exceeds-memory.md) together. A
checkpoint saved the locations of such a log's unloaded entries as their data, and released their segment. The store now loads them first.

**Tests.** `TestDamageBeforeAReplayedSplitCostsNoStoreAndNoWrite` and `TestLogOfASkippedSplitOutlastsCheckpointsAndRestarts`.

The same test suspected that damage in the right half of a replayed merge repeats its job without end. A merge reads no keys, so it meets no damage.
