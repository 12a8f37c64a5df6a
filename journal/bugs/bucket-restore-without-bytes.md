# A bucket's restore succeeded although its bytes were shared or being collected

**Found by** an independent model-run test of backups. The runbook had a warning for both.

**How it showed.** A gateway's collector had listed a page when the restore ran, and freed all 300 blobs after the command had succeeded. After `--as`, an S3 DELETE
in one bucket destroyed the object of the other.

**Cause.** Zephyr stores locations, and knows neither what a collector has listed nor who else refers to the bytes.

**Fix.** No check can find that out, so the command refuses until the operator states it, with `--confirm-bytes-kept` or `--allow-shared-bytes`. It asks only where there is a risk.
Entries that are still in the queue show one. Entries that have been acknowledged leave no trace, so at version 6 a range records the time of its last acknowledgement.

A second model-run test found two gaps in that. A range that was upgraded took its missing record for no collection, so the upgrade now counts as one. In a new cluster,
a copy and a later restore of the original shared bytes unnoticed, so a copy now leaves its name in the import history of the original's first range.

**Cost.** A range with a collector rewrites its descriptor record once a minute. Scripts that restore a bucket beside collectors need the flag.

**What remains.** The command cannot see another cluster that shares the bytes. A full import history drops the name of a copy.

**Tests.** `TestBucketRestoresIntoALiveCluster`, `TestSecondRestoreOfABucketInAnotherClusterNeedsSharedBytes`, `TestBulkWritesNeedVersion6`,
`TestBucketRestoreRefusesBytesThatACollectorMayHaveFreed` and `TestRangeRecordsItsLastCollectionFromVersion6`.
