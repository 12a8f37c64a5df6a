# The summary of a salvage overcounted the objects

**Found by** an independent model-run test of salvage.

**Symptom.** The summary had 11,705 objects for a backup with about 4,500. The stored data was correct.

**Cause.** `Job.Skip` narrowed the bounds of a part of the previous backup, and kept the counts of the whole part. A part that was divided in two was counted twice.

**Fix.** `Job.Commit` counts the records within the new bounds. Counts that an earlier release stored stay too high.

**Cost.** A salvage or partial backup reads the files of a part once more for each narrowed piece.

**Test.** `TestPartThatALaggingDiskDividesIsCountedOnce`.
