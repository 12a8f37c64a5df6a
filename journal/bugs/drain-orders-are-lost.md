# `remove` failed when repeated, and drain orders were lost

## How it showed

An independent model-run test of the operator's procedures got exit code 3 from a second `remove`, and saw a drained and removed store take ranges again. A later test of the operator's tools saw a drain of the first release end with the node's ID.

## Cause

The controller forgot a retired node. `remove` cancelled the address's drain, to let a replacement work. And the upgrade turned only the marks of caches into orders.

## Fix

The membership keeps its last 32 departed nodes, for which `remove` succeeds. The drain resumes if the removed ID itself returns, while a new directory at the address still gets work. Every mark without an order becomes one.

## Cost

None.

## Tests

`TestRemoveIsIdempotent`, `TestDrainResumesOnlyIfTheRemovedStoreItselfReturns` and `TestDrainMarkOfDiskFormat1BecomesAnOrder`.
