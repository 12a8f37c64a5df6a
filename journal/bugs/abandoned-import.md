# An abandoned import keeps its span open, which loses no data

**Found by** an independent model-run review, by reading the code.

**The lead.** Only the end of an import closes its span. Until then its ranges [record deletes](import-undoes-unrecorded-deletes.md), and each record rewrites a range's history.

**Why it is no bug.** An open span refuses no request and changes no answer. It is what lets a repetition resume at any later time without undoing a delete. The records have a limit of 128 KiB, beyond which the range blocks the import's buckets one by one and records nothing more for them. So the cost is bounded. One range, 60,000 deletes of 40-byte keys, one per entry, on one core of a shared Xeon:

| Buckets with deletes | Rewrites of the history | Their bytes | Their CPU | Each of the last 10,000 deletes |
| --- | --- | --- | --- | --- |
| 1 | 1,049 | 66 MiB | 0.3 s | 0.8 µs |
| 10 | 3,147 | 294 MiB | 1.3 s | 0.8 µs |
| 100 | 5,392 | 588 MiB | 2.5 s | 7 µs |
| 1,000 | 5,333 | 615 MiB | 3.9 s | 20 µs |
| 10,000 | 1,090 | 75 MiB | 0.5 s | 1 µs |

With 100 and 1,000 buckets, a few rewrites still occurred at the end. Searching the history backward, where the blocked spans are, lowered the 15 µs for 100 buckets to 7, and changed nothing else.

**Rejected.** An expiry time would end that cost. But it needs a new stored field, and an import with a low `--max-rate`, or a late repetition, would then fail at the first delete instead of the thousandth.

**Test.** `TestAbandonedImportStopsRecordingAndForgetsNoDelete`.
