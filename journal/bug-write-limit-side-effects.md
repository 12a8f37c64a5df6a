# Three faults of a cache's limit on writes

**Found by** an independent model-run test of the fix for [the write overload](bug-write-overload.md). The third was its suspicion from reading, which the simulation confirmed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On a link of 250 KB/s, or of 2 MB/s with 16 threads, a flood still left under one put per second. | The limit of each loop never fell below 384 KiB, which took the link longer than a write may wait. | A store says how long it held each request. If the rest of the delay is long, the limit falls to 64 KiB, which leaves space beside one write of the largest size. |
| A Go client failed up to 9% of its puts at a cache with a slow link, beside a healthy cache. | The client took every refusal for overload of the cell, and retried at the same cache until its budget was empty. | The refusal says that it is local. The retry goes to the next cache, and the first is avoided for a while if that answers within 60 ms. |
| Writes that waited for a blocked range got the account's writes to healthy ranges of the same store shed. | Their failures counted as a slow queue. | Only batches with results count. Forwarded writes had the same mistake. |

**Wrong guess.** The lower minimum for every delay refused sixteen sequential callers whom a store only throttled, and forwarded writes that were held for congestion. Forwarded writes therefore keep 384 KiB, so a link between cells needs about 500 KB/s for each loop that uses it.

**Cost.** An error and a store's response have one more field each.

**Tests.** `TestFloodOfWritesIsShedOnALinkThatCarriesFewOfThem`, `clientcore.TestWritesLeaveACacheThatShedsThemForItsOwnQueue`, `TestWritesToABlockedRangeShedNoneToAHealthyOne`.
