# `recover` was refused after the loss of a migration target

## How it showed

An independent model-run review suspected it, and the simulation confirmed it. A range starts to migrate. All stores of the target cell are then destroyed, and so are two stores of the range. `recover` was refused from then on, on real processes too.

## Cause

Only the target knows whether the migration has finished. A recovery would destroy the migrated range, so [it asks the target](recover-misses-merges-and-migrations.md). A destroyed cell is as silent as one that is down, and no command declared a cell lost.

## Fix

`zephyr remove --cell N` declares it, unless one of its stores answers. Each other controller commits that, and `recover` then goes on if the cell is silent. It still heeds an answer, and a later migration to the cell withdraws the declaration. The refusal names the command.

The question to the target had two more gaps, which the simulation showed while the root was down. The target may have passed some of the keys on to a third cell, and its controller does not list a range whose stores are all down. So `recover` now asks every cell about all keys of a range that was migrating, and refuses while one of them has a store that is down.

A model-run test of this fix destroyed the target in the last step, in which the range already belongs to it. The source now takes such a range back once the target is declared lost, so `status` lists it and `recover` accepts it.

The same test suspected, and the simulation showed, that removed stores of the target serve the migrated range if they restart, because they ask only their own controller for recoveries. So every asked cell commits the recovery before the survivor creates the new range. This case needs a root that is down, and was not repeated on real processes.

Without `--cell`, `recover` also failed whenever any cell was down, because it listed all ranges to find the cell. It now accepts a partial list.

## Wrong guesses

A timeout on the target would bring back the loss of migrated ranges. The removal of the migration's target stores is no proof either, because the range may have moved on within that cell.

## Cost

A range that was lost during a migration can be recovered only while every other cell answers or is removed, and each of their stores works or is removed. A cell that runs again after its removal can serve the migrated range until it reaches the root, like [a falsely removed majority](recover-beside-running-majority.md#what-no-design-can-do).

## Tests

`TestRecoverAcceptsARangeWhoseMigrationTargetIsDeclaredLost`, `TestRecoverAcceptsARangeWhoseTargetIsLostInTheLastStep`, `TestRemovedStoresOfTheTargetThatRestartServeNothing`, `TestRecoverRefusesARangeThatItsLostTargetHasPartlyPassedOn`, `TestRecoverRefusesARangeWhoseStoresInTheTargetAreDown` and `TestRemoveAcceptsOnlyACellWithoutARunningStore`.
