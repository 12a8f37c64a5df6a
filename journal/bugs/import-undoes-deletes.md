# A stalled or repeated import or restore undid deletes

**Found by** two independent model-run tests, of backups and of their leads. The repetition was a documented limit.

**Symptom.** A paused command woke after its repetition had succeeded, and created objects that clients had deleted since. The garbage queue listed their live locations. Repeating an interrupted import did the same, and after a client's put it could not be completed.

**Cause.** The command checked the cluster once, and each entry then created every absent key.

**Fix.** Each entry names its input by a hash, and records the span that it has loaded in the range's state. Applying an entry skips what the same input has loaded before. The record follows splits, merges, snapshots and `recover`. It also tells an interrupted import from a bucket that was never empty, so the repetition accepts clients' objects. A restore also fences all earlier runs, which may have another backup, and then checks the cluster again.

**Rejected.** A run number alone stops the stalled command and not the repetition. Requiring the restore's version counter in each entry would let one stray put end a restore of hours for good.

**Limits.** Deletes that the history did not cover could still be undone, until [a later fix](import-undoes-unrecorded-deletes.md).

**Cost.** One SHA-256 hash per line, and a field in the stored descriptor record of disk format 3.

**Tests.** `TestRepeatedImportCreatesNoDeletedKey`, `TestMergeKeepsTheImportHistoryOfTheRightRange`, `TestFencedRunLoadsNothing`, `TestRepeatedImportKeepsTheWritesOfClients`, `TestRepeatedRestores` and six mutants.
