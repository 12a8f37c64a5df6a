# Acknowledged changes withheld garbage

**Found by** an independent model-run test.

**How it showed.** After 16,384 changes of one key had been acknowledged, a listing of the garbage omitted that key's entries, although no change remained.

**Cause.** `findRetainedRevision` withholds all garbage of a key if it cannot read all its changes. It counted the tombstones of acknowledged changes against that limit.

**Fix.** Only the bytes of unacknowledged changes count.

**Test.** `TestAcknowledgedChangesRetainNoGarbage`.
