# One failing link stopped ranges for the clients of a cache

## How it showed

An independent model-run test of client histories saw that a store which exactly half of the caches could not reach kept its ranges, while those caches were unlisted. On real processes with two caches, 4 of 12 ranges took no write through one of them for the 50 s of the fault. That cache stayed ready, so a load balancer would have kept its gRPC and JSON clients there. If the store ran the controller, the cache dropped out of `status`.

## Cause

The controller blamed a store only if most caches named it, and otherwise the cache. Only Go clients and other cells follow the list of caches.

## Fix

A store is also blamed if the caches name no other. It then leads no range and runs no controller, which restores the service of every cache. The same writes resumed after 9 s, or up to 20 s if the controller had to move first.

A cache that misses several stores is still unlisted, and now also fails `/readyz`, unless no other is listed. A model-run test of this fix let one of those stores run the controller, whose list then never arrived. So a cache also fails `/readyz` once stores have named a controller for 30 s that it cannot reach.

## Cost

One failing link takes a store's leaderships, and no longer a cache, out of service.

## Tests

`TestOnlyStoreThatOneCacheCannotReachLosesItsLeaderships`, `TestCacheThatMissesTheControllerAndAnotherStoreIsNotReady` and `TestCacheThatCannotReachTwoStoresReceivesNoForwardedRequest`.
