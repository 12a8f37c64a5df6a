# A manual split lost its pin in a migration

## How it showed

The project's own `TestBenchSpreadsKeysOverRanges` showed it, and was then changed to avoid merges in two cells.

## Cause

Pins are records of a cell, and nothing passed them on.

## Fix

The offer of a range carries its pin, which the target commits before it grants the placement. The test forces merges in two cells again.

## Cost

The pin's duration starts again in the new cell.

## Tests

`TestManualSplitStaysPinnedAfterAMigration`.
