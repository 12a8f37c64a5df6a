# Nothing could be deleted from a versioned bucket on a full disk

**Found by** an independent model-run test of the limits of the data.

**How it showed.** Below half of the disk reserve, none of 12,000 calls of `DeleteVersion` succeeded, and the error asked to leave out options that they did not have. Above it, they took over a minute.

**Cause.** The result has the removed version, and so does the deduplication record, for 35 s. The call therefore counted as a copy, and took as much space as it freed.

**Fix.** Without `enqueue_previous` and `change_label` it is admitted like a plain delete. A promoted object counts like a tombstone, so the existing limit covers the space that it takes. A request field for a result without the object would have left existing programs unable to delete.

A store whose disk is at its reserve still stores the results while its records take at most an eighth of the free space. Beyond that, each replica keeps a result of over 256 bytes in memory, and stores the record as expired. The memory is
what the index of the records may take and does not need, and the engine lends it. Once that is used up, the oldest results are evicted. These are local decisions, and need no gate.

**Earlier forms.** The first answered a retry without `user_metadata`, which was a wrong answer instead of an error. The second kept no large result on a full disk, so every such retry got `deadline_exceeded`.
A third evicted nothing, and stored the results again once the memory was full. On disks of 300 MiB under stores of 256 MiB, 12,000 deletions of 8 KB then took 37 s instead of 2, and in another run puts were still refused 20 s later.

**What remains.** A restart or an eviction loses a result in memory, and a snapshot does not carry them. A result that outlives a crash needs the very bytes that the call must free, for 35 s. Storing all of them would close the gap, but no
`DeleteVersion` would then free any space within that time, and the puts of all tenants would wait for it.

**Tests.** `TestPlainVersionDeletionPassesAFullDisk`, `TestRetryOfAVersionDeletionOnFullDisksGetsItsFirstResultFromAnyLeader`, `TestResultBufferIsBoundedAndExpires` and `TestKnownBugRestartOnAFullDiskForgetsABufferedResult`.
