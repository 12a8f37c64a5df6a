# Migrations between cells settle slowly

This is open. It costs copies and cache misses, and no data or answers.

## How it showed

[The placement entry](placement.md) records it. `TestBalancedCellsStayBalancedThroughPausesInTheLoad` passes on its own seed, but on 2 of 12 seeds it failed before any of the changes below. Either a migration comes after the 90 s that it allows, or a load that resumes causes too many.

## Cause

By the events, one rebalancing proceeds in rounds that are 20 s apart, because the root compares each cell's extremes over that period and a migration changes them. The first cell to report a resumed load counts as overloaded, and skips that delay.

## What was tried

| Version | Seeds that fail the test's limits | Migrations in 90 s of 15% noise, 4 seeds |
| --- | --- | --- |
| Unchanged balancing | 3 of 12, and 2 of 12 before the controller pinged its members | 29 |
| Shift the history by each migration's effect | 3 of 12 | 25 |
| Pair each source with up to 8 targets | 6 of 16 | 21 |

Neither helped, so neither was kept. Both happened to pass on the test's own seed.
