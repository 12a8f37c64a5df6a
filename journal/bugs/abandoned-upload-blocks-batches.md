# An abandoned upload made a cache refuse all large batches

**Found by** an independent model-run test of the clients' limits.

**How it showed.** A caller stopped after 3.7 MB of a batch and kept its connection. A cache of 128 MiB refused every batch of 1,000 operations until the read timeout.

**Cause.** An oversized request may fill the budget up to the mark at which stalled connections are closed, but never beyond. Its memory also counted for no connection.

**Fix.** It counts for its connection. A budget that is half full, and has an oversized request or has refused one of any size, closes the HTTP connections without progress for 1 s until they hold an eighth.

**The first version cut off steady readers,** as an independent model-run test of the fix found. It took a connection for stalled once one response had taken 1 s, so an idle cache closed that of a client that read a batch's results at 1 MB/s. Each 64 KiB that a client accepts now counts as progress, and a response in parts keeps a quarter of the request's reservation instead of all.

**Cost.** A batch that takes half of the budget loses its connection if its upload pauses for 1 s. So can a reader of a large response that takes under 64 KiB per second while other requests are refused.

**Tests.** `TestStalledOversizedRequestIsEvictedFromAHalfFullBudget` and `TestRefusalEvictsStalledConnectionsUntilTheyHoldAnEighth`.
