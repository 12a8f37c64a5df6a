# One operation for an unavailable range makes later batches fail as a whole

**Found by** an independent model-run check of clients' histories.

**How it shows.** A JSON caller sent ten batches per second, each with 249 gets for a healthy cell and one put for a cell whose writes waited. 82 of 100 batches were refused.

**Cause.** The gate charges a batch about 13 KiB per operation, and holds all of it until the last operation ends. One waiting put so keeps 3 MiB for almost 5 s, and a few such batches fill the account's share.

**It is open.** A fix would return each operation's bytes when its reply arrives, in the gate and in the batch's reservation.

**Tests.** `TestKnownBugOneOperationForAnUnavailableRangeFailsLaterBatches`. In its control the put's range is available.
