# A full disk or change queue refused the retry of an applied write

**Found by** an independent model-run test of the core, by reading.

**How it showed.** A scenario confirmed it: the retry of an applied put got `resource_exhausted` for as long as the disk or the queue was full, so its caller never learned the first result.

**Cause.** The leader checked for space before it looked for a deduplication record.

**Fix.** Before it refuses a write for space, the leader looks for that record, and admits a write that has one.

**Test.** `TestRetryGetsItsFirstResultWhileTheDiskOrTheQueueIsFull`.
