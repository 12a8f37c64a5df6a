# One busy key or unavailable range stalled a consumer

**Found by** two independent model-run tests, of the new calls and of their leads.

**How it showed.** A key with 200 changes per second and a handler of 20 ms left the other keys of its range unhandled. 200 ranges without a majority delayed a healthy range by up to 39 s.

**Cause.** A worker kept the rest of its span locked until its pass ended, which a busy key prevented. Each failing listing held one of the shared slots for 5 s. The pass over
all keys queued for the lock of a whole span, and went on only after that span had succeeded.

**Fix.** After a page with only one key, the rest of the span goes to a new worker at once. Leaving it to the next poll would have cost 100 ms for each such key of a backlog.
The first listing of a span has 500 ms. After a failure the span uses a second, smaller pool with the full timeout, until it succeeds. The pass over all keys is now a set of
unvisited keys, from which every worker removes what it has finished. So it waits for no lock, and returns to what is left.

**Cost.** Up to a quarter more pages in memory. A span whose first listing takes over 500 ms is listed twice.

**Tests.** `TestBusyKeyDelaysNoOtherKeyOfItsRange`, `TestUnavailableRangesDelayNoOthers` and `TestConsumerHandlesEachChangeOnceAmongBurstsAndOutages`, on simulated time. They check each watermark too.
