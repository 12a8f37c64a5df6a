# A flood over many ranges starved a quiet account

**Found by** an independent model-run test of overload.

**How it showed.** One account flooded 100 ranges. A quiet one asked for 400 of about 2,500 puts per second, and 20 to 95% of them failed. With the same flood in one range, none did.

**Causes.**

1. Each pair of an account and a range was a flow, and a `Queue` took turns among flows. The flood so had 100 turns to the quiet account's one. Each of its flows was short, so the quiet account counted as heavy.
2. Each range kept a least limit of its own in the log. On a link of 1 MB/s, those of 24 ranges were more than a second of writes. The quiet account's range then had the same least limit as each of the flood's, and in most seconds no write of any account met its deadline.

**Fix.** [Accounts take turns first](../admission.md#turns-by-account), and heaviness comes from an account's total. A store also has one `CommitPipeline` for all its ranges. It applies only while every write has been late for 100 ms, so one slow range limits no other, and the queue divides it by account. A range that is idle and was punctual may still send one request, which shows whether it shares the bottleneck.

| Ranges of the flood | Before: failed quiet puts, and all puts served in 8 s | After |
| --- | --- | --- |
| 1 | 0, and 1,025 | 0, and 1,027 |
| 24 | 130, and 310 | 0, and 789 |
| 80 | 129, and 452 | 0, and 963 |

Each row is one simulated run. The flood's own writes still time out at times, because the least limit of a store is 0.4 s of that link, and the timeout 1 s.

**Wrong guess:** that the store's limit need apply only to ranges whose own last write was late. At the onset of a flood of 80 ranges none was, and 24 quiet puts timed out.

**Cost.** One more update of a pipeline for each request that a store answers.

**What it does not cover.** If only the links of some ranges are slow, the punctual writes of the others keep the store's limit from applying. That case was not measured.

**Tests.** `TestFloodOverManyRangesGetsOneShareOfAQueue`, `TestFloodOverManyRangesFailsNoQuietAccountOnSlowLinks` and `TestAccountBelowAnEqualShareIsNeverShed`.
