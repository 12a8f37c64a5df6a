# Nothing could be deleted from a versioned bucket on a full disk

**Found by** an independent model-run test of the limits of the data.

**How it showed.** Below half of the disk reserve, none of 12,000 calls of `DeleteVersion` succeeded, and the error asked to leave out options that they did not have. Above it, they took over a minute.

**Cause.** The result has the removed version, and so does the deduplication record, for 35 s. The call therefore counted as a copy, and took as much space as it freed.

**Fix.** Without `enqueue_previous` and `change_label` it is admitted like a plain delete. A store whose disk is at its reserve records a result of over 256 bytes as expired. That is a local decision, and
needs no gate. A promoted object counts like a tombstone, so the existing limit covers the space that it takes. A request field for a result without the object would have left existing programs unable to delete.

**Cost.** The first reply is whole, but a retry at a store whose disk was full gets `deadline_exceeded`. An exact retry needs the very bytes that the call must free. The first form of this fix
answered it without `user_metadata`, which was a wrong answer instead of an error.

That weakens the promise of the first result, and is not necessary: the store could keep a bounded number of such results in memory. So it is a known issue.

**Tests.** `TestPlainVersionDeletionPassesAFullDisk` and `TestKnownBugFullDiskForgetsTheResultOfAVersionDeletion`.
