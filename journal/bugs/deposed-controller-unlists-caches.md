# A deposed controller left Go clients only its own cache

**Found by** an independent model-run test, on real processes with faults in one zone. The third version has the bug too.

**How it showed.** The controller's machine was partitioned from the other machines, but not from the clients. In 3 of 3 runs on 3 or 6
machines, 2 to 8 of 12 Go clients failed every call for the remaining 17 s of the run, although the other machines served. The partition of
another machine cost 1.1 s. With the third version's nodes, 3 of 5 runs failed.

**Cause.** A cache is unlisted 3 s after its last heartbeat, which may be a second older than the partition. A leader steps down after about
as long. In between, the controller published a list with only the cache on its own machine, and that cache passed it to the clients that
watched it. They had no other cache to retry at, and the cache closes its watches only after 30 s without a controller.

**Fix.** A cache's silence counts only up to the start of a ReadIndex round that the controller has completed (`cacheSet.confirmedAt`).
That delays the unlisting of a dead cache by one round trip.

**Test.** `TestClientsKeepWritingWhenTheControllerIsPartitionedWithOneCache` failed in at least 7 of its 8 phases before the fix.
