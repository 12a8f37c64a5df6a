# A small cache always refuses a valid large batch

**Found by** an independent model-run test of limits.

**How it shows.** A JSON batch of 1,000 puts and 7.7 MiB got `resource_exhausted` in 20 of 20 attempts, from an idle cluster with `--memory 2GiB`. The error told the caller to retry after 20 ms.

**Cause.** A body reserves four times its size, and a connection may hold about a third of the budget for clients. So 8 MiB need a budget of about 96 MiB, and that cache has 64 MiB.

**It is open.** A fix would let one request of the largest valid size pass while the budget is otherwise idle.

**Tests.** `TestKnownBugValidLargeBatchIsRefusedByAnIdleNode`. Its control has a larger budget.
