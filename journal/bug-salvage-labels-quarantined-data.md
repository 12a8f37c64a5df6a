# Salvage would have labelled quarantined data with a later cluster

**Found by** reading the code, once a store kept the quarantined data of one cluster after joining another.

**Symptom.** The backup from that data would have had the ID of the later cluster.

**Cause.** Salvage read the cluster ID from the store's identity file.

**Fix.** It prefers the marker in the directory of the incarnation.

**Cost.** None.

**Test.** `TestWorkingCopyHasTheClusterOfItsIncarnation`. It was not shown with real processes.
