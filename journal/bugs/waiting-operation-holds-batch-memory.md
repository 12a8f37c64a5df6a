# One operation for an unavailable range makes later batches fail as a whole

**Found by** an independent model-run check of clients' histories.

**How it shows.** A JSON caller sent ten batches per second, each with 249 gets for a healthy cell and one put for a cell whose writes waited. 82 of 100 batches were refused.

**Cause.** The gate charges a batch about 13 KiB per operation, and holds all of it until the last operation ends. One waiting put so keeps 3 MiB for almost 5 s, and a few such batches fill the account's share.

**Fix.** Every 10 ms a batch returns the memory of the operations that have ended, in the gate and in its reservation. An operation that stalls moves to the share of its destination, and the first takes the rest of the batch along. [The design](../memory-shares.md) has the rule and its cost.

**Tests.** `TestOperationForAnUnavailableRangeFailsNoOtherOfLaterBatches`.
