# A bucket's restore succeeded although its bytes were shared or being collected

**Found by** an independent model-run test of backups. The runbook had a warning for both.

**How it showed.** A gateway's collector had listed a page when the restore ran, and freed all 300 blobs after the command had succeeded. After `--as`, an S3 DELETE
in one bucket destroyed the object of the other.

**Cause.** Zephyr stores locations, and knows neither what a collector has listed nor who else refers to the bytes.

**Fix.** No check can find that out, so the command refuses until the operator states it, with `--confirm-bytes-kept` or `--allow-shared-bytes`. It asks only where there is a risk.
Entries that are still in the queue show one. Entries that have been acknowledged leave no trace, so at version 6 a range records the time of its last acknowledgement.

A second model-run test found two gaps in that. A range that was upgraded took its missing record for no collection, so the upgrade now counts as one. In a new cluster,
a copy and a later restore of the original shared bytes unnoticed, so a copy now leaves its name in the import history of the original's first range.

A third test showed that the garbage of a copy was ignored, that a restore dropped the name, and that two concurrent commands missed each other. Both buckets now record each other,
and every check follows those records. A range that may have lost them causes a refusal. The command checks again once its span is open and its record is written, and counts an open span as a copy.

A fourth test showed that the garbage of a copy whose record was lost kept the restored locations, although the conditions of both flags held. Where a record may be lost,
the command now compares the garbage of every bucket with the backup.

No backup had those records, so a copy that another cluster restored from its own backup was not known as one there. From range version 6 on, each part of a backup has the records of its span, and says if its range may have lost any.
A restore follows them from its bucket, and adds them to the cluster before it loads. The target's record covers the whole bucket, because a concurrent backup may read its ranges in any order.

**Cost.** That comparison needs every range, and one pass over the bucket's backup per million entries. After a recovery, or the restore of a cell or a cluster, a bucket with locations needs `--allow-shared-bytes`, also where another cluster restores it from a later backup. A range with a collector rewrites its descriptor record once a minute. Scripts that restore a bucket beside collectors need the flag.

**What remains.** The command cannot see another cluster that shares the bytes.

An earlier release has recorded no copy, and the fourth test showed that a restore of the original misses one. I considered two client-side rules, and built neither. The age of the backup
decides nothing, because a backup from after the upgrade has the same locations. The only trace of an upgrade in a range is its time of collection, so a refusal on that would demand
`--allow-shared-bytes` wherever a collector has ever run, and operators would pass it by habit. Recording the upgrade separately would demand the flag in every upgraded cluster, for good.
The only exact check compares the backup with the locations of every other bucket, because an earlier release has restored a version history with ordinary writes. That reads the whole cluster through one process for each restore, and I did not build it.
The same comparison could replace the refusal where a record may be lost, so that refusal is a known issue too. Keeping the backup's records in a restored cluster would remove most of its cases.

Concurrent restores that refuse each other leave their open spans, which count as copies. The fourth test found that they still printed "nothing was changed", and the error now says what remains.
I did not withdraw the span: no entry does that, and marking it as loaded would make `--resume` skip every key.

**Tests.** `TestBucketRestoreFindsTheCopiesThatOtherClustersHaveMade`, `TestBucketRestoreRemovesTheGarbageOfACopyWithoutARecord`, `TestBucketRestoreChecksTheGarbageAndTheRecordsOfCopies`, `TestConcurrentBucketRestoresShareNoBytes`,
`TestBucketRestoresIntoALiveCluster`, `TestSecondRestoreOfABucketInAnotherClusterNeedsSharedBytes`, `TestBulkWritesNeedVersion6`,
`TestBucketRestoreRefusesBytesThatACollectorMayHaveFreed` and `TestRangeRecordsItsLastCollectionFromVersion6`.
