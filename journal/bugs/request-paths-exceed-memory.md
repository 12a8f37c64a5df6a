# More requests took a node past its memory

Found by going through every call and HTTP path for [the mistakes of the HTTP port](http-memory.md): work that is charged by the size of its request, or only until its caller leaves.

## Method

A cluster with TLS had a cache of 128 MiB with a full table, three stores of 256 MiB and a witness. Each of 56 floods ran for 4 s, with 1,600 HTTP/2 streams, 400 HTTP/1.1 connections or up to 300 native ones, and the peak resident memory of each node was read. For crashes, about 45,000 calls had random combinations of boundary values in all fields of every call that a client or an admin may send.

## What was wrong

| Flood | Before, in MiB | Cause | Fix | After |
| --- | --- | --- | --- | --- |
| Admin calls, one kind after another | cache 165 to 415 | A call that timed out surveyed the cell on new connections, and a canceled one left them open. | Eight calls of each procedure run at once, to their end. A waiting call reserves 64 KiB. | 110 to 112 |
| Profiles | cache 549 and more, after the above | Each held a compressor or a dump of all stacks. | One is rendered at a time. | 110 to 113 |
| Nested protobuf groups | cache 131 to 144 | The decoder skips them by recursion, and the handler kept that stack. | Groups are refused. | 108 to 111 |
| JSON pages of control characters | cache 135 | Each grew sixfold in small steps, and a pool kept it. | Larger steps, and no pooling at that size. | 110 to 115 |
| Unread native refusals | cache 130 to 134 | A full budget left no margin for the runtime. | Small caches have a smaller budget, and 12 MiB are set aside. | 114 to 125 |
| Admin frames of 130,000 empty messages | witness of 64 MiB: 121 | They were decoded before they were refused, and a witness had no limit on its heap. Its table also left no space for the binary. | Messages are counted first. A witness divides its memory as a cache does. | 68, of 128 |
| `Import` | store 239 | Calls waited for the range without a bound. | `Import` and `PrepareImport` reserve their size while they wait. | 187 to 200 |

Two more faults were found by reading. A client could set `hop_count` and pass `--max-in-flight`, so a cache now ignores that field from anybody but a node. And [an imported key of any size was committed](oversized-imported-key.md). The random calls crashed no node.

## What one flood left to the next

The figures above are from several runs. In a last run of all 56 floods in a row, the cache reached 129 and 131 MiB in two of them, which alone gave 114 and 113. **The first guess,** the collector's timing, was wrong. Native floods of gets, puts and listings in a row took a cache with 8 threads to 140 MiB, and a heap profile showed why: 25 MB of finished operations, batches and buffers that the loops kept for reuse. They held no reservation, so the next flood had the whole budget again. Each pool had a limit in items, and an item could keep slices of any size.

The pools now count bytes, and those of all loops together have a thirty-second of `--memory`, which the table gives up. By default a cache also has at most one thread for each 32 MiB, because of a loop's fixed buffers. The same floods, with the 4 threads of that default, peak at 119 MiB.

## The paths and their bounds

| Port and sender | Path | Bound |
| --- | --- | --- |
| Both, anybody | Handshake | A budget for each port. A native one ends after 32 KiB of TLS records. |
| HTTP, anybody | `/healthz`, `/readyz` | 20 KiB each. Without a certificate the connection ends after the response. |
| HTTP, any role | Every request | 20 KiB, its headers, and four times its body. An unread response is charged, and its connection can be evicted. |
| | Get, Put, Delete | The largest object, until the cache replies. |
| | List, ListGarbage | Two pages until the cache replies, and then three times the page. |
| | AckGarbage | 1 KiB for each entry. |
| | A compressed body | 256 KiB, at which decompression stops. |
| | Reflection | 4 KiB for each request of a stream. |
| | `/discovery` | One line. |
| | `/metrics` | One at a time. |
| HTTP, admin | GetStatus, ListRanges, LocateKey, Split, Drain, Remove, Verify, Recover, `/status/` | Eight of each at a time. One listing of ranges grows with their number, as the routing tables do. |
| | ExportPart | One for each MiB of `--memory`. The store's exporter has its own limit. |
| | Profiles and symbols | One at a time. The runtime allows one CPU profile and one trace. |
| | `/faults/partition` | A body of 1 MiB. |
| Native, client, on a cache | Every frame | 64 KiB and 4,000 nested messages. Reading pauses at 64 KiB of unread replies. |
| | Get, Put, Delete, AckGarbage | The operation, its key and body, and the value before it is copied. |
| | List, ListGarbage | Two pages. The request is copied, so unknown fields are not kept. |
| | WatchRouting | Once for each connection. The spans are left out if the budget has no space. |
| | Ping, and any refusal | The charged reply. |
| Native, client, on a store or witness | Any | A frame of 256 bytes, which is refused. |
| Native, admin, on a store | Every frame | 256 KiB and 4,000 nested messages. A witness refuses all but Ping. |
| | Probe, Bootstrap, ListCells | The charged reply. |
| | PrepareImport, Import | Their size, and 64 KiB for a reply with records. |
| | UploadChunk | A number of open uploads that follows `--memory`, each with 32 chunks. |
| Native, node | Reads, writes, Raft, snapshots, checks, announcements, control | See [the entry on those](slow-follower-exceeds-memory.md). |

## Suspicions that were no bug

- Compressed bodies, logs of failed handshakes and the 4 KiB by which net/http exceeds the header limit are covered in [the earlier entry](http-memory.md).
- A replayed datagram delivers nothing, on its own connection or another. `TestInvalidDatagramsDeliverNothing` and `TestDatagramOfAnotherConnectionDeliversNothing` show that.
- A cache, a store and a witness each refused a certificate of another authority on the native port.
- `replaced_at` was once 48 ms before the client had sent the put. A loop reads the clock once per iteration, and can receive a request later in it. The time is the leader's, and nothing promises its order against a client's clock.
- A Go client had once failed on one key for 5.3 s while a store was cut off from one cache and two witnesses. In six such cuts, four of them of the leader, no call failed. Gets took at most 56 ms and puts 1.1 s.

## Cost

A ninth concurrent admin call of one kind waits, and a canceled one runs to its end. A cache below 200 MiB admits fewer clients: at 128 MiB their budget is 24 MiB instead of 32. Below about 900 MiB, the table of a cache is up to 12 MiB and a thirty-second smaller, and that of a witness is smaller too: 50 MiB instead of 96 at 128 MiB. A native AckGarbage with over 4,000 entries ends its connection.

## Tests

`TestCanceledCallKeepsItsConcurrencySlot`, `TestNestedGroupsAreRefusedBeforeTheyAreDecoded`, `TestFrameOfEmptyMessagesIsRefusedBeforeItIsDecoded`, `TestWaitingCallHoldsItsMemoryUntilItsReply`, `TestPartsOfAWitnessFitItsMemory`, `TestHopCountOfAClientDoesNotPassTheRequestLimit`, `TestBurstLeavesNoMoreThanPoolBytesBehind`, `TestBufferPoolDropsTheLargestBeyondMaxBytes`. The margin of a small cache, the growth of JSON pages and the limit on profiles were only measured.
