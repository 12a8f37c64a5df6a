# Noise and pauses in the load caused migrations between cells

It cost copies and cache misses, and no data or answers.

## How it showed

[The placement entry](../placement.md) records it. `TestBalancedCellsStayBalancedThroughPausesInTheLoad` passed on its own seed and failed on 4 of 12. With 15% of noise, 8 balanced cells made 22 to 28 migrations in 200 s.

## Causes

A timeline of the migrations of each seed showed five.

1. A cell with an indivisible hot range is always overloaded, so it was always exempt from the delay, and took a target that had yet to report a resumed load for idle.
2. The root tested the source's minimum, but the source then planned with its current usage. A lasting imbalance of bytes thus let noise in the rates choose a range.
3. A migration itself widened the extremes of both cells, so one rebalancing took rounds that were 20 s apart.
4. Balancing stopped where the best migration only just gained nothing, and any drift resumed it.
5. Cells were paired by their current usages, so each pause formed new pairs.

## Fix

Only a surge above the cell's own recent mean exempts it. The root pairs cells by their maxima, and the source plans with its minimum and the maxima of its targets and of the total. Each cell reports the load that has migrated, by which the root shifts its history. After 12 s without a migration, targets count as 5% larger.

## What was tried

| Version | Seeds that fail the test's limits | Migrations under noise |
| --- | --- | --- |
| Before | 4 of 12 | 22 to 28 in 200 s |
| Only a shifted history | 3 of 12 | 25 in 90 s over 4 seeds, against 29 |
| Only 8 targets for each source | 6 of 16 | 21 in 90 s over 4 seeds |
| Causes 1 and 2 removed | 2 of 12 | 0 to 2 in 200 s |
| Also 3 and 4, guessing migrations from the range count | 1 of 60 | 0 to 2 |
| The same with 25 s instead of 12 s | 1 of 8: a pause beside a migration erased a history | |
| Reported migrations | 4 of 60 | 0 to 4 |
| Also 5 | 0 of 60 | 0 to 4 in 11 seeds, and 11 in one, after an outlier that counted as a surge |
| A surge measured against the mean instead of the minimum | 0 of 32 | 0 to 2 in 120 s on 24 seeds, where it had been up to 6 |

## Cost

A cell whose load has ended counts as loaded for 20 s, also for a flooded source. A settled cluster tolerates 5% more imbalance. A load that starts after more than 20 s without any still looks like a flood in the first cell to report it.

## Tests

`TestNoisyLoadRarelyCausesMigrations`, and four tests in `migrationgate_test.go`.
