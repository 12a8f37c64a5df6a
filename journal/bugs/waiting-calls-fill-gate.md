# Calls for an unavailable cell make a proxy refuse those for healthy cells

**Found by** an independent model-run test of overload.

**How it shows.** A caller sent 1,500 JSON gets per second of 10,000 accounts to a cell whose stores were killed. The proxy refused 87 to 91% of another caller's gets for a healthy cell. At a cache's HTTP port none failed.

**Cause.** The proxy retries each call for 5 s, and the call keeps about 30 KB of `gate.memory` meanwhile. A `FairBudget` leaves room beside a few heavy accounts, but thousands with one call each take all of it. The Go client's `MaxOutstanding` is such a budget too.

**Fix.** A call whose attempt has failed moves to the share of its cell, in the client's budget and in the gate's. If that share is full, it fails with its last error. Background calls of all accounts have one share too. [The design](../memory-shares.md) has the rule and its cost.

**Tests.** `TestCallsForAnUnavailableCellFailNoneForAHealthyOne` runs the gate, `TestCallsOfManyAccountsLeaveOutstandingOperationsToAHealthyCell` the Go client, and `TestNoOutageOrFloodTakesTheShareOfAQuietAccountAtAHealthyDestination` the budget under random outages and floods.
