# A flood of large objects fails quiet accounts of the same client or proxy

**Found by** an independent model-run test of overload.

**How it shows.** One account flooded updates of 7.5 KB objects, and 4 to 10% of a quiet account's calls on the same Go client were refused for memory. Beside a flood of `GetVersion` it was 25%, in one run.

**Cause.** `acceptRequest` and `reserveValue` refuse by the connection's `Lease`, before any fair queue and whatever the account. Such a refusal has no queue wait, so the client does not limit the flood for it.

**Fix.** Once a connection has half of its part of the budget, a `FairBudget` divides the rest among accounts, at a cache and at a proxy. A write that returns an object now waits in the loop's queue for that memory, like a page, so its grants limit the flood in the client. In the case that showed the bug, the flood's refusals for memory fell from 456,000 to 2,102. [The design](../memory-shares.md) has the rule and its cost.

**Rejected on paper.** Reporting a refusal as a long wait. The successes between the refusals have no wait, so the flow's limit would not fall, while the client would repeat each refused call for free.

**Tests.** `TestFloodLeavesMemoryToAQuietAccountOnItsConnection`, for each kind of request, and `TestFloodLeavesMemoryToAQuietAccountOfTheSameCaller` for the proxy.
