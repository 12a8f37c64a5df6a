# A key's version fell after `recover` from a survivor that had missed a restore

**Found by** an independent model-run test of recovery.

**Symptom.** A put got a version above 2^48 in a restored cluster. Its range was then recovered from a voter that had been down since before the restore. The key's next version was 2^40 + 1.

**Cause.** A recovery skips 2^40 versions from the survivor's counter, and a restore skips at least 2^48.

**Fix.** A store reports a restore's version as soon as it applies it, which is before the first object is loaded. The controller commits the highest, and a recovery skips from there if the survivor is below it. That costs one field each in the report, the membership and `Recover`.

**Rejected.** The highest version of any range needs no marker. But each recovery would then start above the previous one, and 256 of them would use up the gap of a later restore.

**Limit.** The restore does not wait for that commit. The version can still fall if no store of the cell that has applied the marker ever reaches a controller.

**Test.** `TestRecoveryOutranksTheVersionsOfAMissedRestore`.
