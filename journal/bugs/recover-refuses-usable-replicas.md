# `recover` refused usable replicas

## How it showed

An independent model-run test of the operator's procedures got "some of its keys belong to a newer range" for 20 to 40% of the ranges of a cluster with two cells. A test of restarts lost the three new stores of a migration, and the command ignored the three old ones.

## Cause

Any overlapping descriptor counted as newer, also the older one that the table keeps for keys which have left the cell. Only the cell's own members were asked for replicas.

## Fix

Only a newer descriptor is an obstacle. The controller also asks the descriptor's stores in another cell. The recovered range belongs to its own cell, and a repair then replaces the foreign store.

## Cost

None.

## Tests

`TestRecoverAcceptsARangeWhoseNeighbourHasLeftTheCell` and `TestRecoverUsesAReplicaInTheCellThatTheRangeWasLeaving`.
