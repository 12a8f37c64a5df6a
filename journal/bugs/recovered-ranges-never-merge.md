# Recovered ranges never merged

## How it showed

An independent model-run test of the operator's procedures was left with 8 or 9 empty ranges after as many recoveries.

## Cause

A boundary is identified by the ID of its right range, and a recovery changes that ID.

## Fix

The descriptor keeps its first ID in `original_range_id`, which identifies the boundary.

## Cost

One more field in such descriptors. A range that an earlier release has recovered still does not merge with its left neighbour.

## Tests

`TestRecoveredRangeMergesWithItsLeftNeighbour`.

## Ranges that an older release has recovered

Those lack the first ID. The freeze now takes it from the left neighbour, if the leader's own store has exactly that descriptor of it. `TestRangeThatAnOlderReleaseHasRecoveredMerges` shows it.
