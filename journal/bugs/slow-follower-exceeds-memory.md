# Messages between nodes took stores past their memory

**Found by** going through the messages between nodes for the mistakes of [small requests](small-requests-large-values.md) and of [the HTTP port](http-memory.md): work that is counted in the wrong unit, or only until its reply is queued.

**Symptom.** Three stores of 256 MiB took a flood of 8 KB puts, while one of them shared its CPU with three busy processes. Two peaked at 376 and 429 MiB.

| Cause | Fix |
| --- | --- |
| A leader stopped sending to a follower at 1,024 unapplied entries of one range, and an entry can have 300 KB. | The followers of a store divide the memory of its logs. One that has more than its share, and at least 64 KiB, reports the backlog at which its leader stops. |
| A checkpoint writes all unapplied entries in one batch. Two batches, the frame and its aligned copy each kept the largest size that they had ever had: up to 110 MB together. | Buffers above 4 MiB are not kept, and direct writes have 2 MiB at most. |
| That batch grew in steps of a quarter, which allocated five times its size. | Beyond 2 MiB a batch refers to the entries instead of copying them. |
| Raft's window is 4 MiB for each range, so the connection to a follower behind a slow link held up to 32 MiB. Found by reading. | It takes 8 MiB. |
| A cache did not count the replies that a cache of another cell had left unread. Found by reading. | They count against that connection's next requests. |

With the first fix alone, 16 ranges and a slow follower or link still gave 278 and 305 MiB. With the second, 264 to 272. With all, the highest peak of three runs was 252 MiB, and the next 230.

## The other messages

| Messages | Bound |
| --- | --- |
| Snapshots | A store sends 4 and receives 8 at a time, each with 4 chunks of 256 KiB and as much log tail. The receiver keeps nothing of an earlier chunk in memory. |
| Announcements | They belong to entries in flight, which the limit on writes bounds. A witness records them in its fixed table at once. |
| Checks | A witness queues 262,144 keys, and stops reading a connection with 1 MiB of unread replies. |
| Requests to initialize | 512 in 25 ms, and none to a store with 1 MiB unsent. |
| Routing updates | None to a cache with 1 MiB unsent. |
| Forwarded requests | They reserve what a client's would, on both caches. A forwarded get reserves its value before it is passed on. |
| Writes to a paused or slow store | 8 MiB for each connection. A cache of 128 MiB peaked at 114 MiB with all stores paused, and at 114 behind links of 2 MB/s. |

The rows without a figure were only read. The frame of a checkpoint is still one allocation of its whole size, and a leader holds each write twice until it is applied. Both come out of the store's headroom.

**Cost.** A follower that is stopped gets entries again with its next response, after up to 200 ms. If a majority trails, writes wait for that. The same holds for a range whose entries found a connection full.

**Tests.** `TestSlowFollowerHoldsNoMoreUnappliedBytesThanItsShare`, `TestEntriesOfManyRangesQueueBoundedBytesOnASlowLink`, `raftlog.TestLargeBatchIsWrittenWholeAndLeavesNoLargeBuffer`, `transport.TestUnreadRepliesOfAForwardingNodeCountAgainstItsRequests`.
