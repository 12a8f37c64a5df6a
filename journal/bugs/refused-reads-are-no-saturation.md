# A store that refused reads did not count as saturated

**Found by** [a run on 256 machines](../fleet-time-budget.md#second-run), in which one cell had 94% of the servers' refusals and gave up two small ranges.

**How it showed.** In a simulation, three stores refused half of their lookups for 10 s at a sixth of their nominal capacity. No range left for the idle cell beside them.

**Cause.** Only the latency of writes showed saturation, and a range's load was the reads that had started. So a store whose disk limits its reads looked lightly loaded.

**Fix.** A read counts as load when it joins the queue. A store reports the mean wait of its foreground lookups in that queue, and the controller treats it like the wait of writes.

The rate of refusals was rejected as the signal. Credit keeps most of an excess in the clients, and one account's refusals can have other causes. Scans and background reads do not count, because a slow connection or their priority makes them wait on an idle store.

**Cost.** Two atomic additions per request that needs the disk. Waits still count only from 5% of the nominal capacity on, which is 8,000 lookups per second on four CPUs. The change has not run on machines.

**Tests.** `TestRefusedLookupsCountAsLoadAndMoveTheirRanges`.
