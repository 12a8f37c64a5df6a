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
