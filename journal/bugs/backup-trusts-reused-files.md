# Backups succeeded on a damaged file

**Found by** an independent model-run follow-up of earlier leads. It was a regression that [the design of increments](../incremental-backups.md#damage) had accepted.

**How it showed.** One flipped bit in a file of backup 1. Three more backups with `--keep 2` succeeded, and none that remained could be restored.

**Cause.** An increment read the files that it reused only once a week.

**Fix.** The store verifies all files of the previous part before it writes a patch, and scans the span if one is damaged. The patch and the scan share that
one read. The request's field for trusted files is gone, and a store ignores it from an older command.

**Cost.** Every increment reads the size of a full backup, in the stores and two parts at a time in each. This is a local measurement on 4 CPUs of a shared
machine, with 2 million keys in 423 MiB, a repository in the page cache, and 200 puts before each increment. The two builds ran alternately.

| Build | Full backup | Four increments |
| --- | --- | --- |
| `721eff7e` | 3.1 s | 0.17, 0.18, 0.18, 0.17 s |
| With the fix | 2.8 s | 0.22, 0.25, 0.30, 0.24 s |

A real repository is slower than the page cache, and its bandwidth then sets the time of an increment. That is unmeasured.

**Tests.** `TestIncrementReplacesEachDamagedFile`, which replaces the test of the weekly reads.
