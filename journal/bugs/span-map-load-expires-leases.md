# A controller that loads millions of spans lets the leases expire

**Found by** [the estimate of the capacity](../../docs/performance.md#capacity).

**How it shows.** It has not been observed. It is expected once a controller needs over 10 s to load the map from spans to cells. `BenchmarkLoadMillionSpans` decodes a million spans in 0.4 to 0.6 s on a shared machine, without reading them from the store. So the limit is about ten million, and the planned fleet has 370,000 ranges.

**Cause.** Every controller holds the whole map, and answered nothing before the store had read it and the controller had decoded it. The leases end after 10 s without a renewal.

**Fix.** The store starts a controller without the records of spans, and reads those when it is asked. Meanwhile a cell's controller answers the heartbeats of witnesses and caches, and refuses all else as before.
It does not tick or report to the root, and has no route, so nothing reads the empty map.

**A wrong guess** was that the registration of caches, the cell's record and the revocations would each have to be made safe beside an empty map. None of them reads a span. Only the routes of unfinished recoveries did, and they now wait for the load.

**Cost.** Every start of a controller takes a second read. The stores, and a cache without routes, still wait for the load.

**Tests.** `TestControllerGrantsLeasesWhileItLoadsItsSpans` slows the controller's loading about a thousandfold. Nothing was run with millions of spans.
The second read changed the simulation's timing, and `TestDamagedSystemRangeCostsNoStoreItsOtherReplicas` then missed its set-up, as it had on 2 of 20 seeds: the damaged store won another range first.
The test now lets it win the damaged range first.
