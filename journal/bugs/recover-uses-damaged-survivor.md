# `recover` chose a damaged survivor, and deleted the intact one

**Found by** an independent model-run test of [an earlier fix](recover-refuses-survivor-without-import.md).

**Symptom.** A range lost three of five voters. The survivor with the longer log had one flipped bit in a table file. `recover` chose it and exited with 0. It could send no snapshot, so the new range never served, and the other survivor's replica was deleted as superseded. All 300 objects were gone.

**Cause.** The plan ranked the survivors by their logs alone. The earlier fix had admitted replicas that await a snapshot, which include those whose replay has met damage. Damage that nobody had read was never noticed. And the controller removed superseded replicas as soon as the new range had one copy.

**Fix.** A survivor reads its whole snapshot before it answers. The plan leaves out one that fails, and names the damage. With no intact survivor the command refuses, so the lost stores can still return. Another survivor also keeps its replica until a majority holds the new range, so that `zephyr salvage` can read it if the chosen disk fails first.

A model-run test of that fix flipped a bit after the scan, and the second survivor's copy was gone again. Its store was a voter of the new range, and the controller had cleared the way for the snapshot. A complete snapshot replaces the old replica in one step, so the controller now waits for it.

The plan's scan could also have any age. The chosen survivor now reads its replica again after the confirmation, just before it creates the range. If that fails, so does the command, and its repetition uses another survivor.

No scan can exclude damage that comes after it, so a model-run review then checked each path that deletes a superseded replica. The simulation showed three that still took the intact copies while the new range had only one:

| Replica | Now stays until |
| --- | --- |
| A survivor in the source cell of a migration, whose controller sees no reports of the new range | The new range has had a leader, which only stores with a copy can elect. |
| That of a lost store that returns | A majority holds the new range. |
| A survivor with keys beyond the new range, which blocks its store's snapshot | A majority holds the new range, or none is possible without that store. |

All three were later run on real processes, with large packets blocked after the recovery. Every old replica stayed, a salvage of each disk had all 1,500 objects, and the range served them once snapshots passed. Earlier builds deleted the replicas in the first two cases, and stopped at [another bug](returned-store-finds-no-controller.md) in the third.

Damage between the last scan and the first snapshots leaves the range unavailable, and `salvage` then reads the other copies.

**Rejected.** Asking only for known damage misses the unread page. Discarding a scan's result after one use would never give a plan for ranges that take longer to read than the command waits.

**Wrong guess.** The first fix deleted the replicas of returned stores at once, to end their fence. But an operator starts a lost store precisely when the recovered range does not work.

**Cost.** A plan reads the range once on each survivor. The store keeps the result until it finds more damage, and the confirmation reads it once more on the chosen one. A returned store stays fenced, and leads no range, until the new range has a majority. If the reads take over 25 s, the command fails with `resource_exhausted` and must be repeated, while they continue.

**Tests.** `TestRecoverSkipsADamagedSurvivor`, `TestRecoverSkipsASurvivorThatIsDamagedAfterThePlan`, `TestReturnedStoresKeepTheirReplicasUntilTheRecoveredRangeHasAMajority`, `TestSurvivorsInAnotherCellStayUntilTheRecoveredRangeHasAMajority`, `TestSecondSurvivorWithKeysBeyondTheRecoveredRangeStaysUntilThatHasAMajority`, `TestRecoverRefusesIfAllSurvivorsAreDamaged`, `TestRecoverWaitsForTheScanOfASurvivor`, `TestSecondSurvivorStaysUntilTheRecoveredRangeHasAMajority` and `TestSecondSurvivorOnAStoreOfTheRecoveredRangeStaysUntilItsSnapshot`.
