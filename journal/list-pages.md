# LIST pages

## Problem

LIST was 1.4% of the operations of `main`, a fifth of the servers' CPU and four fifths of the bytes into a cache. An operation lists about
four objects of 200 bytes, nearly all from the directories of `lake`. On real machines those bytes end a cell's throughput. Only leaders
scanned, so one store could carry over half of them.

## Encoding

The items of a reply are still a `ListResponse`, with one more field that holds a page in the engine's encoding. So ranges concatenate,
a cache forwards bytes, and one function restores the public message.

`main` with 4 million keys at 450,000 operations/s on 12 cores of a quiet machine, three alternating runs of 15 s. Both builds have the
same engine, and neither has the page cache below:

| Build | Bytes into the caches per operation | Server µs per operation | Client µs per operation | `lake` LIST p50, ms |
| --- | --- | --- | --- | --- |
| Plain objects | 910 to 914 | 22.4 to 22.9 | 25.8 to 26.0 | 6.9 to 7.8 |
| Copied and encoded pages | 467 to 472 | 23.1 to 23.4 | 26.6 to 27.4 | 9.7 to 11.0 |

**Wrong guess: half the bytes would pay for the encoder.** On loopback they did not. In a profile, scans took 1.5 µs per operation instead
of 1.05, of which 0.8 was the encoder, and the caches' encryption and copies fell only from 0.85 to 0.5. The directories that are listed
most are those being written, so their objects are in memtables and have no page to copy.

| Change to the encoder | ns per object in `BenchmarkWriter` |
| --- | --- |
| Pages end at 16 KiB encoded, so the builder measures after each object | 240 to 264 |
| Pages end at 32 KiB decoded, and are encoded in one batch | 171 to 197; 8 and 64 KiB are the same |
| A cache keyed by a hash of the records, on a hit | 30, and 240 on a miss |

That cache, which the next section replaces, needed no invalidation, and took 1/128 of a store's memory, up to 64 MiB. In one profile of each build at 200,000 operations/s, it took
the writer from 0.72 to 0.43 µs per operation, and whole scans from 1.42 to 1.31, which is 6% of the servers' CPU.

## Reusing a page up to the first write

The hash of the records later had to become SHA-256, and was then a fifth of a scan. A hit still read, merged and copied every record.

**Roofline.** A LIST of `main` has 264 objects in 22.7 KB. Copying those from memory takes 2 to 3 µs. About 40 of the objects follow a write that no earlier page had, mostly in the small directories of `state` and `web`, and cost
300 ns each to read and encode. Most scans need their seeks too, about 10 µs of cache misses. So the floor with this encoding is near 25 µs.

| Way to know that a chunk is current | Why not |
| --- | --- |
| An ordered index of the cached spans, searched for each write | By estimate 300 ns per write on each replica, which is 10 µs per LIST. |
| A fingerprint of each record's position in its memtable or file | It still walks all keys, and each flush changes it. |
| A counter per directory | The directories that are listed most get several puts between two LISTs. |
| **The lowest key written in each watched directory** | Chosen. A directory that grows at its end, or whose first page is a small part of it, stays valid below that key. |

The engine reports each batch to a table of 64-byte slots, and a cached page has checkpoints from which a scan can continue. A whole hit opens no view. A page is admitted at its second scan.

`BenchmarkScansOfMain` gives one store all writes of `main` and a third of its LISTs, from an empty cache. Three alternating runs on a shared Xeon, in µs per scan:

| | All | `lake` | `logs` | `state` | `web` |
| --- | --- | --- | --- | --- | --- |
| Hash of the records | 88, 91, 85 | 161, 167, 157 | 81, 82, 77 | 53, 55, 50 | 53, 55, 51 |
| Lowest written key | 47, 50, 45 | 58, 61, 56 | 55, 60, 54 | 39, 42, 38 | 37, 41, 37 |

The table costs about 150 ns per write in a profile, or 5 µs per LIST, which the rows above leave out. The bytes per page are unchanged.

`BenchmarkScanPage` repeats one page, in µs before and after, as medians of three. A page ends at 256 KiB, so it has 245 objects of 1 KB, or 33 of 8 KB.

| Metadata, `max_keys` | Unchanged, in a file | Unchanged, in a memtable | First key written each time |
| --- | --- | --- | --- |
| 32 bytes, 10 | 9.6, 0.5 | 9.0, 0.5 | 9.5, 8.8 |
| 32 bytes, 1,000 | 33, 1.7 | 181, 1.6 | 321, 341 |
| 1 KB, 10 | 19, 0.5 | 13, 0.6 | 47, 28 |
| 1 KB, 1,000 | 54, 4.6 | 259, 4.3 | 318, 242 |
| 8 KB, 10 | 90, 1.8 | 5.6, 3.2 | 12, 16 |
| 8 KB, 1,000 | 305, 4.7 | 17, 8.4 | 20, 32 |

