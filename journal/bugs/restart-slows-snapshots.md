# After a restart, each snapshot read all deduplication records of its store

**Found by** an independent model-run test of the core.

**How it showed.** With 192 ranges that needed a snapshot for their majority, the outage took 19 to 38 s if the sender had just restarted, and otherwise 3 to 5 s.

**Cause.** The index of the records groups them by range. Loaded and received records had no range, so all of one second shared one pair of key bounds.

**Fix.** A boot groups the sections by the local range in which their lowest key lies, and each received chunk is a group of its own. Only the key bounds select such a
group, because the ranges may have changed since the records were written. Stored bounds are truncated, so ranges whose keys share a long prefix still read each other's records.

**Test.** `TestSnapshotReadsOnlyTheRecordsOfItsRangeAfterABootOrATransfer`.
