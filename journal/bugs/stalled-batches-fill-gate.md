# Two stalled batches filled the gate

**Found by** an independent model-run test of the clients' limits.

**How it showed.** Two batches of 1,000 gets of 5.5 KB each had one key in a paused cell. A proxy of 128 MiB refused every call of every account until their deadline.

**Cause.** A batch stalled with the few KiB that its ticket still held. The memory of its replies was then charged to the stalled work without a test of its share, up to 80% of the gate for each batch.

**Fix.** That charge needs a share like any other. Without one the batch answers at once, with `unavailable` for the operations that wait. The backend's callbacks then keep only those operations, and no longer the replies of the others.

**Cost.** On a small node, only one batch with megabytes of results waits for an unavailable range.

**Tests.** `TestBatchesThatWaitWithLargeResultsLeaveMemoryToOtherAccounts`.
