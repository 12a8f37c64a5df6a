# A controller that loads millions of spans lets the leases expire

**Found by** [the estimate of the capacity](../../docs/performance.md#capacity).

**How it shows.** It has not been observed. It is expected once a controller needs over 10 s to load the map from spans to cells. `BenchmarkLoadMillionSpans` decodes a million spans in 0.4 to 0.6 s on a shared machine, without reading them from the store. So the limit is about ten million, and the planned fleet has 370,000 ranges.

**Cause.** Every controller holds the whole map and answers nothing before it has loaded it. The leases end after 10 s without a renewal.

**It is open.** A fix would renew leases before the map is loaded. It was not attempted: the code that grants a lease also registers caches, publishes the cell and ends revocations, and all of it would have to be safe beside an empty map.

**Tests.** `TestKnownBugControllerGrantsNoLeaseUntilItHasLoadedAllSpans` slows the controller's loading about a thousandfold. Its control has a small map.
