# Two damaged stores could give up their data together

## How it showed

An independent model-run design review found it by reading. It was not shown on real processes.

## Cause

A store with irreparable damage gave up its ID when a heartbeat response said that the cell was fully replicated. Two stores can get that answer at once.

## Fix

The store asks. The controller checks every range, commits the store's retirement and only then answers, so the second store finds the cell under-replicated. The commit also stops a deposed controller.

## Cost

Damaged stores are rebuilt one at a time.

## Tests

`TestOnlyOneDamagedStoreAtATimeMayRebuild`, and the mutant `damaged-stores-rebuild-together`.
