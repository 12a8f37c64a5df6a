# Two idle cells kept 7 and 5 of 12 ranges, and a test accepted it

## How it showed

An independent model-run review found that a commit had raised the limit of `newFixtureWithCells` from 6 ranges to 7. With the old limit, `TestCellRestartsAndServesWhileTheRootIsDown` timed out.

## Cause

The tolerance for range counts was 20% of the mean, and 7 is 17% above 6. So the sixth migration was accepted only if it was judged by outdated counts, which depended on the timing of messages. The [damping of migrations](migrations-settle-slowly.md) was the first suspect, but the run ended at 7 and 5 without the pairing by maxima too.

## Fix

The tolerance is 15%, like that for the load of leaders, and the limit is 6 again. Counts are exact, and cause migrations only in an idle and empty cluster, so noise in the load causes no more of them than before.

## Cost

A few more migrations of empty ranges.

## Tests

`TestCellRestartsAndServesWhileTheRootIsDown`. `TestNoisyLoadRarelyCausesMigrations` passes unchanged.
