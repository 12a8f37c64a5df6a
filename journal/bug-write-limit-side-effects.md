# Three faults of a cache's limit on writes

**Found by** an independent model-run test of the fix for [the write overload](bug-write-overload.md). The third was its suspicion from reading, which the simulation confirmed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On a link of 250 KB/s, or of 2 MB/s with 16 threads, a flood still left under one put per second. | The limit of each loop never fell below 384 KiB, which took the link longer than a write may wait. | Not fixed: see below. |
| A Go client failed up to 9% of its puts at a cache with a slow link, beside a healthy cache. | The client took every refusal for overload of the cell, and retried at the same cache until its budget was empty. | The refusal says that it is local. The retry goes to the next cache, and the first is avoided for a while if that answers within 60 ms. |
| Writes that waited for a blocked range got the account's writes to healthy ranges of the same store shed. | Their failures counted as a slow queue. | Only batches with results count. Forwarded writes had the same mistake. |

**Two fixes of the first were undone.** A minimum of 64 KiB for every delay refused sixteen sequential callers whom a store only throttled. The store then reported how long it had held each request, and the lower minimum applied only if the rest of the delay was long. That fixed the slow link. But a pause, a distant store and finally a machine without CPU all look like one, and 256 sequential callers on two busy cores failed in 4 of 4 runs. Such machines are more common than such links, so a link still needs about 500 KB/s for each loop that uses it.

**Cost.** An error has one more field.

**Tests.** `TestKnownBugFloodOfWritesTimesOutOnAVerySlowLink`, `clientcore.TestWritesLeaveACacheThatShedsThemForItsOwnQueue`, `TestWritesToABlockedRangeShedNoneToAHealthyOne`.
