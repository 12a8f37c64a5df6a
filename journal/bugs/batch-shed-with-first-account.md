# A batch is refused as a whole for the account of its first operation

**Found by** an independent model-run test of overload.

**How it shows.** An account exceeded its limit. JSON batches with one of its puts, followed by 20 puts of other accounts, were refused in 52 to 63% of the calls. With that put last, none was.

**Cause.** The gate queues a batch under the account of its first operation, and refuses it with that flow. It also charges that flow with the longest queue wait of any operation. The test's first control had the limited put last and the same first account in all batches, and 4 of its 20 batches were refused.

**Fix.** The gate reads the accounts of all operations. Unless it has seen the whole request with one account, the batch waits in a flow of its connection until it is decoded. The operations of each account then get a ticket of their own, with that account's credit, memory and refusals.

**Rejected on paper.** Only the flow of the connection, with all refusals left to the backend. One limited account's waits would then limit that flow, and a front end sends all its batches over one connection.

**Tests.** `TestEachOperationOfABatchCountsForItsOwnAccount` and `TestBatchAtItsDeadlineLeavesNoOperationInTheGate`.
