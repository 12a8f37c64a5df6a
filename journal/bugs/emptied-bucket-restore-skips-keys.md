# The restore of a bucket succeeded without the objects that an interrupted run had loaded

**Found by** an independent model's reading of the command.

**How it showed.** An operator kills the restore, empties the bucket, and runs the same command again. It took the operator's deletes for those of clients, skipped the keys, and exited with 0.

**Cause.** The bucket was empty, so the command did not ask for `--resume`, and still continued the earlier run.

**Fix.** Without `--resume` it refuses to skip any key, and names that flag and `--recreate-deleted`.

**Test.** `TestBucketThatWasEmptiedAfterAnInterruptedRestoreNeedsAFlag`.
