# One damaged file made the restore of a cell refuse the intact backup

**Found by** an independent model-run test of backups.

**How it showed.** The command replaced the cell, loaded part of backup 2, and failed at the file. It then refused backup 1, because the ranges had records of another.

**Cause.** It verified nothing before the replacement or the load, and nothing could empty a closed range.

**Fix.** The stores of the other cells verify the files of the lost keys before the replacement. Beside a second lost cell those keys are known only afterwards,
and the verification then precedes the load. A file can still be damaged later, so a run for another backup now deletes the records of a closed range. Its first
entry replaces the range's spans with one that no run takes for its progress, and its last removes that one.

The test failed once although it was right: the source of a recent migration still listed a lost range as its own. Every range without a leader is now verified too.

**Cost.** The files are read twice, as in a whole restore. The deletion needs version 6.

**Tests.** `TestFileOfALeaderlessRangeIsVerifiedBeforeTheReplacement`, `TestRestoresRefuseEachDamagedFileAndOutlastFaults` and `TestInterruptedRestoreOfACellContinuesWithAnotherBackup`.
