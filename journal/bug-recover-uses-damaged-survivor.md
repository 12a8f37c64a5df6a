# `recover` chose a damaged survivor, and deleted the intact one

**Found by** an independent model-run test of [an earlier fix](bug-recover-refuses-survivor-without-import.md).

**Symptom.** A range lost three of five voters. The survivor with the longer log had one flipped bit in a table file. `recover` chose it and exited with 0. It could send no snapshot, so the new range never served, and the other survivor's replica was deleted as superseded. All 300 objects were gone.

**Cause.** The plan ranked the survivors by their logs alone. The earlier fix had admitted replicas that await a snapshot, which include those whose replay has met damage. Damage that nobody had read was never noticed. And the controller removed superseded replicas as soon as the new range had one copy.

**Fix.** A survivor reads its whole snapshot before it answers. The plan leaves out one that fails, and names the damage. With no intact survivor the command refuses, so the lost stores can still return. Another survivor also keeps its replica until a majority holds the new range, so that `zephyr salvage` can read it if the chosen disk fails first.

A model-run test of that fix flipped a bit after the scan, and the second survivor's copy was gone again. Its store was a voter of the new range, and the controller had cleared the way for the snapshot. A complete snapshot replaces the old replica in one step, so the controller now waits for it, unless the replica is stopped or has keys beyond the new range. Damage after the scan still leaves the range unavailable, and then needs `salvage`.

**Rejected.** Asking only for known damage misses the unread page. Keeping the replicas of returned lost stores as well would keep those stores fenced, and their other ranges down, for as long as the new range has no majority.

**Cost.** A plan reads the range once on each survivor. The store keeps the result until it finds more damage, so the confirmation reads nothing. If the reads take over 25 s, the command fails with `resource_exhausted` and must be repeated, while they continue.

**Tests.** `TestRecoverSkipsADamagedSurvivor`, `TestRecoverRefusesIfAllSurvivorsAreDamaged`, `TestRecoverWaitsForTheScanOfASurvivor`, `TestSecondSurvivorStaysUntilTheRecoveredRangeHasAMajority` and `TestSecondSurvivorOnAStoreOfTheRecoveredRangeStaysUntilItsSnapshot`.
