# Three faults of a cache's limit on writes

**Found by** an independent model-run test of the fix for [the write overload](write-overload.md). The third was its suspicion from reading, which the simulation confirmed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On a link of 250 KB/s, or of 2 MB/s with 16 threads, a flood still left under one put per second. | The limit of each loop never fell below 384 KiB, which took the link longer than a write may wait. | That minimum falls while one write after another completes too late. See below. |
| A Go client failed up to 9% of its puts at a cache with a slow link, beside a healthy cache. | The client took every refusal for overload of the cell, and retried at the same cache until its budget was empty. | The refusal says that it is local. The retry goes to the next cache, and the first is avoided for a while if that answers within 60 ms. |
| Writes that waited for a blocked range got the account's writes to healthy ranges of the same store shed. | Their failures counted as a slow queue. | Only batches with results count. Forwarded writes had the same mistake. |

**Two fixes of the first were undone.** A minimum of 64 KiB for every delay refused sixteen sequential callers whom a store only throttled. The store then reported how long it had held each request, and the lower minimum applied only if the rest of the delay was long. That fixed the slow link. But a pause, a distant store and finally a machine without CPU all look like one, and 256 sequential callers on two busy cores failed in 4 of 4 runs. Such machines are more common than such links.

**The third fix asks only whether the work is wasted.** While at least half of the minimum is in flight and one completion after another has taken over 800 ms, it falls by a factor of e in each 800 ms, down to a twentieth. It returns while requests are in time, at least three times as slowly. Nothing changes where requests are slow but in time, after a pause, whose backlog completes at once, or with a disk that answers only every second. Forwarded gets of 8 KB collapsed on the same link, for the same reason, and have the same fix. With equal speeds in both directions their goodput swung between 2% and 100%. Fetches from a store recovered by themselves, after 5 s.

Its first version had a regression, which an independent model-run test found. The minimum fell however little was in flight, and returned only below 400 ms. With a store 450 ms away, 5 s at 850 ms left 32 sequential callers at 15 puts per second instead of 70, without end.

In the simulation, four times the capacity of a link of 250 KB/s gets 32, 12 and 16 puts in its first seconds and then 30 or 31 in each, where it got 32, 12 and then none. On real processes with such a link, a quiet tenant got 107 of 119 puts through, and none of 53 before. That onset remains, because the evidence for the fall is the timeouts themselves.

**Still open: a burst on a very slow link.** An independent test limits the link to 2 MB/s with a proxy that shares a Python process with 500 callers, so the proxy lacks CPU. Each row is one flood of 60 s:

| Code | Callers | The link carried | The quiet tenant's puts that succeeded |
| --- | --- | --- | --- |
| Current | In the proxy's process | 147 KB/s | 17 of 45 |
| Current | In another process | 1,666 KB/s | 348 of 348 |
| 07d79ff | In another process | 1,746 KB/s | 0 of 52 |

In the first row the quiet tenant got `unavailable` or `deadline_exceeded`, and never `resource_exhausted`. It started after 5 s, so this is more than the onset.

The simulation needs no unsteady rate for that, which was the first guess. Its links carry a constant 150 KB/s to each store, and sequential callers put 8 KB:

| The flood | Sent in its first second | Longest delay on a link | The quiet tenant fails for about |
| --- | --- | --- | --- |
| 500 callers that start 10 ms apart | 0.5 MB | 2 s | 3 s |
| 100 that start at once | 2.4 MB | 10 s | 14 s |
| 200 at once | 4.8 MB | 21 s | 34 s |
| 500 at once | 12 MB | 56 s | 90 s |

**The cause** is that a `DelayLimit` limits nothing until slow work has completed. The whole first burst enters the connection, up to 8 MiB, and cannot be withdrawn when it expires. Every later write waits behind it. Two things prolong that. A batch of 64 KiB takes the link over 300 ms, so the leader seems unresponsive, and the cache sends the burst to a follower and then to the leader again. And after `writeGracePeriod` the queued writes no longer count, so others are admitted. Each of these experiments had 200 callers:

| Change | The quiet tenant fails for about |
| --- | --- |
| At most 384 KiB are unanswered at a store | 4 s |
| No write is sent again because of a silent leader | 15 s |
| A grace period of 500 s | 25 s |

None is a fix: the first would shed bursts on fast links too, and the second is how writes leave a paused leader. A fix would keep writes in the cache until the connection can take them, so that expired ones can be dropped. The delays of the real proxy were not measured, and most of its failures were `unavailable`, whereas the last one of each simulated flood was `deadline_exceeded`.

**Cost.** An error has one more field. If every write takes over 800 ms for seconds on end, for whatever reason, a loop with over 192 KiB in flight at a store refuses writes that might have completed, until some time after that has ended.

**Tests.** `TestLastingFloodOnAVerySlowLinkIsShedWithoutCollapse`, `TestKnownBugVerySlowLinkLosesGoodputAtTheOnsetOfAFlood`, `TestKnownBugBurstOnAVerySlowLinkFailsAQuietTenantLongAfterTheOnset`, `admission.TestMinimumFallsOnlyWhileLateWorkKeepsCompleting`, `clientcore.TestWritesLeaveACacheThatShedsThemForItsOwnQueue`, `TestWritesToABlockedRangeShedNoneToAHealthyOne`.

**Later.** The bugs of slow links are fixed, and these limits are gone. [The design that replaced the limiters](../admission.md) has the measurements.
