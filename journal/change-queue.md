# The change queue

## Problem

A create left no record, so notifications and replication could not be built. Polling by version does not work either: after a split it missed 100 of 100 puts.

## Design

A change is a dependent record like a garbage entry, keyed by the object's key and a revision. The two queues share the listing in the cache, the scan on the store, the acknowledging write, the limits on a page, the meter and the commands' paging. Both values end with the same time field, so the meter needs no case for either.

| Question | Choice | Reason |
| --- | --- | --- |
| A log of each range, or records by key? | By key | A log does not split with its keys, and its consumer would have to follow splits and merges. |
| Does an acknowledgement remove all earlier revisions? | No, only those that it names | A caller that acknowledges out of order would lose changes. But the entries of one key are one write, so a failure leaves no gap. |
| Which garbage waits for changes? | That from the oldest revision that any of the key's changes has | Withholding all garbage of a key with a change would never free the bytes of a busy key. The oldest change alone is not enough, because a later `DeleteVersion` can refer to an older object. |
| How does a poll avoid empty ranges? | Leaders report a backlog, and `ListSpans` asks each cell's controller | A complete pass over 4,000 empty ranges takes 1 s and a core. The controller's answer takes 0.1 ms. |
| What is limited? | The backlog of the ranges that a store leads | A limit per range bounds nothing, since ranges split. Exact counters would not survive a split without a scan. The engine's size alone includes acknowledged records, so it could refuse writes beside an empty queue. The leader therefore reads the first 64 records, and asks the engine only if there are more. |
| What do acknowledgements announce to the witnesses? | One constant hash | A listing waits for the highest position anyway. A hash per record would evict those of objects. |

## A promise that was wrong

The first manual said that a repeated change is followed by all later ones, so a consumer that copies states ends with the newest. Writing the check for it showed otherwise. A consumer handles revisions 3 and 4 and crashes with their acknowledgement in flight. Its successor lists a page that ends after 3, and then that acknowledgement removes 4. No server can exclude a late message. So one `ConsumeChanges` repeats a failed acknowledgement instead of the listing, the manual promises only a queue without gaps, and the example copies the current object.

## The consumer

The runs of this table had 8 or 9 server CPUs on a busy Xeon machine, for 12 to 25 s each.

| Version | Load | Lag p99 |
| --- | --- | --- |
| One worker per range, which gives up after 2 s and starts again | 100,000/s, random keys | 30 s. The last keys of a range were never reached. |
| A worker unlocks the keys behind it, and others follow | the same | 0.25 s |
| The same | 100,000/s, ascending keys | 3.9 s and rising. A page of 600 changes took 8 to 14 ms, and no second worker can help. |
| Later pages are read at the leader | the same | 3.7 s |
| 16 spans at once | 30,000/s in 4,000 ranges | 8.9 s |
| 128 spans at once | the same | 2.0 s |

The fourth row was a wrong guess: that a page waits for the fsync of the highest witnessed entry. With ReadIndex it took as long. The commit "Read the next page of a change backlog at the leader" has it, and the next one reverts it. Pages with different keys are now also handled concurrently, which is for slow handlers and was not measured alone. On 12 quiet cores the ascending load then had a lag p99 of 0.23 s.

Tombstones were the expected bottleneck, and were not. In a profile at 100,000 changes/s, all scans took 1% of the CPU. An acknowledged record usually dies in its memtable, and the engine merges a zone whose base is empty at once.

## Large objects

A change has both objects, so a labelled put stores three times the bytes. With 8 KiB, the page encoder took half of the CPU. Storing changes uncompressed lowered a labelled put from 836 µs (750 to 847) to 700 (694 to 745). The rest is the objects' compression and the merges of a backlog. Storing `object` by reference would need every unlabelled put to read first.

Two early results were artifacts. Alternating the kinds of puts on one cluster charged merges to whichever phase came next: the same plain put took 262 to 1,202 µs. And 64 MiB of keys fit a memtable, which absorbed the overwrites but not the changes. Each kind now has its own cluster and 256 MiB.

## Writes without a label

They pass two more checks of a nil pointer. `BenchmarkEngine` took 2.73, 2.61 and 2.84 µs per write before the feature, and 2.89, 2.78 and 2.64 after it, in alternating runs. The main workload was not compared.

## Many ranges

With 4,000 ranges, the guess was that foreground work starves the listings. Timing the consumer's calls showed two limits instead. A cache charges a listing for the entries that it asks for, so each loop ran only four, although they found about 20 changes each. And 128 spans at once, with 25 to 45 ms for the listing and the acknowledgement of each, need over a second for a pass. Each row is one run of 70,000 changes/s on 11 CPUs of a busy host.

| Consumer | Listings per second | Time of a listing | Lag p99 |
| --- | --- | --- | --- |
| 128 spans, pages of 1,000 | 2,500 | 23 ms | 1.75 s |
| A first page of 64 | 3,700 | 8 ms | 1.23 s |
| That, and 512 spans | 7,000 | 20 ms | 0.68 s, and 1.08 s in a later run |

With few ranges, the change makes no difference. Two alternating runs at 100,000/s had a p99 of 0.47 and 0.22 s before it and 0.29 and 0.20 s after it, and with ascending keys 0.18 and 0.15 s against 0.16 and 0.22 s. Earlier runs had left the generator and the consumer only three CPUs instead of five. Both versions were erratic there, with 0.3 to 2.0 s before and 0.5 to 8 s after. The table above had those three CPUs too.

## What stands in the way

- At 100,000 puts/s in 4,000 ranges, nearly every put is a log entry of its own. A change then costs 89 µs against 45, and the puts themselves fall behind on 11 CPUs.
- A pass costs each range a listing and a log entry, so the lag still grows with the number of ranges that have changes.
- A labelled put of 8 KiB stores about 20 KB, against 4 KB for a conditional one. In a profile, its 546 µs against 281 had no hot spot of its own: 68 µs more for the first touch of new pages, 39 for copies, and the rest in merges and wake-ups. Only a change that refers to its objects would store less, and then every unlabelled put would have to read first.
- A closed loop of labelled 8 KiB puts over JSON once got `unavailable` in both of its runs. The cause is unknown. The write throttle charges such a put for one object and not three, so the engine may have stalled. It did not recur in three later runs, with 256 and 1,024 callers and up to 15,000 puts/s. A throttle that charges three objects made no difference in one run, and was left out.
