# Salvage would have labelled quarantined data with a later cluster (partly open)

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** reading the code, once a store kept the quarantined data of one cluster after joining another.

**Symptom.** The backup from that data would have had the ID of the later cluster.

**Cause.** Salvage read the cluster ID from the store's identity file.

**Fix.** It prefers the marker in the directory of the incarnation.

**Open.** An independent model-run test found that data of the third release has no marker. If it is quarantined at the upgrade, and its store joins another cluster, it still gets that cluster's ID. Its own backups then refuse it, and those of the other cluster accept it. A copy of the directory elsewhere has no ID, and its own backups accept that. No fix has been tried: without the identity file's ID, any URL would accept such data, also in the usual case of a store that has rejoined its own cluster. `TestKnownBugSalvageGivesUnmarkedQuarantinedDataTheLaterCluster` shows it.

**Cost.** None.

**Test.** `TestWorkingCopyHasTheClusterOfItsIncarnation`. It was not shown with real processes.
