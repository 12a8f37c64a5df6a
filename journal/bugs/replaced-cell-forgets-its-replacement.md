# A replaced cell forgot its replacement at its second boot

**Symptom.** After `restore --cell`, the lost cell answered no node at its first boot. At the second it ran as usual. If it reached the root, it deleted its replicas, which were the only copy of the
writes since the backup. If not, it served old objects and acknowledged writes, even if it reached another cell.

**Cause.** The root raised the version of the cell's record by 2^32, which is exactly one term of its controller. Two terms later, the cell's own record superseded the one with the replacement.

**Fix.** The record of a replaced cell has the highest version of its epoch. A higher epoch would make the root refuse the cell's reports, from which a cell that has booted in isolation learns of it.

That exposed a second case. A cell that had booted in isolation or resumed from suspension kept serving after it had learned of its replacement, because only its controller fell silent.
The first fault had hidden that, by deleting the replicas. The controller's refusal now makes each store exit that a controller has answered since its start.

**Found by** an independent model-run test on real processes. It passes with one boot.

**Tests.** `TestReplacedCellServesNothingAfterFurtherBoots`, `TestReplacedCellThatHasBootedAloneStopsServingOnceItReachesTheRoot`.