The last column is the cost: a page that is never reused is copied into the cache for nothing, and a write near its start discards the chunks after it, which the hash kept.

Single runs on a machine whose speed varied by 40%, as the ratio of a scan to a write, which was 44:

- A quarter of the memory gave 49, so the cache now takes 1/64 of a store's memory, up to 256 MiB.
- Chunks of 10 KiB instead of 32 gave 45. Refusing pages of fewer than 16 items changed nothing, so none is refused.
- Sending all LISTs of a directory to one store gave 38. That is 0.1 µs per operation, and would put a hot directory on one cache, so clients still choose at random.
- Pages with plain values and front-coded keys for all that is encoded anew gave 35, and a third more bytes, whose encryption and sending cost about as much. Using them only below 8 KB gave 39 and 8% more bytes. Neither is used.
- The first version cached only first pages. A repeated later page in a memtable then took 332 µs instead of 190. Watches now share a directory's slot, and it takes 1.7.

### On the loop or on a worker

In a profile of LISTs alone, handing a scan to a worker and back was 11% of the servers' CPU, or 20 µs, and the loop's own share of that exceeded the copy of a cached page. So the loop answers whole hits itself.

Commit `fa7c455c` had views that never block, so that a loop could run any short scan. They were never used, and are gone: the loops of a cache beside its store are the first to saturate, and the other scans would add about 0.5 µs to their 11 per operation.

Of the copies that remain, into the reply, its frame and its TLS records, each is 1 to 2% of a LIST in that profile, so none was removed.

### On a cluster

Half the scan is far less than half a LIST. `main` with `--key-scale 0.2` at 380,000 per second, caches beside the stores on 12 EPYC cores, 9 s of warm-up and 7 s measured, in alternating runs. The first run of each row had 2 to 16% steal, and the others under 1%:

| Build | Server µs per operation | Worst get p99, ms |
| --- | --- | --- |
| Hash of the records | 24.1, 22.0, 22.5 | 22.5, 4.7, 4.8 |
| Lowest written key, and hits on the loop | 22.8, 21.7, 21.9 | 8.8, 4.7, 5.1 |
| Hash of the records, and a workload without LISTs | 20.2, 18.7, 17.3 | 6.7, 4.3, 4.0 |

The gain of 0.3 to 0.6 µs per operation on the quiet runs is what 41 µs less per scan predicts, but it is near the noise, and the tail did not move. LISTs still cost 3 µs per operation or more at this load, of which scans are under 1. So **the goal of halving a LIST is missed.**
I did not find the rest. Wake-ups of threads that would otherwise sleep are my guess: on three busy CPUs of a Xeon, one pair of runs with and without LISTs differed by only 1.8 µs, or 125 µs per LIST, with 60 in scans.

## Copying a stored page

A scan copies a page if no other run or memtable has a key in it, it has no deletion, it ends inside the request and the range, and it fits
`max_keys`. The scan still decodes its keys, to look for the delimiter. Two properties of a page had to change:

- **A page kept traces of the record that did not fit into it**, which may belong to the next bucket. A dictionary column held its whole
  text, and a number column its value as the minimum. The builder now drops that text. If the rejected key lacks the page's common prefix,
  it computes the statistics again. A rejected record within the prefix can still widen a column.
- A page of 4 KiB can decode to megabytes. Its header now has the decoded size, which counts against the 256 KiB of a reply.

## Spreading scans

A hash of the start key picks the replica, so the stores' page caches still hold different directories. A follower learns of a commit only
with the next append or heartbeat, up to 50 ms later, so one with a waiting read asks the leader for it. A follower that lacks the entry
refuses at once, and the leader serves the retry. At most 2% of the LISTs were retried.

In two profiles, the three stores had 24, 42 and 34%, and 33, 34 and 33% of the scans' CPU. A few hot directories keep that uneven.

## Charging

A scan was charged by `max_keys`. It now reports its work: seeks, encoded and copied objects, and deleted keys if it stopped at their limit.
A store admits a scan at the moving average of its account's recent scans, and the split policy gets the real cost. The weights are
estimates from the profile. A cache still admits by `max_keys`, which bounds the bytes that it may hold.

## A direct path from store to client, on paper

