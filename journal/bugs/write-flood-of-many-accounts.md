# A write flood of many accounts failed quiet ones, and lost its goodput

**Found by** an independent model-run test of the clients' limits.

**How it showed.** 300 accounts sent 8,000 updates of 7 KB objects per second through a proxy, to stores that admit about 1,250. Of 128 calls of quiet accounts, 16 and 17 failed, also gets of another range. The goodput fell to between 190 and 670 per second.

**Causes and fixes.** Each row is one run, with the fixes of the rows above it.

| Cause | Fix | Failed quiet calls | Least goodput of a second |
| --- | --- | --- | --- |
| Answers ended a range's silence only while some operation was stalled, and a full connection lets none stall. A waiting update is as small as a get, so their backlog took the last bytes. | Answers end it for 1 s after any late poll. An update is accepted only with 104 KiB of headroom. | 2 | 226 |
| The answer to an abandoned attempt ended no silence. | Every response of a replica does. | 2 | 238 |
| The throttled store answers in large batches, with gaps that count as silence. The cache then shed the writes that it had sent, and the store spent its tokens on them and on their retries. | For 2 s after such a gap, silence takes 1 s. | 6 | 574 |
| The updates that started took the headroom. | Each start leaves the headroom of a page too. | 0 | 572 |

**Rejected on paper.** One share for an account's waiting and running requests would refuse the burst that the queue is for.

**Cost.** A range that commits nothing within 2 s of a gap counts as silent 0.9 s later, unless its leader is unresponsive. An update or a page makes two more changes to its connection's memory.

**Tests.** `TestWriteFloodOfManyAccountsLeavesMemoryToGets`, `TestRangeThatAnswersIsNotSilentAlthoughNoWriteCanStall` and `TestRangeThatAnswersWithLongGapsIsNotSilent`.
