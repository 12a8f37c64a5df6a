# Errors outlasted a flood because two waits in the client added up

**Found by** `benchmarks/callers --overload`.

**Symptom.** After four times the capacity in puts of 8 KiB, errors ended after 5.6 to 6.3 s in six runs. The limit is 5 s.

**Cause.** A write could wait for half of its timeout for [the client's window](shared-client-window.md), and then for half of the rest for [a saturated cache](saturated-caches.md). Both queues are served oldest first, so calls that began after the flood waited behind that backlog, and failed.

**Fix.** A first attempt has one half of its timeout for both. Errors then ended after 4.5, 4.9 and 5.3 s. [The remaining backlog](client-backlog-outlasts-flood.md) was a further bug.

**Wrong guess.** The earlier mark of saturation was suspected. Alternating runs with and without it gave 5.6 and 5.9 s against 5.9 and 6.3.

**Cost.** A call that meets both queues fails after 2.5 s of the default timeout, instead of up to 3.75 s.

**Tests.** `clientcore.TestWaitsForTheWindowAndForASaturatedCacheShareHalfOfTheTimeout`.
