# A key's version fell after `recover` from a survivor that had missed a restore

**Found by** an independent model-run test of recovery.

**Symptom.** A put got a version above 2^48 in a restored cluster. Its range was then recovered from a voter that had been down since before the restore. The key's next version was 2^40 + 1.

**Cause.** A recovery skips 2^40 versions from the survivor's counter, and a restore skips at least 2^48.

**Fix.** A store reports a restore's version as soon as it applies it, which is before the first object is loaded. The controller commits the highest, and a recovery skips from there if the survivor is below it. That costs one field each in the report, the membership and `Recover`.

**Rejected.** The highest version of any range needs no marker. But each recovery would then start above the previous one, and 256 of them would use up the gap of a later restore.

**Second fix.** The restore did not wait for that commit, so the version still fell if no store that had applied the marker reached a controller. A leader now proposes the marker only after the controller of every cell has committed its version. Its own cell is not enough, because the source of a migration recovers a range whose target is lost. A cell that is founded later learns the version with the ranges that it gets.

**Cost.** A restore needs the controller of every cell that is not declared lost, and waits up to 250 ms once for each leading store. A cell that is founded after `remove --cell` does not know of it, so the restore asks for that command again. The report, the heartbeat response and `Control` have one more field each.

**Tests.** `TestRecoveryOutranksTheVersionsOfAMissedRestore` and `TestRestoreWaitsUntilEveryCellHasItsVersion`.
