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

An earlier release has recorded no copy, and the fourth test showed that a restore of the original misses one. Two rules without a look at the data fail. The age of the backup decides nothing,
because a backup from after the upgrade has the same locations. A refusal in every upgraded cluster would last for good, and operators would pass the flag by habit. The refusal where a record may be lost had that fault too.

So a missing record now causes a search instead of a refusal. A range notes its upgrade, and a part of a backup says if its records are complete. Otherwise the command sorts the keys and locations of the backup into a file,
and compares the objects, versions, attachments and garbage of every range with it. A copy has the same keys, so after each page the search skips to the next key of the file. A copy that was deleted and collected leaves no trace,
so the collections of all ranges then count.

Reading that design for sequences showed two gaps. A copy from a backup without records can arrive before an original whose own backup has all of them, so such a restore from another cluster marks every range.
A mark in one fixed range would have made every restore depend on that range. Two concurrent restores that no record links see nothing of each other before they load, so each searches the restored buckets again at its end.

Concurrent restores that refused each other left their open spans, which counted as copies. No entry withdraws the span of an import, and a mark that it was refused could hide a concurrent run of the same input.
A restore now first opens a span without a key as its claim, checks, and closes that claim if it refuses. A later test killed two restores with their claims, so every refusal also closes the earlier claims of its target.

**Cost.** The search needs every range, and lasts for good in an upgraded or restored cluster. It reads at least one page per range and keyspace, and all of a bucket whose keys interleave with more restored ones than it has pages.
In a cluster of 1.3 million objects in 20,000 buckets on 4 shared cores, one run each, restoring 100 objects took 0.5 s instead of 0.14 s with the flag, and 100,000 took 2.3 s instead of 0.5 s.
A store of version 4 knows no keyspace of histories, which had made every bucket's restore time out there. Such a range now counts as having none.
Recording a range's last version at its upgrade could spare it for later buckets, and is not built. A restore makes up to four more log entries. A range with a collector rewrites its descriptor record once a minute.
Scripts that restore a bucket beside collectors need the flag.

**What remains.** The command cannot see another cluster that shares the bytes, nor a location that a client has put under another key.

**Tests.** `TestBucketRestoreFindsTheCopiesThatOtherClustersHaveMade`, `TestBucketRestoreRemovesTheGarbageOfACopyWithoutARecord`, `TestBucketRestoreChecksTheGarbageAndTheRecordsOfCopies`, `TestRefusedBucketRestoreDoesNotCountAsACopy`,
`TestRestoresThatWereKilledWithTheirClaimsDoNotBlockEachOther`, `TestBucketRestoreThatHasLostItsClaimChecksAgain`, `TestBulkLoadsDoNotTrustTheMissingRecordsOfAnEarlierRelease`, `TestBucketRestoreFindsACopyWhoseBackupHasNoRecord`,
`TestBucketRestoreSearchesStoresOfVersion4`, `TestLastOfTwoConcurrentRestoresWithoutARecordFails`, `TestRestoredClusterRestoresABucketThatSharesNoBytes`, `TestSearchFindsExactlyTheBucketsWithAKeyAndItsLocation`,
`TestBucketRestoresIntoALiveCluster`, `TestSecondRestoreOfABucketInAnotherClusterNeedsSharedBytes`, `TestBulkWritesNeedVersion6`,
`TestBucketRestoreRefusesBytesThatACollectorMayHaveFreed` and `TestRangeRecordsItsLastCollectionFromVersion6`.
