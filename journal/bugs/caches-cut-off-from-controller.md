# Caches that could not reach the store of the controller went unnoticed

## How it showed

It was what remained of [an independent model-run find](partial-partitions-count-as-health.md). In the simulation, puts to 5 of 12 ranges failed for 30 minutes. All stores were `live`, and the caches dropped out of `status`.

## Cause

Caches report unreachable stores in their heartbeats, which went to that very store. The controller took them for stopped.

## Fix

Stores report the serving caches whose heartbeats they redirect. A cache that is redirected for 5 s, and does not arrive, counts against each store of the system range that has not redirected it. Once most caches have counted against a store for 5 s, it gives up its leaderships, now including the system ranges. The next controller receives the reports of the caches.

Moving the controller whenever the caches are silent was rejected, because caches that are merely down would cause elections.

## Cost and limits

One more field in `StoreReport`. The controller moves after about 12 s, and the next one needs 5 s more to see which store the caches miss. A minority of caches moves the controller [only if they miss no other store](one-link-cuts-cache-off.md).

## Tests

`TestControllerLeavesAStoreThatNoCacheReaches`, `TestControllerMovesOnceToTheOnlyStoreThatCachesReach` and `TestControllerStaysWhileItsCachesAreDown`.
