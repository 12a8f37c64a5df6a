# Calls for an unavailable cell make a proxy refuse those for healthy cells

**Found by** an independent model-run test of overload.

**How it shows.** A caller sent 1,500 JSON gets per second of 10,000 accounts to a cell whose stores were killed. The proxy refused 87 to 91% of another caller's gets for a healthy cell. At a cache's HTTP port none failed.

**Cause.** The proxy retries each call for 5 s, and the call keeps about 30 KB of `gate.memory` meanwhile. A `FairBudget` leaves room beside a few heavy accounts, but thousands with one call each take all of it. The Go client's `MaxOutstanding` is such a budget too.

**It is open.** A fix would share the budget by cell or range as well as by account. That belongs in `admission`, once for all queues.

**Tests.** `TestKnownBugCallsOfManyAccountsForAnUnavailableCellFailThoseForAHealthyOne` runs the gate before a backend that answers at the timeout. In its control the waiting calls have one account.
