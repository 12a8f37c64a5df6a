# A limit on one bucket stalled the uploads of all buckets

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** With `zephyr limit` on one bucket's account, PUTs to another bucket took 3 to 20 s instead of 0.05 s.

**Cause.** The replacement of the writer record, which all uploads of a process share, also read one request's bucket under that bucket's account.
The collector and the lifecycle pass had the same mistake, and 1,024 waiting requests of one bucket took all slots of the gateway.

**Fix.** Each upload reads its own bucket, directly after its intent. Passes over all buckets use accounts of the gateway. A bucket may hold
four times as many request slots as are free, of 1,280.

**Cost.** The read of the bucket no longer overlaps the write of the writer record. In three alternating runs on 4 CPUs of a busy host, one client
made 147 to 178 PUTs of 1 KiB per second against 134 to 140 before, and 32 clients 1,337 to 1,530 against 1,392 to 1,493.

**Tests.** `TestPutThatWaitsForItsAccountDelaysNoOtherBucket`, `TestMaintenanceMakesNoCallUnderTheAccountOfABucket` and
`TestBucketWhoseRequestsAllWaitLeavesSlotsForOthers`.
