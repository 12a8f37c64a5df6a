# Caches and cells kept outdated routes for good

## How it showed

Four independent model-run tests found three cases. A cache that had missed a migration failed the range once its old stores were gone. A cache that had missed the replacement of all its stores served nothing and stayed ready. And an outdated replica of the root range cut its cell off from the root.

## Cause

Only the nodes that an outdated route named could correct it.

## Fix

A route whose majority does not answer counts as denied, so the span map overrules it. A node that has heard from no store for 5 s also asks the witnesses, and a cache the other nodes in its routes. A cache fails `/readyz` after 30 s without an answer from any store. A controller always has the root's last addresses, the join addresses and other cells among its seeds.

## Cost

A long search for the controller takes up to one more timeout per round.

## Tests

`TestCacheGivesUpARouteWhoseStoresAreGone`, `TestCacheFindsTheControllerAfterAllItsStoresWereReplaced` and `TestOutdatedRootReplicaDoesNotCutItsCellOffFromTheRoot`.
