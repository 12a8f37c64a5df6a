# The garbage queue

## Problem

`return_previous` tells a front end which object it replaced, but only if it survives until the reply. The S3 gateway
made up for that with a sweep, which listed every key and held every blob ID in memory.

## Where the records are

A record must commit with its write and follow its object through splits, merges and moves, because `AckGarbage` finds
it by the object's key. `ListGarbage` must not pass live keys, nor `List` garbage. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Directly after the object's key | Snapshots and backups need no change, but each kind of listing passes the other's keys. |
| Under a prefix at the start of the range's span | A split would move records, and a span such as `["a", "a\0")` has no room. |
| Local records by range ID | Splits and merges would rewrite them. |
| One record per key with all its versions | Each write reads and rewrites a value without a bound. |
| A second span that mirrors the range's span | A split still changes only descriptors. Whatever handles a range's span handles two. |

The key has to sort like the object's key although a version follows it, and keys may contain zero bytes. Escaping those
doubles the longest key. UTF-8 has no byte 0xff, so adding 1 to every byte frees 0x00 as a terminator at no length.

The second span needed an ingestion of several spans, so that a snapshot stays atomic, and a zone in the engine, so that
no file covers both kinds. Repair maps a damaged file back to object keys and is otherwise unchanged. A range's size
includes its garbage: otherwise the ranges of a deleted bucket, whose garbage is retained for days, would merge into one.

## Acknowledgements

An acknowledgement is a write with two flags and the version in `if_version`, so the cache routes, batches and retries
it with the existing code, and other writes carry no further byte. It has no deduplication record, because no version is
enqueued twice. Witnesses learn the hash of the garbage key. That makes the next listing wait for it, and leaves the
cached live object valid.

A page ends at 40 KiB of names, so that its acknowledgement fits a native frame, and an HTTP request even if JSON
escapes every byte. Pages of the main workload's keys thus have about 530 entries.

Two empty locations count as different. A front end that sets the flag without locations finds its bytes in another way.

## The age

An index by time would give the oldest entry and `min_age` with one seek, but it doubles the writes and cannot split by
key. So each store passes over its records in the background, 32,768 per second, and `min_age` is a filter. A collector
under a long retention should therefore pass rarely.

## Cost

All nodes ran on 6 CPUs and in 1,000 MiB, with 10 million keys in 3.3 GB. The runs alternated on one data directory, for
12 s each after 8 s of warm-up, while other work shared the disk. Latencies are those of the worst class. No run had an error.

| Workload | `enqueue_previous` | Disk reads per op | Server CPU, µs per op | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| Main, 30,000/s | no | 0.48, 0.51, 0.51 | 110, 113, 107 | 5.8, 6.8, 5.8 | 11, 21, 10 |
| | yes | 0.58, 0.56, 0.57 | 115, 113, 118 | 7.0, 6.0, 6.6 | 19, 12, 18 |
| Uniform overwrites, 10,000/s | no | 0.01, 0.20, 0.09 | 214, 192, 240 | 5.5, 5.5, 6.9 | 11, 10, 15 |
| | yes | 2.81, 2.86, 2.88 | 262, 272, 282 | 7.1, 7.2, 7.6 | 21, 16, 42 |

The cost is one page read on each of the three replicas. A leader that read the value before proposing would save two of
them, but it would have to order that read against the range's writes in flight. That was not tried.

These runs left 721,940 entries. In one run without the memory cap, a sequential caller listed them in 5.8 s, listed and
acknowledged them in 17.4 s, and skipped them all by `min_age` in 0.3 s.

## The gateway

The queue covers replaced blobs. It does not cover a new blob whose gateway dies before the record is written. So a PUT
first stores an *intent* with the blob's ID and the key, and deletes it at the end, which makes three metadata writes
instead of one. An old intent is resolved by one `Get`, and one `Delete` that has `enqueue_previous` unless the key
refers to the blob. A marker file would have cost two more fsyncs, and could not have entered the queue atomically.

The records of uploads and buckets are deleted with `enqueue_previous` too. Their entries make the collector finish the
removal of their parts.

The first test with killed gateways found one file more than it expected. Only a later call on an upload resolved the claim
of an interrupted completion, so its parts stayed. The intent now names the upload. After that, five runs of 100 kills
ended with exactly one blob per object and part.

The simulation found that a cache without a cluster answered an empty `AckGarbage` with a success.
