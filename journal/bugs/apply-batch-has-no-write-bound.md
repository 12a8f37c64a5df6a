# A store that caught up on attachments exceeded its memory in every boot

**Found by** an independent model-run test of the limits of the data.

**How it showed.** After 1,800 writes of 256 attachments under keys of 1,000 bytes, a restarted store with a limit of 256 MiB reached 479 MiB.

**Cause.** A job was bounded by the size of its entries and by what it read. An entry has its key once, and each of its records repeats it, so 1 MiB of entries became a batch of 80 MB.
A snapshot's log tail had neither bound, and the size of an `AckChanges` left out the key of each deletion.

**Fix.** `Batch.IsFull` also counts the stored bytes, and ends both a job and a batch of a log tail at 2 MiB. `CountBytes` counts the key once for each acknowledged change, which bounds a single entry.

**Tests.** `TestBatchIsFullByWhatItsWritesStore` and `TestLogTailIsAppliedInBoundedBatches`.
