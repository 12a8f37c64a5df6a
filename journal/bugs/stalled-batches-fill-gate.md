# Two stalled batches filled the gate

**Found by** an independent model-run test of the clients' limits.

**How it showed.** Two batches of 1,000 gets of 5.5 KB each had one key in a paused cell. A proxy of 128 MiB refused every call of every account until their deadline.

**Cause.** A batch stalled with the few KiB that its ticket still held. The memory of its replies was then charged to the stalled work without a test of its share, up to 80% of the gate for each batch.

**Fix.** That charge needs a share like any other. Without one the batch answers, with `unavailable` for the operations that wait. The backend's callbacks then keep only those operations, and no longer the replies of the others.

**The first version ended a lone batch at a commit of 350 ms,** as an independent model-run test of the fix found: its charge of 80% did not fit beside its own ticket. A batch now counts for at most 48% of the gate, and one without a share ends only at an age of 1 s.

The same test found that the callbacks still reached the results, through the call's reservation. Compressed batches took a cache of 128 MiB to 150 MiB. A closed batch now drops that reference (`TestPendingOperationsDoNotKeepTheResultsOfTheirBatch`).

**Cost.** On a small node, only one batch with megabytes of results waits longer than that for an unavailable range.

**Tests.** `TestBatchesThatWaitWithLargeResultsLeaveMemoryToOtherAccounts` and `TestLargeBatchesOutlastAPauseOfTheirRange`.
