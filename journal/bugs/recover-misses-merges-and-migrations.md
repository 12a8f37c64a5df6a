# `recover` ignored merges and migrations that the survivor had missed

Two independent model-run tests of the operator's tools left these as leads from reading. Each was then reproduced in the simulation.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A range had migrated while the root was down. The recovery of an outdated replica in its old cell outranked it, and acknowledged writes were lost. | Only the directory told a new controller of a migration. | The source commits each migration before it starts, and keeps the record until the outcome is known. `recover` asks the target cell. | `TestRecoverRefusesARangeThatHasMigratedWhileTheRootIsDown` |
| A range had absorbed a recovered one. A recovery from a replica from before that merge repeated its versions and its generation. | The gaps were added to the survivor's values, and the merge had inherited one gap already. | The controller commits the highest generation that enters such a merge. A recovery starts above that and above the directory's spans, and skips one gap of versions for each gap of generations. | `TestRecoveryOutranksAMergeWithARecoveredRange` |
| The lost stores had committed a merge, and only the right range could be recovered. That supersedes the merged replicas, and never makes them obsolete. | The order of the two recoveries was free. | A frozen range is refused until its left neighbour has been recovered. | `TestFrozenRangeIsRecoveredAfterItsLeftNeighbour` |
| With fewer than three live witnesses, the new range had none, so nothing could fence it. | It got three or none. | It keeps the old range's witnesses. | `TestRecoveredRangeHasWitnessesAlthoughOneIsLost` |
| The controller gave leaderships to fenced stores, 34 times in 30 s. | Placement did not know of the fence. | Such a store receives none, and hands its own over. | `TestFencedStoreIsOfferedNoLeadership` |

## Wrong guess

Counting all recoveries of the cell would have needed no record of merges. But one incident with 256 ranges would then have used up the gap that a restore leaves. Now the count rises only with a recovery that follows a merge of a recovered range.

## No bug

While a recovery is unfinished, a returned store is fenced for all its ranges. It may have split the lost range into ones whose IDs nobody else knows, so the witnesses have to refuse the store. `status` names the wait and the command that ends it.

## Cost

A migration waits for one more commit. `recover` needs the controller of a cell to which the range may have migrated. The system range has a new kind of record. Merges and migrations of earlier releases are not recorded.

A survivor that has also missed the freeze, because it had been replaced before, still allows the right range first. The lost stores then stay fenced if they return, until their disks are erased as the manual requires.
