# The records of copies made a verified backup impossible to restore

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After about 1,000 runs of `restore --bucket --as`, or 260 with the longest names, a backup succeeded and passed its verification. Every restore of it then failed, because the store closed the connection.

**Cause.** Each part of a backup has [the records of its buckets' copies](bucket-restore-without-bytes.md), and a restore sent 16 whole parts in one request. That exceeded the frame of 256 KiB.

**Fix.** No store needs those records, so a restore leaves them out. So does a backup in the previous part that it sends, which had the same risk. The other fields of a part are bounded.

**Tests.** `TestBackupWithManyRecordsOfCopiesIsContinuedAndRestored`.
