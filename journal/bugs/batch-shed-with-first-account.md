# A batch is refused as a whole for the account of its first operation

**Found by** an independent model-run test of overload.

**How it shows.** An account exceeded its limit. JSON batches with one of its puts, followed by 20 puts of other accounts, were refused in 52 to 63% of the calls. With that put last, none was.

**Cause.** The gate queues a batch under the account of its first operation, and refuses it with that flow. It also charges that flow with the longest queue wait of any operation. The test's first control had the limited put last and the same first account in all batches, and 4 of its 20 batches were refused.

**It is open.** A fix would give a batch of several accounts a flow of its own, and leave the refusals to the backend, which admits each operation.

**Tests.** `TestKnownBugBatchIsRefusedForTheAccountOfItsFirstOperation`. In its control the limited account's put is the last.
