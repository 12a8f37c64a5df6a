# The summary of a salvage can overcount the objects (open)

**Found by** an independent model-run test of salvage.

**Symptom.** The summary had 11,705 objects for a backup with about 4,500. The stored data was correct.

**Cause.** `Job.Skip` narrows the bounds of a part of the previous backup, and keeps the counts of the whole part. A part that is divided in two is counted twice.

**Test.** `TestKnownBugPartThatALaggingDiskDividesIsCountedTwice`.
