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

The cache needs no invalidation, and takes 1/128 of a store's memory, up to 64 MiB. In one profile of each build at 200,000 operations/s, it took
the writer from 0.72 to 0.43 µs per operation, and whole scans from 1.42 to 1.31, which is 6% of the servers' CPU.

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
