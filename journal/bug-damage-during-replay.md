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

## Still open: damage before a split

An independent model-run test of the fix lost a write with it. The snapshot of a parent skipped a split that was not
replayed, so the store dropped the child's log, and voted for the child without the entries that it had acknowledged. With
two such stores, a lagging third replica won.

For that case the fix is undone: the store gives up its ID, and two such stores stop their cell, with their data in
quarantine. A complete fix keeps the child's log across checkpoints, reports it as evidence, and lets the child's snapshot
continue it. `TestKnownBugDamageBeforeAReplayedSplitCostsTheStore` shows the case.
