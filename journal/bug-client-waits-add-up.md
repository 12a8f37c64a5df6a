# Errors outlasted a flood because two waits in the client added up

**Found by** `benchmarks/callers --overload`.

**Symptom.** After four times the capacity in puts of 8 KiB, errors ended after 5.6 to 6.3 s in six runs. The limit is 5 s.

**Cause.** A write could wait for half of its timeout for [the client's window](bug-shared-client-window.md), and then for half of the rest for [a saturated cache](bug-saturated-caches.md). Both queues are served oldest first, so calls that began after the flood waited behind that backlog, and failed.

**Fix.** A first attempt has one half of its timeout for both. Errors then ended after 4.5, 4.9 and 5.3 s.

**Still open.** The last of those misses the limit. The remaining wait still leaves a backlog of 2.5 s, which only the spare capacity removes. In the fleet simulation, errors end within 5 s if half of the capacity is offered after the flood, and later at 70%. Serving the newest call first would end them with the backlog's 2.5 s, but would fail sequential callers that are now only slow. That was not built.

**Wrong guess.** The earlier mark of saturation was suspected. Alternating runs with and without it gave 5.6 and 5.9 s against 5.9 and 6.3.

**Cost.** A call that meets both queues fails after 2.5 s of the default timeout, instead of up to 3.75 s.

**Tests.** `clientcore.TestWaitsForTheWindowAndForASaturatedCacheShareHalfOfTheTimeout`, `fleet.TestKnownBugBacklogOfClientsOutlastsAFlood`.
