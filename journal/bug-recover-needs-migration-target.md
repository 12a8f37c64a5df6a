# `recover` is refused after the loss of a migration target

This bug is open. It costs availability, and no data or answers.

## How it showed

An independent model-run review suspected it, and the simulation confirmed it. A range starts to migrate. All stores of the target cell are then destroyed, and so are two stores of the range. `recover` is refused from then on.

## Cause

Only the target knows whether the migration has finished. A recovery would destroy the migrated range, so [it asks the target](bug-recover-misses-merges-and-migrations.md). A destroyed cell is as silent as one that is down, and no command declares a cell lost.

## What was done

The refusal had the code `unavailable`, so the caller retried it and ended with a timeout that named no cause. It is now `failed_precondition`, and names the cell. It also precedes the advice to remove stores, which would not help.

A timeout on the target would bring back the loss of migrated ranges. The loss of a cell already requires a salvage or a restore of the cluster.

## Test

`TestKnownBugRecoverIsRefusedAfterTheLossOfAMigrationTarget`.
