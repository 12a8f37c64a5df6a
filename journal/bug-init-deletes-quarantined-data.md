# A repeated `init` deleted the last copy of a cell

**Found by** a model-run check of [what a store deletes](destructive-actions-in-stores.md), and shown on real processes.

**How it showed.** A cell lost two disks, and the identity file on the third. `zephyr init` was run again, as a deployment script may do. It
founded a new cluster, and within 15 s the third store had deleted the data that `salvage` needed. With three corrupt identity files, all
three copies were deleted.

**Cause.** A store deletes its quarantined data once its cell is fully replicated. That proves something only about the cell that the data
came from. A quarantine keeps the cluster ID, unless the identity file itself is lost. The store then looked empty to `init`.

**Fix.** A store's answer to the probe says whether it has quarantined data, and `init` founds no new cell on such a store. A repetition in
an existing cell is not affected.

Refusing the bootstrap record on that store would have needed no new field, and was rejected on paper. The other two founders would accept
the record and form the cell, which the third could join later.

**Limit.** A store without an identity still joins the cluster at its `--join` addresses, and deletes its quarantined data there. That takes
a new cell on three other stores at the old addresses. The guarantees assume the right addresses for such a node, and `--cluster-id` prevents it.
An independent model-run test of the fix showed it on real processes, and `TestKnownBugStoreThatJoinsANewClusterDeletesItsEarlierData` does in the simulation.
A fix left to try is a copy of the cluster ID in each incarnation's directory. It would not cover the directories of earlier releases before their next boot.

**Cost.** To reuse such a disk for a new cell, the operator empties it first. The wire format has one more field.

**Test.** `TestInitRefusesAStoreWithQuarantinedData`.
