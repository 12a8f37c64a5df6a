# A small cache always refuses a valid large batch

**Found by** an independent model-run test of limits.

**How it shows.** A JSON batch of 1,000 puts and 7.7 MiB got `resource_exhausted` in 20 of 20 attempts, from an idle cluster with `--memory 2GiB`. The error told the caller to retry after 20 ms.

**Cause.** A body reserves four times its size, and a connection may hold about a third of the budget for clients. So 8 MiB need a budget of about 96 MiB, and that cache has 64 MiB.

**Fix.** A batch that exceeds the share of its connection gets a lease of its own, which can grow while a quarter of the budget stays free. One that needs over five eighths of the budget gets `invalid_argument` with that limit, because the smallest nodes have only 16 MiB. Operations whose replies have no memory yet wait for the earlier ones of their batch, so 1,000 gets succeed there too.

**Wrong guess.** The first limit left a sixteenth of the budget for connections. Over HTTP/2, the connection's unread input is charged up to 1 MiB, so a large batch still got a retryable error just before it reached that limit. Only the test on real processes showed that. It also caught a later change, after which a compressed batch had no account while it was decompressed, and so could not get its own lease.

**Tests.** `TestLargeBatchSucceedsOnAnIdleNodeOrNamesItsLimit`, `TestEachSizeOfABatchHasAFinalResultOnTheSmallestNode`, and for all calls at a cache and a proxy, `TestLargestRequestOfEachCallSucceedsOnTheSmallestNodeOrNamesALimit`.
