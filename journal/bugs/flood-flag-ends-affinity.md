# The flag for flooded stores ended the clients' affinity in a cell of three

**Found by** the scored run of the main job, which missed the limits at a get p99 of 5.7 ms. Its hit rate was 67% instead of 42%, as without affinity.

**Cause.** One range of the main job takes about 48,000 writes per second, which counts as a flood. With three stores, all caches then report one, and `findCache` skipped each of them.

**Fix.** A client skips flooded caches only while one of its affinity is not flooded.

**Tests.** `TestAffinityOutlastsAFloodOfAllStores`.
