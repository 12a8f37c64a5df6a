# Small requests for large objects exceeded a store's memory

**Found by** an independent model-run test of the storage engine and the disks.

**Symptom.** 13,000 concurrent deletes with `enqueue_previous`, of objects of 8 KB, took all three stores from `--memory 256MiB` to 625 to 720 MiB. Under a memory limit each boot replayed the same entries and was killed again. A follower that caught up, bursts of failing `if_absent` puts and bursts of gets did the same on a smaller scale.

**Cause.** Every bound counted the bytes of requests. A delete of ten bytes can read a value of 35 KB and copy it into a garbage record, a deduplication record and its result. A get was not held back by its connection's unsent replies.

**Fix.**

- An entry has at most 64 writes that copy their previous value, because an entry is applied atomically.
- Conditions are read 64 at a time.
- An apply job ends after the entry with which it has read 512 KiB. Charging the largest value in advance would have made jobs of small objects tiny.
- Point reads wait while their connection has 2 MiB unsent. The running lookups are bounded as if each found the largest value, and a queued read keeps no large value.
- The writes in flight are bounded by a sixteenth of the memory, at least 24 MiB. `return_previous` is charged for its reply, and a request keeps no body of a refused write.
- A cache copies a List or ListGarbage request, which otherwise retained a frame of up to 64 KiB.

The same deletes now peak at 194 MiB, the conditional puts at 128 MiB and the gets at 225 MiB. Imported records, verification and backups already stream their data. [Scans](read-overload.md) had the same mistake.

**Cost.** The page cache loses a thirty-second of the memory and the bound on writes: 32 MiB of 256 MiB, and 192 MiB of 4 GiB. One range has at most 2,048 copying writes proposed at once. An oversized entry that is already in a log is still applied whole.

**Tests.** `TestDeletesOfLargeObjectsAreAppliedInSmallBatches`, `TestConditionsOnLargeObjectAreReadInSmallGroups`, `TestStoreReadsValuesNoFasterThanItsRepliesLeave`, `cache.TestListingsRetainEveryKnownFieldAndNoFrame`.
