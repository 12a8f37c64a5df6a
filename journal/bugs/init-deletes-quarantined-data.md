# A repeated `init` deleted the last copy of a cell

**Found by** a model-run check of [what a store deletes](../destructive-actions-in-stores.md), and shown on real processes.

**How it showed.** A cell lost two disks, and the identity file on the third. `zephyr init` was run again, as a deployment script may do. It
founded a new cluster, and within 15 s the third store had deleted the data that `salvage` needed. With three corrupt identity files, all
three copies were deleted.

**Cause.** A store deletes its quarantined data once its cell is fully replicated. That proves something only about the cell that the data
came from. A quarantine keeps the cluster ID, unless the identity file itself is lost. The store then looked empty to `init`.

**Fix.** A store's answer to the probe says whether it has quarantined data, and `init` founds no new cell on such a store. A repetition in
an existing cell is not affected.

Refusing the bootstrap record on that store would have needed no new field, and was rejected on paper. The other two founders would accept
the record and form the cell, which the third could join later.

## A store that joins the new cluster

An independent model-run test of that fix founded the new cell on three other stores at the old addresses. The store without an identity joined
it, and deleted the last copy there. The first fix had removed one way into a new cell, and not the cause. The same happened to such a store that was started
with another `--cell`.

**Fix.** The directory of each incarnation has an empty file whose name gives the cluster ID and the cell. The store creates it when it joins, and at
any boot at which it is missing, before it opens the data. It deletes only quarantined directories with the marker of its own cell. A name
needs no checksum and no data block. The marker is deleted last, so that a crash does not turn the rest into data of unknown origin.

Taking the cluster ID of a new identity from the marker was rejected on paper. It would protect no directory without one.

**Cost.** To found a cell on such a disk, the operator empties it first. The wire format has one more field. Quarantined data without a marker stays until the operator
deletes it, and a warning names it after each boot. That includes what an earlier release had quarantined, and a directory that never joined a cluster.

**Tests.** `TestInitRefusesAStoreWithQuarantinedData`, `TestStoreThatJoinsANewClusterKeepsItsEarlierData`, and `quarantine_test.go` in `internal/store/datadir`.
