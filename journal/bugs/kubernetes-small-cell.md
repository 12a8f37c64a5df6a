# The Kubernetes manifests deployed the small cell

**Found by** an independent model-run review of the manual and the journal.

**How it showed.** The guarantees say to use cells of six machines, and the manifests started three stores and three witnesses.
Such a cell waits for `zephyr remove` after a power loss from which one store does not return.

**Cause.** The manifests kept their sizes when [position holders](../position-holders.md) were added.

**Fix.** Both StatefulSets have six pods, and the stores need six Kubernetes nodes. The Job still founds the cell on three stores,
because that count is the replication factor. The README says how to get the smaller cell.

**Cost.** The default deployment requests twice the resources. The six pods have not been run with a Kubernetes scheduler.

**Tests.** `TestPodsNeedTheMachinesOfALargeCell`, and `TestPodsSurviveLateAndChangingDNSRecords`, which now requires that every store gets five holders.
