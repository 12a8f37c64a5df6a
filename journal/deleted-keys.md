# Listing behind deleted keys

## Problem
Twelve workloads that no change had been tuned to were each run once, to find the worst gap. It was `workloads/queue.json`: consumers list the first
10 keys of a prefix and delete the oldest, while producers append. Lifecycle rules and `rm -r` have the same pattern.

A deleted key stays in the memtable and the SSTs until a compaction drops it. Every LIST therefore walked 16,384 of them, the limit of a page, and returned
nothing. That took 6.6 of 12 cores. Admission charges a scan by `max_keys`, so it saw no load, and gets and writes starved.

**Wrong guess:** that the limit per page had settled this case. `list-extremes.json` lists only 50 times per second, after the deletes have ended.

## Options

| Option | Verdict |
| --- | --- |
| Charge a scan for the deleted keys that it passed | It would shed the LISTs instead of the others, and a consumer would still page through all its past deletions. Not built. |
| Compact a span with many deletions | It rewrites files, and must first flush the memtable, which holds the newest deletions. Not built. |
| Write a range deletion for the run | Pebble then serves the file without the table index. Not built. |
| **Remember the empty span in memory, and seek past it** | No change to any format. A restart or a new leader walks the run once more. |

A store keeps up to 1,024 spans, from a run of 128 deleted keys on. A put into a span keeps only the part below it. Keeping both parts would let a refill
fill the set with tiny spans, and a queue needs only the lower one.

The first version looked spans up during the scan. A span could then be newer than the scan's view, so a page could miss both keys of a
"put the new key, delete the old one". A scan now copies the spans together with its view.

## Result
`zephyr bench --local --workload workloads/queue.json --server-cpus 0-11 --ramp-up 3s --skip-read-back`, alternating, on a machine of its own. Its host was busy:
a host wait of 200 to 630 s per command, which included other workloads. The later build also has the checker's change below, which this workload does not reach.

| | Failed of 1.8 million | Get p99, ms | Write p99, ms | LIST p99, ms | Stores' µs per op |
| --- | --- | --- | --- | --- | --- |
| Before (`8ba5c40`) | 883,000, 427,000, 202,000 | 664, 754, 455 | 4,915, 4,719, 729 | 3,113, 5,046, 3,342 | 109, 75, 67 |
| After (`4df3ef0`) | 0, 0, 0 | 22, 12, 10 | 39, 24, 21 | 48, 27, 22 | 23, 22, 23 |

The latency limits are still missed in these runs. In a profile, scans take 0.45 cores.

## The other gaps

Single local runs, unless a row says otherwise.

| Workload | Finding | Change |
| --- | --- | --- |
| 20,000 delimiter LISTs/s of 40 common prefixes | The checker built the text of 8,192 keys per page. The generator cost 226 µs per operation and dropped most arrivals. | It skips the further keys of a prefix that is listed and backed: 58 µs. |
| The same | A common prefix costs a store about 5 µs, for a seek in each memtable and sorted run. The profile is flat. | None. |
| The same, and pages of 1,000 keys, on the busy host | Up to 6% of the requests were shed with CPU to spare. A likely cause is that a LIST is charged for `max_keys`, however short its page. | None. |
| Gets of 8 KB objects | The checker allocated several times per object, and the generator was 56 ms late at its p99. | A pooled buffer: 7 ms. |
| One key with 380,000 gets/s and 2,000 writes/s, on the busy host | A get waits for the write in flight, so the median was 4.7 ms. | None: the protocol requires it. |

Deletions that are scattered among live keys form no long runs, and still cost one step each.