The pages are now about 270 of the 465 bytes. Sending them directly would leave about 200, and save the cache one decryption and one
encryption of them, about 0.5 µs per operation with the kernel's copies. Against that:

- The cache must check the witnesses first, so a LIST gains a round trip for a redirect, or stores connect to clients.
- Every client needs connections to the stores of every cell, and stores need the budgets, authorization and frame checks for clients.
- The bytes still leave a store and reach a client, and the target counts them either way.

Not built.

## The whole cost of a LIST

Profiles of a whole cell accounted for the rest that the scans had left unexplained. A LIST cost about 60 µs on a cache's loop, 13% of its time: 24 in the kernel's TCP send, 13 in TLS and three copies,
11 to copy a hit or wake a worker, 9 for a request over TCP, and 4 to finish. A worker spent 62 to 75 µs more on the scan, of which 20 to 34 encoded objects, and waking it cost about 13. The watches cost 6.
Half of the process's garbage came from the page cache's buffers and those of the replies. The loops saturate first, so a microsecond there is worth about three elsewhere.

**Wrong guess:** that a LIST which waits for its barrier makes followers apply in small batches. Apply differed by 0.13 µs per operation with and without LISTs, most of it the watches.

**Roofline** for the mean page of 23 KB, on a Xeon: 3 µs to read it from memory, 6 to 10 for AES-GCM, about 15 for the kernel to copy and deliver it, 5 for the request and its check, and about 20 for
the seeks and the 40 new objects. That is about 50 µs. The 86 bytes per object are close to their entropy, so a denser encoding would gain little.

| Change | Gain by itself |
| --- | --- |
| The first 32 KiB of new objects stay plain. The cache encodes a page's plain objects once it has sent them again twice, plus 32 KiB. | `BenchmarkScansOfMain`: 45.5 to 35.8 µs per scan, for 22.7 to 27.4 KB. Encoding takes about 330 ns per object in such short batches, and sending the 110 bytes that it saves about 95. |
| A client sends the listings of a prefix to one cache, unless that is twice as slow as a random other or grants no credit. | The same benchmark: 35.8 to 26.0 µs, and 104 to 102 bytes per object. A write is then read once instead of three times. That third of the directories has slightly shorter pages, of 245 objects instead of 263. |
| The page cache keeps its items in blocks of 2 KiB, and a loop keeps 64 buffers instead of 16. | No garbage from items. Not timed alone. |
| A loaded loop passes pages above 3 KiB to a worker, which frames, encrypts and sends them. Hits above 32 KiB are copied by a worker too. | 31 µs per LIST leave the loop, in a profile. The loop pays for one more wake-up per iteration with a page. |
| A request for a page may be a datagram, unless another page is in flight on its connection. | It no longer forces its batch onto TCP. Not timed alone. |

Together, in profiles at 200,000 to 230,000 operations per second on a shared Xeon, a LIST takes a cache's loop about 13 µs instead of 60 on the EPYC. The scan takes 44, the send 32, the wake-ups about 13 and the watches 6.
That is 108 µs in all instead of about 155, and twice the roofline. So **the total is not halved**, only the part on the loops. Alternating runs of 12 s at 240,000 per second on 6 CPUs:

| | Steal | Busy share of the cache loops | Get p99 / p99.9, ms | Write p99 | LIST p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 4.6%, 2.0% | 67%, 60% | 7.2 / 74, 7.4 / 126 | 124, 111 | 96, 135 |
| After | 1.5%, 4.8% | 55%, 58% | 4.0 / 8.2, 5.1 / 7.6 | 15, 15 | 9.7, 9.6 |

Each run before had a pause of over 100 ms, whose cause was not examined. Other shapes, in `BenchmarkScanPage` with the first key written each time, as medians of three noisy runs in µs before and after:

| Metadata | 10 objects | Up to 1,000 |
| --- | --- | --- |
| 32 bytes | 10.1, 6.7 | 304, 236 |
| 1 KB | 27, 7.0 | 362, 429 |
| 8 KB | 18, 18 | 36, 33 |

Hits cost the same. Copying block by block had doubled the time of a large hit, so adjacent blocks are copied at once.

The worker and the loop share a connection's stream under a mutex. A state in which the worker owns the stream would have held other replies until it had run, and would have had to postpone the close of the socket.
Replies to gets are datagrams, and take no lock.

Not built:

- **One worker for the scan and the send.** It would save a wake-up and a copy between CPUs, about 10 µs. But the second check of the replica, the barrier and the token would have to leave the loop.
- **Stored pages with the newer records beside them,** for the client to merge. Most listed objects are in memtables, and a client would receive deleted objects.
